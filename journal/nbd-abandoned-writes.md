# An abandoned NBD write replaced a later one

Found by an independent test of the clients, in four forms. Each time, a client gave up a connection
with an unanswered write, wrote the block again elsewhere, and later read the old data.

| The old write | Cause |
|---|---|
| Waited for memory on a closed connection of the same server | A paused socket does not report the end of its stream, so the barrier at the close came late. |
| Was in a paused second agent of the host | Sessions with the same owner name counted as one server. |
| Was in a paused server, and the new connection was already open | Only a new connection started a barrier across servers. |
| Was still in the client's send buffer | A barrier covers only what the server's machine has received. |

## Fix

A server now knows its own sessions by their IDs, which fixes the second form. The other three all
depend on when the server notices a close, and the network can delay that without limit. So the
barrier at the close is replaced by rules that do not need to notice it (`nbd/write_gate.hpp`).
Connections of a volume announce their writes to each other. A write that overlaps an announced one
needs evidence that its socket was open after that announcement.

For a Unix socket, `poll` is that evidence. For TCP it is the acknowledgement of new output, since a
closed socket answers with a reset. NBD has no message that a server may send unasked, but the first
four bytes of the next reply are known in advance. Two are sent in separate segments, because Linux
delays the acknowledgement of a single one.

Rejected by reasoning:

| Option | Why not |
|---|---|
| Check for the end of the stream before each write | The end is behind the delayed data, and a write may be in flight already. |
| Close older connections when a new one writes | It ends multi-connection, on which `nbdcopy` and the kernel rely. |
| Announce without ranges | Connections would take turns, and one waiting FUA write would stop all others. |

## What cannot be fixed

Suppose the old socket stays able to receive, as at a proxy. In one history the client sends write A,
gives it up, writes B elsewhere, and A arrives late. In another it writes B, and then sends A on its
second live connection. The server gets the same bytes and acknowledgements at the same times, and
must drop A in the first history and execute it in the second. Only giving up multi-connection would
decide it. A client that only shuts down its output is covered once that end has arrived.
A second review confirmed this. Any probe is acknowledged by the proxy's machine, and NBD has no message that a client must answer.
`test_write_that_a_proxy_delays_replaces_no_later_write` is expected to fail.

## Cost

Single runs on four cores of a machine with a load average of 80, with this version built with
`-O1`, so they show only the order of magnitude. The rate is of random 4 KiB writes at depth 16 per
connection. The latency is the median when the connections write one block in turn.

| Connections | Writes/s before | After | Latency before | After |
|---|---|---|---|---|
| One, Unix | 20,300 | 20,500 | 0.14 ms | 0.12 ms |
| Two, Unix | 33,300 | 26,100 | 0.21 ms | 0.14 ms |
| Two, TCP, one server | 30,500 | 27,700 | 0.14 ms | 0.69 ms |
| Two, TCP, two servers | 31,000 | 16,800 | 0.18 ms | 0.80 ms |

A paused server now also delays the open connections of its siblings, until it is evicted or loses its session.

## Tests

In the order of the first table: `TransmissionTest.QueuedWriteOfAClosedConnectionDoesNotReplaceALaterWrite`,
`ReconnectionTest.SecondAgentOfTheSameNameIsAnotherServer`,
`ReconnectionTest.WriteInAPausedServersSocketDoesNotReplaceThatOfAnOpenConnection`, and
`test_write_that_arrives_from_a_closed_socket_replaces_no_later_write`.
