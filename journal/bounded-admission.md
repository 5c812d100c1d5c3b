# Bounded admission

## Problem

48 hosts that each submitted three 1 MiB writes to 64 volumes grew every controller's heap from 125 MiB to
1.1 GiB in 4 s, and 100 hosts beyond 4.8 GiB. There was no fault. [Credits](scheduler.md) bound a connection, but each
request that waits in the shard raises them, and one request of any size always fits. So no choice of their constants bounds
a shard with many connections. They also depend on the host's good will, and were charged before a request was validated: a
write that claimed 4 GiB took write tokens that another volume then waited 131,072 ticks for.

## Options

Only the last was built. The others fail a requirement by construction, so they have no numbers.

| Option | Why not |
|---|---|
| Smaller credits | 600 hosts with one 32 MiB request each are 19 GiB. |
| Stop reading connections at the bound | Other volumes' requests, pings and the confirmations of held writes are behind the frame that waits. Hosts would consider the shard silent. |
| Refuse with `kRetry`, and let hosts back off | A large request loses to small ones for ever, and each attempt sends its payload, so a request's cost grows with the backlog. |
| A reservation before every request | One more round trip for small requests. |
| Send at once while there is memory, and otherwise queue a ticket and reserve in turn | Chosen. Without overload it costs a few additions, and with it one round trip. |

## Decisions

- **The header decides.** A buffer is allocated when a frame starts, so the charge must be too. The header's checksum
  cannot be verified then. A discarded frame therefore gets no error, only the request to ask for a reservation, and that short
  message is verified. The first version buffered a frame without a grant if there was room, which let any host take the
  class for a second at a time.
- **Classes instead of one pool.** A write across slices holds its memory while its parts need the memory of other shards, and a
  forwarded write likewise. One pool would deadlock. Separate classes also keep reads going while a full cache stops writes,
  and small writes from waiting until 32 MiB are free. The price is that the limits add up to 196 MiB, while one load uses about half.
- **A reservation is cancelled, and does not expire.** After a move, all tickets of the slice are obsolete. With an expiry of
  200 ms, 9,000 tickets of 1 MiB would have stopped the class for 28 s.
- **No counter per volume.** It would cost two hash lookups per request, and would not help when an offline pool node stalls
  thousands of volumes. The shard instead notices that a full class makes no progress, and returns the younger half.
- **Returning every request that has to wait** was rejected: with a full cache all writes wait, and would be sent again and again.

It replaced the limit on a connection's unsent replies, and the count of requests in a host's buffered bytes. An idle connection
now keeps at most 16 KiB of its frame buffer instead of 128 KiB.

## Results

Three controllers of one shard and three pool nodes shared four cores with their hosts, on a VM with a load average of 60.
The heap is the highest anonymous resident memory of a controller's whole process, which is 125 MiB when idle.

| Load | Heap before | Heap after |
|---|---|---|
| 48 hosts, 9 GiB of 1 MiB writes | 1.1 GiB after 4 s | 207 to 218 MiB in four runs, and all writes complete in 6 to 10 s |
| 100 hosts, 19 GiB | Above 4.8 GiB | 216 and 223 MiB, complete in 12 s |
| 600 hosts, 32 MiB requests, 70% writes, 80 at once | Not measured | 212 MiB |
| 600 hosts, 512 bytes to 8 MiB, 60% writes | Not measured | 227 MiB |

The speed was measured with the first version, alternating with 0.3.0, for 4 s per run. The noise exceeds the differences,
so a loss of up to about a tenth cannot be excluded.

| Load | 0.3.0 | With admission |
|---|---|---|
| `vireo` at saturation, k ops/s | 14.5, 18.5 | 14.6, 16.6 |
| Its controller CPU time per request, µs | 63, 52 | 64, 50 |
| 1 MiB writes, ops/s | 521, 463, 479, 477, 490 | 414, 403, 528, 472, 442 |

The return of stalled requests is not enough for parts: without their own rule, random seeds with small limits time out.
One wrong guess: the expected failure of large writes behind a slow link passed once with admission, but failed again after other changes.

## Writes that have started

The first version returned only requests that wait in a queue. With two pool nodes, one was killed while 192 MiB of FUA or
`write-through` writes, or 12,288 trims, were in progress. Those were in a log, in an intent or waiting for their flush, and kept their
memory. Of another volume's 16 plain writes, 8 to 16 then waited until the node was back; 0.3.0 completed them at once.

Returning a logged write does not work, because each repetition would log another completion record. Its payload is only in the cache, so
a stalled class now stops counting it. A confirmed intent keeps its payload uncounted, which adds at most the class's limit for each failure. An unconfirmed one is undone,
because new ones can start beside an offline slice. The 16 writes then took at most 0.2 s.

## Requests at a stalled pool node

They counted until the node answered or was evicted, and stopped all other volumes. Releasing them alone would admit more copies into that node's
connection without a bound. So a stalled class marks the older pool reads and urgent writes as *overdue*, and their replicas get no further one for a host
until those end. Writes then no longer count. Reads get `kRetry` instead, because their replies would be unpaid output, which closes a connection.
Background destage is never overdue: a full cache stalls the class too, and would then stop its own destage.

## The heap

A test had seen 316 MiB. These are single runs of 100 hosts with FUA writes, as the highest anonymous memory of a controller's whole process, in MiB.

| | Before | Front ends with 256 receive buffers, and 4 MiB of output per pool connection | Also shards with 512 buffers, and 8 MiB of free chunks per size |
|---|---|---|---|
| Idle | 171 | 143 | 124 |
| 1 MiB writes | 272 | 251 | |
| 4 KiB to 32 MiB, reads too | 297 | 277 | 250 |
| 1 MiB writes, with all pool nodes paused for 0.5 s | 300 | | 264 |
| The mixed sizes with that pause | | | 267 |

Nearly all of the gain is the idle memory. About 30 MiB of that belongs to other threads than the shard's. Deep queues, 1 MiB requests and `mixed`
kept their rates within the noise of 15%.

## What remains

- Two slow hosts that each send a 32 MiB write hold the class of large writes for as long as that takes.
- Requests that a shard has forwarded, and flushes, cannot be returned. A stalled home can hold 8 MiB, divided by the number of
  controllers, and one request in each forwarder.
- The classes are not sized for all being full at once beside an idle heap of 125 MiB.
- Pool shards that stall one after another can each take a class's worth of overdue writes.
