# A waiting record stopped other volumes' writes

**Found by** three independent tests. One FUA write or trim waited for a failed pool node, and other volumes' plain
overwrites then stopped on the whole shard, with almost empty caches.

**Cause.** A home counted every admitted block against the dirty block limit until its log was empty. The waiting record
kept the log from becoming empty.

**Fix.** The cache counts its dirty and logged blocks exactly, and that count is what a home
[holds](space-reservations.md). A commit that replaces a dirty block returns its credit.

A FUA write also held back the later writes of its own volume, which commit in order. It now commits to the caches once
the replicas cannot be written, and its reply waits for a flush of its range. The parts of a FUA write across
slices do the same, and their coordinator flushes after it has released its locks.

A trim cannot, because the cache cannot hold a deletion. It stays in the log, and the records of other blocks commit ahead of it.
A mirror cannot tell which those are, so the home lists the versions that still wait.

An independent test of the core found that mirrors then kept every FUA block as dirty until its slice's older blocks were destaged, which
halved the space for cached writes. The home now sends the newest version that may have committed without the pool.

**Still open.** The blocks of a trim that was in progress at the failure take no writes until a second replica is back. Their reads
wait too, unless the trim is within one slice and the blocks are cached: one replica may already have deleted them.

**Cost.** Every repeated FUA write is followed by a flush. Each mirrored record has 8 more bytes.

**Tests.** `DeferredRecord`, `test_stored_fua_blocks_leave_the_caches_to_plain_writes`, `VolumeIsolation.WaitingFuaWriteDelaysNoPlainWriteOfItsVolume` and
`SpaceReservation.OverwritesBehindAWaitingRecordReleaseTheirSpace`.
