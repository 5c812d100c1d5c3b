# Two in-sync replicas differed after a load

**Found by** reading `merge_unexcluded_replicas`, and confirmed with simulated pool nodes.

**Symptom.** An interrupted write was on one in-sync replica and not on the other, so reads could alternate between both versions.

**Cause.** A replica on a [full file system](full-file-system.md) cannot store `in_sync_epoch`, and so pulls from the retained replicas during a load.
If space was freed during that pull, it copied their write. A replacement that had just finished its own comparison then became in sync without it.

**Fix.** That pull only compares, and fails as on a full file system if the source has more. The home repeats the load, which now stores
`in_sync_epoch` and so excludes the write. Failing the load after the copy would not do: the replacement can become in sync before the next one.

**Cost.** One more attempt of a load during which space is freed.

**Test.** `FullFileSystem.ReplicasAreEqualAfterALoadDuringWhichSpaceIsFreed`.
