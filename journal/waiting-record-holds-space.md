# A waiting record stopped other volumes' writes

**Found by** three independent tests. One FUA write or trim waited for a failed pool node, and other volumes' plain
overwrites then stopped on the whole shard, with almost empty caches.

**Cause.** A home counted every admitted block against the dirty block limit until its log was empty. The waiting record
kept the log from becoming empty.

**Fix.** The cache counts its dirty and logged blocks exactly, and that count is what a home
[holds](space-reservations.md). A commit that replaces a dirty block returns its credit.

A FUA write also held back the later writes of its own volume, which commit in order. It now commits to the caches once
the replicas cannot be written, and its reply waits for a flush of its range. Letting later records overtake it would
have broken the prefix that a mirror commits.

**Still open.** A trim, or a FUA write that spans slices, holds back its own volume's writes in its slices. The cache
cannot hold a deletion.

**Cost.** A mirror keeps the blocks of a FUA write as dirty until its slice's older blocks are destaged. Every repeated FUA
write is followed by a flush.

**Tests.** `VolumeIsolation.WaitingFuaWriteDelaysNoPlainWriteOfItsVolume` and
`SpaceReservation.OverwritesBehindAWaitingRecordReleaseTheirSpace`.
