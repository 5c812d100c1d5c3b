# An abandoned NBD write replaced a later, flushed one

**Found by** independent model-run tests of the NBD servers, which passed with 0.3.0 and failed with 0.4.0.

| The old connection | Cause |
|---|---|
| Stays open at a paused server, or behind unread replies, while the client connects again | [Hold and confirm](nbd-writers.md) only asks whether the socket is open. 0.3.0's wait for the older connections had been deleted, and the case [filed as undecidable](undecidable-nbd-histories.md). |
| Is half-closed, with its writes and the end of the stream still in the send buffer | The client's machine acknowledged the probe of an earlier write. With that evidence the last write was not challenged, although the end had arrived with it. |

A closed connection's write could also land after its successor's writes of other blocks, which 0.3.0 had prevented.

## Fix

A new connection again waits for what its older siblings' machines have received ([the rules](../docs/nbd.md#write-order)). Hold and confirm stays, so 0.3.0's
announcement of every write does not return. A connection that has had a sibling and a probe over TCP polls for the end of its input before each batch of writes,
and then returns to the evidence of its handshake.

| Option | Verdict |
|---|---|
| Wait only inside one server | Misses a paused agent. |
| No wait: close the older connection at its next challenge | A takeover challenges healthy connections, so it would close those of every multi-connection client. |
| One timeout for every wait | The same, for a connection that opens during a takeover. So a sibling that waits for the cluster repeats its report, and is awaited. |
| 0.3.0's relay in the control plane | A message type, routes and 300 more lines. |
| The map | Chosen. The new attachment is the request, which every server already receives, and one field is the answer. |

The [earlier outages](nbd-needless-waits.md) stay away:

| In 0.3.0 | Now |
|---|---|
| Slow clients added 3 s each. | A write is held after its payload has arrived, so their 2 s run concurrently. |
| A FUA write that waited for a pool node held every new connection. | For 2 s, if its connection is open. After a close the order still wins. |
| A restart took [a fence per volume](fence-per-volume.md), and waited for every offline slice. | One fence covers the session's volumes, and is awaited for 4 s. |
| Each batch of writes took a round trip through the control plane. | Only the handshake does. |

An idle agent asked for the map only once per second, which delayed its report. Controllers now announce a version to the agents that it concerns.

## Cost

A connection with older siblings on other threads takes one more map version per thread, and its handshake waits up to 200 ms for those. A silent server delays its
first write by 5 s and loses a session, and a stalled client by 2 s. The first writes after a server's restart wait for one fence. Opening 100 connections to one volume on 4 threads, each with a write, took 3.5 s
instead of 1.4 s. 400 took 34 s instead of 5.7 s, because the reports count toward a host's 20 changes per second. A request costs two additions
and three tests, and a batch of writes one `poll` in the case above.

## What 0.3.0 ordered, and this does not

- After the 2 s for a FUA write and the 4 s for a fence, the old write can still reach a block that nobody has rewritten. 0.3.0 waited without a limit.
  A submitted write cannot be cancelled, so a bound and that order exclude each other.
- Two connections are open, and the client abandons a write on one without closing it. 0.3.0 let the other's overlapping write wait if the first had already left
  its server, though not if it was still in the socket. That needs the announcement of every write, which halved the rate across servers.
  `SubmittedWriteOfAnOpenConnectionPrecedesThatOfAnotherOpenOne` is expected to fail.

## Tests

`NbdOrder` in the simulator, `ConnectionOrderTest`, `ReconnectionTest`, `test_write_in_a_paused_servers_socket_precedes_later_writes` and
`test_write_of_a_half_closed_socket_replaces_no_later_write`.
