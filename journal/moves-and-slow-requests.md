# Moves wait for the requests that they would restart

**Problem.** A new epoch restarts a slice's intents and flushes, and voids its confirmations. On real processes, a FUA write of 32 MiB was still pending after 15 s
beside `slice move` in a loop: after 310 swaps in one run, and 130 moves with a copy in another.

**Options.**

| Option | Verdict |
|---|---|
| Hand an intent's progress to the next home | Not tried. It needs more stored state, and helps neither held writes nor flushes. |
| Only a minimum duration of epochs | It must exceed the slowest write, and then delays every repeated move by that much. |
| The home marks its slice as pinned in the map | Not tried. It needs a new field and two map versions, and the mark races with the moves. |
| The home reports a step of each move, once its old writes have ended | Tried first. It failed 8 of 23 scripts; see below. |
| The same, with flushes and 1 s between moves | Chosen. [The protocol](../docs/protocol.md#moves-and-slow-requests) has the rule. |

Splits and copies already end with the home's report, so only swaps needed a request. The map's `target` is that request, so the format is unchanged.

**Wrong guesses.**

- *The home knows every write that a move harms.* A new copy refuses frames that are older than it. With a copy every few milliseconds, the write of a host with a round trip
  of 200 ms never reached the home. Only time helps a request in transit, hence the minimum interval.
- *Only writes starve.* A flush did too, once a pool write took longer than an epoch. So did a FUA write across slices, whose repetition ends with a flush.

**Costs.** A swap takes two map versions instead of one, unless the slice's last change was a copy or its home is draining. The home waits for its oldest write
instead of all earlier ones, because an overloaded home has the longest queue and needs its moves most. The wait's timeout of 5 s keeps a stuck write from blocking the balancer.

**Result.** The same write completed in 0.5 to 1.1 s, six times of six, on four cores of a busy machine.

## Waits that double

With fixed times, a request starved if it took more than 5 s by itself, or if its host's round trip exceeded the interval. Both times now double, and only for a slice that restarts requests.

| Option | Verdict |
|---|---|
| Double the interval with every consecutive move | Not built. It needs no knowledge of requests, and so slows every series of moves. |
| Wait as long as the oldest request is old | Not built. A write that has been stuck for an hour would stop its slice's first move for an hour. |
| Count the moves since the request's logical time | Not built. The first write of an idle host has a time from weeks ago. |
| A count in the map | Not built. It changes a stored format. |
| Each shard counts its consecutive timeouts of a slice | Chosen for the wait. It covers writes, parts and flushes without a message. A slice that visits *n* shards needs up to *n* times as many moves. |
| The host counts a write's restarts | Chosen for the interval, because the home does not have that write. |

The count is evaluated before admission, since a host may reroute a large write each time before it sends the payload. It is the host's claim, so it needs a write grant and has a maximum.

**Results** in the simulator. A write whose confirmation takes 7 s, and a flush whose pool writes do, complete with the doubled wait alone. For a host with a round trip of 400 ms,
and moves with a copy at an interval of 100 ms, the write's duration in three seeds was:

| | 3 controllers | 6 controllers, visited in turn |
|---|---|---|
| Fixed interval | Above 40 s | Above 40 s |
| Doubled by writes that reach the home | 9.5 to 12.7 s | Above 40 s |
| Also by those that reach another shard | 9.5 to 13.4 s | 11.8 to 12.8 s |

**A wrong guess** was that the first version had no effect, because the write was pending after 40 moves. The host had spent those 5 s on connection attempts that timed out.
With a round trip of 2 s it completed no write in 60 s even without moves, so no test has such a host.

Restarts add up while the first attempts are still in transit. A 4 MiB write with a round trip of 0.8 s completed after 26 s, and its slice then stayed for all 64 s.
So the home forgets the count once it has logged or confirmed that write.

**Cost.** A write that stays stuck makes a shard's moves of its slice take 5, 5, 10 and 20 s, and so on. Takeovers, repairs and drains still do not wait.

## Requests without a ticket

Admission refuses parts and forwarded requests without a ticket. In the simulator, with a class of 1.125 MiB, a forwarded write of 480 KiB did not fit within 2.7 s
beside 40 hosts that wrote 64 KiB each. A part of that size did complete in three variants of the test, probably because a write's steps leave gaps in the class.

A ticket would need the other shard to keep the payload. Instead, younger requests may use only the first half of the class until the oldest refused one returns.
Closing the class to them would let requests that wait for an offline node block all others.

That left forwarded writes of more than half their class, 18 MiB, without a turn. The cause was that "half" stood for "what leaves room for the largest request",
which holds only in the other classes.

| Option | Verdict |
|---|---|
| A class of 64 MiB | Not built. It adds 28 MiB to a shard's bound. |
| Admit the oldest request beyond the limit | Not built. It adds 14 MiB. |
| Restrict only the younger requests to 4 MiB | Not built. Older ones that wait for an offline node keep 18 MiB, and all others would then wait too. |
| One *shared size* per class, which also bounds the waiting requests | Chosen. It is 4 MiB for forwarded requests. |

Reading the rule showed two more gaps. A younger request could always take an empty class, so one host's stream of large writes starved another's. And 500 ms
are too short to send 32 MiB again on a slow link, so the time now grows with the size and the host's latency; no test covers that. The price is that the class
is idle for up to one back-off, 160 ms, between two large writes of different hosts.
