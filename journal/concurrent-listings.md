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
