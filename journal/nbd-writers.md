# Each NBD connection is a writer

## Problem

Release 0.3.0 ordered NBD connections among themselves, by [barriers](nbd-write-order.md) and [announcements](nbd-abandoned-writes.md) that the control plane
relayed. That took 1,162 lines, and still left gaps:

- Only the same host's and administrators' connections took part. An ended client's write over TCP replaced a library queue's later one.
  `test_write_of_an_ended_tcp_client_replaces_none_of_a_new_queue` fails on 0.3.0 in both of its forms.
- A new connection waited for every older one: for its server, its slow client, its FUA writes, and for a fence that needs etcd and every slice.
- Each batch of writes beside a connection on another server took a round trip through the control plane.

## Design

The home already sees all writes of a block, so it decides alone, by hold and confirm. Each connection has a `Writer`, whose evidence only a probe renews.
What remains in the server is the proof that the client is still connected (`nbd/client_prober.hpp`).

| Question | Options | Choice |
|---|---|---|
| The first evidence | The session's times at the handshake; or none | The first was the plan, and is wrong: a client can send a write with its handshake and exit before the server accepts it. The handshake's last reply is now a probe. |
| How fresh it is | The times that the session happens to have; or a ping of every shard | Pings, sent while the attachment is committed. Otherwise a new agent would drop the only writer's write before `DISC` and a close. A silent shard delays the handshake until the next tick after 50 ms. |
| A time from a newer map version | Use it; or keep the old evidence | Keep. That version may have superseded the connection of a pinned name. Found by reading, and shown by `WriterTest.TimeOfAnUnknownMapVersionIsNoEvidence`. |
| A half-closed socket | Open; or closed | Open only after `DISC`. A proxy half-closes when its own client has gone. |
| An unreachable client | Close it after 3 s, as before; or let the home time out | The home's timeout. The connection is closed only while others wait for its memory. |

## Probes over TCP

A probe is output that the client's machine acknowledges, and only the four bytes of the magic number are known before a reply. The gate asked once per write.
A home can ask again and again without any reply in between: after each new epoch, and after each timeout. With four bytes, a single write would
wait for ever at its fourth challenge.

| Option | Probes | Verdict |
|---|---|---|
| Reserve the last byte for a plain write, as the gate did | 3 | It does not help a single write. |
| Also the zero bytes that follow the magic number | 6, or 4 with structured replies | Too few for a slice that moves repeatedly. |
| TCP keepalives | Any | A closed socket with unsent data acknowledges them. |
| Urgent data | Any | An unread urgent byte enters the stream when the next one arrives. |
| Commit to the success of one challenged write, and send its reply byte by byte | 14, or 18 | Chosen. Other replies wait behind it, and a failure of that write closes the connection. |

The first probe sends two bytes in separate segments, because Linux delays the acknowledgement of one by 40 ms. Later probes before the next reply send one, and take that delay.

A wrong guess: that a pending challenge implies an unfinished request. A home also answers a write that a later one has covered, so a probe
could begin a reply that never ends. The prober now waits for the next command.

Another wrong guess: that only faults repeat a request's challenges. A trim of 4 GiB is 4,096 operations, 64 at a time, and each covers 1/256 of a shard's
conflict buckets. Beside a writer of other blocks, it used up its probes in 0.08 s.

| Option | Verdict |
|---|---|
| All 4,096 operations at once | Not built. A flow's credit can be as low as 8 operations, which leaves hundreds of rounds. |
| Exact conflicts for the listed range | Not built. Each listing and each shard would still need a probe. |
| Once the reply has begun: 128 atomic parts at once, and 100 ms to collect their challenges | Chosen. The trim takes 0.26 s beside one writer, and 0.38 s beside six at depth 128. It also survives a takeover, slice moves and paused pool nodes. While the controllers are paused in turn, for 0.4 s of every 0.42 s, the probes still ran out after 4.8 s. |

## What it gives up

Release 0.5.0 [restored both](nbd-order-through-the-map.md).

- A closed connection's write can take effect after the new connection's write of another block. P3 allows it. An [earlier decision](nbd-needless-waits.md) had kept that order,
  at the price of the waits above.
- A client that leaves its old socket open is no longer ordered by what the server's machine had received. That was only a part of an
  [undecidable case](undecidable-nbd-histories.md), and pinned names cover all of it.

## Measurements

fio with random 4 KiB writes, in three alternating runs of 3 s. Everything ran on four cores of a machine with a load average of 60, and this version was built with `-O1`.
The first five rows write the same 64 KiB.

| Connections | 0.3.0: writes/s | p50, ms | p99, ms | Now: writes/s | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| One, Unix | 2,300-5,100 | 0.15-0.27 | 0.7-2.5 | 2,400-4,000 | 0.17-0.25 | 1.6-3.1 |
| Two, Unix | 4,200-5,800 | 0.25-0.31 | 1.3-3.0 | 4,500-5,000 | 0.30-0.33 | 1.7-2.7 |
| Two, TCP, one server | 3,000-3,900 | 0.33-0.35 | 2.9-5.0 | 3,600-3,800 | 0.32-0.35 | 3.4-3.9 |
| Two, TCP, two servers | 1,500-1,800 | 0.81-1.02 | 5.0-5.2 | 4,200-4,400 | 0.31-0.32 | 2.4-2.7 |
| Four at depth 4, two servers | 5,200-6,200 | 2.2-2.7 | 8.1-8.5 | 10,400-12,300 | 1.1-1.3 | 4.2-5.0 |
| Two at depth 16, two servers, 64 MiB | 11,200-12,900 | 2.2-2.5 | 7.0-7.4 | 20,900-28,500 | 1.0-1.4 | 3.3-4.4 |

Across servers the rate doubles and the p99 halves. On one server no difference exceeds the noise. The target of a p99 below 0.9 ms
could not be checked, because the single connection, which is never challenged, missed it too.

An earlier test had reported that 28% of 1,000 NBD hosts had not written again 100 s after their controller's restart, and that sessions leaked. With 1,000 hosts
that write every 2 s, all had written again within 5 s on four cores, and within 10 s on one core, and no session leaked. On one core, 0.3.0 did the same, so that report remains unexplained.
