# Acknowledged writes did not fit in the pool

**Found by** an independent test of pool space. At 80% of the capacity, 24 clients each wrote 32 MiB. One node reached
426 of 369 MiB, flushes failed with `ENOSPC`, and a planned shutdown lost data. [A full pool](full-pool.md) had
already recorded that the limit was statistical.

**Cause.** Each controller shard had one limit of dirty blocks, derived from half of the free space. It ignored the
size of the request, the parts of writes that span slices, and the pool shard that a block goes to.

**Fix.** Each controller shard has an account with each pool shard: the blocks that it holds, and a credit. The pool
shard keeps the sum below its free space. A write takes credit before it is logged, or queues for a grant.

| Option | Result |
|---|---|
| Add the request's size to the old limit | Not built. A share can be smaller than one request, and hashing stays uneven. |
| A pool round trip per write | Not built. Cached writes would stop with a pool node. |
| Credit that the pool shard lowers by itself | Not built. It cannot know when the controller has stopped using it. |
| Credit that only its holder returns, and queued demands | Chosen. |

**What failed.** The first version deadlocked. A write withdrew its demand, but its shard had nothing else to report,
so the demand stayed first in the pool shard's queue.

**Cost.** Every controller shard connects to the pool shards of its slices at once. Cached writes wait for a pool shard
that has never answered.

**Tests.** `SpaceReservation.ConcurrentWritesAcrossSlicesDoNotOverfillThePool` and `WritesThatAllHashToOnePoolShardFit`.

## Restarts

A restarted shard first relied on the space between 80% and 85% until the controllers had reported. A review of the code found two
ways past that margin, and the simulator showed both.

| Cause | Fix | Test |
|---|---|---|
| A slice whose replicas were all down had no account, so its cached writes had no limit. | The replica that was last in sync keeps its account. | `WritesWhileThePoolIsDownFitAfterItsRestart` |
| A restarted shard gave away the space of dirty blocks that nobody had reported, such as those of offline slices. | Until every home of a new replica has reported at the current epochs, the shard withholds the size of their caches. If that is all its free space, it admits only overwrites. | `RestartedShardKeepsSpaceForOfflineSlices` |

Storing the accounts in the log was not built: each grant would wait for a commit. Granting nothing until all homes have reported
would let one offline slice stop every write.

**Cost.** While the whole pool is down, cached writes wait once the credit is used up. In a pool with less free space than a
cache, writes to unallocated blocks wait after each replica change until the homes have reported, and so for any offline slice.
