# Payloads filled the pool

**Found by** an independent test of pool space. Thirteen concurrent 32 MiB overwrites deadlocked a pool at 75% of its
capacity. One such write of new blocks filled a pool beyond what a rebuild may take. On a full shard of 512 MiB, a 32 MiB
overwrite got `ENOSPC`.

**Cause.** An intent's payload goes to the pool with write-through or under cache pressure, and reserved nothing. Several
half-stored payloads filled a shard, and none could finish. They also counted as data, and so made the shard full.

**Fix.** An intent [reserves](space-reservations.md) its payload and all its parts before it takes a lock, in the order of
the pool shards. Payloads may use the space up to 89%, and do not count towards a full shard. A write that needs more
than a shard has left must be an overwrite.

**Cost.** Large writes to a nearly full pool run one after another. A payload that is larger than the space left below 89%
gets `ENOSPC`, even if it would have stayed in the caches.

**Still open.** Keeping such a payload only in the caches was considered and not built. The loss of a mirror, a shutdown and a recovery
each need it in the pool, so one fault would turn an error that has no effect into locked blocks or an offline slice. With write-through,
an atomic overwrite needs both versions on disk in any case. `OverwriteSucceedsIfItsPayloadExceedsTheFreeSpace` and
`OverwritesAcrossSlicesSucceedAfterAPoolNodeFailure`, in which the write now waits for the node, are expected to fail.

**Test.** `SpaceReservation.PayloadsOfConcurrentOverwritesWaitForEachOther`.
