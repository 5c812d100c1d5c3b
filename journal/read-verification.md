# Verifying every read under load

## Problem

The main benchmark has 600 hosts on shared blocks, and its throughput is compared with a program
whose hosts do nothing. Each read must still be checked for damage and for staleness, so the check
has a budget of well under 1 µs per 4 KiB, no locks, and no allocation.

## Staleness

| Option | Outcome |
|---|---|
| One writer per block | Rejected without building: it never tests two hosts on one block, and the log and the hot spot need that. |
| One expected value per block | Wrong: after two concurrent writes either may be the right answer. |
| A set of allowed writes per block | Rejected without building: exact, but needs a lock per block and unbounded space on the log. |
| Only the offline checker | 56 to 72 bytes per request, 4 GB per minute at 1 million ops/s. Kept for fault campaigns. |
| A floor per block, and acknowledgement times per thread | Chosen. |

The floor is the latest invocation time of a block's acknowledged writes: one word, raised by
compare-and-swap. A read samples it, and is stale if the write that it returns was acknowledged before
the floor. Acknowledgement times are in a ring per thread, indexed by the write's sequence number.
A ring alone forgets the prefill within seconds, and old data is just what a failover would bring
back, so a second ring keeps one upper bound per 4,096 writes. The same state, saved to a file,
verifies the data after a restart without a read pass before it.

It does not see a read that goes back behind another read while the write is unacknowledged. The
offline checker does.

## Payload

A sector is a window of a random table XORed with a hash of its header. gzip and xz both expand it.
Times per 4 KiB block, in cache, two runs each on a shared and busy 32-vCPU EPYC machine:

| Version | Generate | Verify |
|---|---|---|
| Three chained hash rounds per sector, 16-byte vectors | 206, 297 ns | 203, 285 ns |
| One round (chosen) | 118, 195 ns | 143, 310 ns |
| One round, AVX2 through `target_clones` | 149, 154 ns | 139, 144 ns |

The noise exceeds what AVX2 gains, so the portable version stayed. With the first version and an
in-memory transport, a whole `vireo` request cost a thread 0.8 µs at a queue depth of 64, and 1.5 µs
at 4,096, where 16 MiB of buffers no longer fit in the core's cache.

## The offline checker

A general linearizability search is exponential in the number of concurrent requests, and a stall
leaves thousands in flight. With unique values, the zone test of Gibbons and Korach is a sort per
sector range. The other promises reduce to a deadline per write: its acknowledgement, the first read
that saw any part of it, or the close of its session, whichever is first. Using that deadline on all
of the write's sectors checks whole-request atomicity and fencing with no further algorithm.

Zeros are not unique, so a read of zeros is attributed to a trim only when one candidate is left.
That can miss a violation among concurrent trims, and never invents one.

Loading and checking 2.35 million `vireo` requests took 2.7 s, and 165,000 `mixed` ones 0.3 s.
