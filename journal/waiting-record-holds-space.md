# A waiting record stopped other volumes' writes

**Found by** three independent tests. One FUA write or trim waited for a failed pool node, and other volumes' plain
overwrites then stopped on the whole shard, with almost empty caches.

**Cause.** A home counted every admitted block against the dirty block limit until its log was empty. The waiting record
kept the log from becoming empty.

**Fix.** The cache counts its dirty and logged blocks exactly, and that count is what a home
[holds](space-reservations.md). A commit that replaces a dirty block returns its credit.

**Cost.** Two counters per slice.

**Test.** `SpaceReservation.OverwritesBehindAWaitingRecordReleaseTheirSpace`.
