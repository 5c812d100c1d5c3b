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
that has never answered. A restarted pool shard learns the accounts within a reconnection, and a new replica within a
round trip. The space between 80% and 85% covers that.

**Tests.** `SpaceReservation.ConcurrentWritesAcrossSlicesDoNotOverfillThePool` and `WritesThatAllHashToOnePoolShardFit`.
