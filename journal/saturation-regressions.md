# Deep queues and saturation against 0.1.0

## Problem

Deep queues gave 630 to 783 k ops/s against 903 to 950 with 0.1.0, and `vireo` at saturation 546 to 588 against 617 to
672. The comparisons below use [switches within one run](small-request-capacity.md#method).

## Deep queues

0.1.0 gave 894 k ops/s on the same VM.

| Change, by itself | k ops/s | Paired gain, % |
|---|---|---|
| None | 697 | |
| Mirror links on TCP | 925 | 29 ± 3 |
| TCP for 5 ms after any batch above 24 KiB | 876 | 25 ± 3 |
| No limit for heavy volumes | 727 | -1 ± 3 |
| Holding records for 200 µs | 718 | 3 ± 2 |
| Segments before the batch's TCP sends | 717 | 3 ± 3 |

The first guess was the segments' two extra copies and checksums. In a profile they were only about 6% of a shard. The
rest was probably the 64 receive buffers for datagrams, beside 1,024 for the hosts' TCP input. That was not tested.

The product uses TCP while the mean batch is large, so that one stall does not expose a link to TCP's timeout.
The limit of 12 KiB is scaled to four partners from this comparison with two, on a second VM:

| TCP from a mean of | Deep queues, k ops/s | `vireo` with 256 requests in flight, k ops/s |
|---|---|---|
| 0 | 879 | |
| 12 KiB | 932, a paired gain of 0 ± 3% | 477 |
| 20 KiB | 886 | 489 |
| Never | | 501 |

Separate runs of 4 s there gave 830 k against 1,037 k with 0.1.0, so parity is not shown.

## Saturation

Neither mirror links on TCP nor the limit for heavy volumes changed it by more than the error of 2 to 4%. Profiles
with 4 controllers, at 5 and 9% steal time, showed nearly equal kernel time:

| µs per operation in user space | 0.1.0 | Before these changes | Largest new part |
|---|---|---|---|
| Hosts | 4.9 | 8.1 | A tree node per flow, allocated and freed for most requests: 10% of the samples |
| Shards | 6.0 | 9.1 | The completion table, with about 40 request ID windows per host: 10% against 2% |

Flows are now recycled and hashed. Volumes share 512 IDs of window 0, and take their own windows only when it is full.
A write that waits therefore pins at most 511 records of other volumes, and one volume has 8,704 IDs instead of 16,384.

**Neither gain has been measured.** A quiet run after them gave 461 k ops/s against 587 k. In a longer one, the shared
window made no difference (2 ± 3%). The log's writes had a p99 of 3 s there, and all others 0.15 s. The probable
cause is a new, lower credit for a flooded shard, with which the closed loop fills with log writes. That credit now
applies only while volumes with that many flows have a quarter of a shard's load.
