# Concurrent long trims evicted healthy controllers

An independent test of the controller sent 12,000 trims of 64 MiB at once.

**Cause.** Each starts an [extent listing](extent-listing.md), which visits every home of every shard. Listings
bypassed the scheduler, so one batch of an event loop could hold thousands, and outlast the failure timeout.

**Fix.** A shard coordinates at most 4 listings at once, and queues the others. Beyond 65,536 it answers `kRetry`.
Abandoning the surplus would be worse, because the host then sends one request per extent.

One run each on three cores of a busy machine, the second with a `-O1` build:

| | Trims completed | Longest read | Evictions |
|---|---|---|---|
| 0.2.0 | 0 in 22.7 s | 11.6 s | 7 |
| With the limit | 12,000 in 10.8 s | 0.16 s | 0 |

**Cost.** A listing waits behind those of other volumes. The bound for one batch grows with the number of shards, and
was not measured in a large cluster.

**Test.** `LoadVerdict.LongTrimsSendFewListingsAtOnce`.

## 25,000 volumes

One report had 1.7 s for long trims of 2,500 volumes, and 111 s for 25,000. That did not reproduce. One library queue trimmed 1 GiB of each
volume, with 4 controllers and 4,096 slices on four cores of a busy machine, once per row:

| | 2,500 volumes | 25,000 volumes |
|---|---|---|
| 0.3.0, empty volumes | 2.0 s | 17.9 s |
| 0.4.0 at `-O1`, empty volumes | 1.9 s | 21.3 s |
| The same, with one block in each | 3.1 s | 23,999 in 30 s |

The profile shows the visits of every slice, in the coordinator, the homes and the pool. The host's scan of its attempts takes 1%.
A wrong guess was `release_id`, which visits every volume that waits for a request ID: such a volume needs a full window of its own.
An untested explanation is a rebuild during that run, in which each trim costs one request per extent.

**Test.** `ExtentListing.MessagesPerTrimDoNotGrowWithTheBacklog`.
