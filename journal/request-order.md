# The order of competing requests

## Problem

Overlapping writes across slices run one at a time. The [independent check](independent-check.md) saw
single requests wait for up to 198 s while the range kept serving. The guess was that a move makes
requests lose their position in the queue.

## Causes

The guess was one cause of five, and the other four need no move. In the simulator, 48 equal writes
under constant swaps did not even starve: the old home forwards its queue in order. Each cause now has
a script in `contention_test.cpp`. The figures are the later requests that complete before one request.

| Cause | Rule | Without it | With it |
|---|---|---|---|
| Forwarded requests end after two hops. From the third move on, the queue is what the hosts sent again, and the most distant host is always last. | `order_by_age` | 200, all of the run | 24 |
| A write keeps its locks while it waits in the next slice's queue. Queues in order of arrival therefore multiply along a chain of slices. | `order_by_age` | 102 | 23 |
| A request for a whole extent needs its start and its end unlocked at once, and younger writes lock each in turn. | `yield_to_older_requests` | 28 | 1 to 9 |
| Each trim invalidates a read's reply from the pool, which it then fetches again. | `yield_to_older_requests` | 63 and 72, about all of the run | 0 to 8 |
| A home that finishes an intent takes the shard's free one before another home wakes. | `reserve_intent` | 128, all of the run | 0 to 8 |

## Options for the age

| Option | Verdict |
|---|---|
| The host's wall clock | Not built. A host whose clock is ahead would starve. |
| The map version at the first attempt | Not built. It fits in the header's reserved bytes and survives moves, but under a constant map all requests are equal, and the queues still multiply. |
| Parts first, because they hold locks | Not built. A stream of parts starves the requests of their slice. |
| A Lamport clock in requests and replies | Chosen. It adds 8 bytes to each. |

Parts must not yield to older requests that wait for a lock. After a merge, such a request may wait for
an earlier lock of the part's own write. Plain reads and writes yield to nothing: they hold no lock, so
they delay no other request.

A home's queues were first sorted lists. After a takeover, thousands of requests arrive that are older
than a list's end, which would take quadratic time, so they are now trees.

4 KiB requests cost the controllers 9.8 to 10.6 us of CPU time before and 10.0 to 10.9 us with the
clock, in four alternating runs of `uniform` on a busy machine: no difference above the noise.

## Real processes

Four controllers on one busy machine, and 384 requests outstanding for 10 s on 12 queues. The volumes
are those of `tools/promise_check`. One run each; a slice moved about 5 times per second.

| Volume | Moves | Longest wait before | After | Operations per second before | After |
|---|---|---|---|---|---|
| `chain` | No | 5.9 s | 1.5 s | 668 | 749 |
| `chain` | Yes | 8.4 s | 2.3 s | 487 | 626 |
| `pair-through` | Yes | 24.2 s, until the load had ended | 7.8 s | 263 | 328 |
| `hot` | No | 0.23 s | 0.32 s | 18,376 | 16,834 |
| `hot` | Yes | 0.53 s | 0.54 s | 13,208 | 12,334 |

The longest wait is now at most a third above the 99th percentile, as in a queue that drains in
order. On `hot` nothing starved before either.
