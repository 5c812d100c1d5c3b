# Undelete

**Problem.** A deleted volume was gone at once, so one wrong name destroyed data. But scripts delete volumes to free space, and must keep working.

The options were compared by argument, and only the chosen ones were built.

## Where a deleted volume is

| Option | Result |
|---|---|
| A table of its own | Destage, dirty marks, losses, snapshots and the pool's sweep all look in `volumes`, and each would need the second table. |
| A reserved name, such as `NAME#ID` | Every operation by name would accept it unless it checked. |
| A `deletion_version`, and no entry in the index by name | Chosen. Operations by name cannot reach it, and the data path below a host's request needs no change. |

The risk of the third is code that goes from an ID back to a name. A pinned name was resolved to its volume's name, which a new volume may have by then.
So `VolumeView` denies access to a deleted ID. Test: `test_old_clients_reach_neither_the_undeleted_volume_nor_its_successor`.

An undeletion raises `recovery_version`, so a client that got `ENODEV` cannot write later. Rule: `map.undeletion_invalidates_handles`.

## Who purges for space

| Option | Result |
|---|---|
| The planner, from the shards' reports in the map | The reports are rounded and late, and have no volumes. Writes would get `ENOSPC` until the purged blocks were swept. |
| The home that would refuse a write | It knows neither which volumes have blocks in the full shard, nor when the sweep ends. |
| The pool shard | Chosen. It knows both, and gives the refusals. |

| Cause | Rule | Test in `Undelete` |
|---|---|---|
| The shard is full, or refuses a write | `pool.purge_before_refusal` | `WritesToAFullPoolWaitForThePurgeOfTheOldestVolumeWithData` |
| A home finds that a large write's payload does not fit | `request_purge_for_payload` | `LargeOverwriteAsksForAPurge` |
| A rebuild or a write has waited for 20 failure timeouts | `pool.purge_after_waits` | `BlockedRebuildPurgesDeletedVolumes` |
| None, if an absent controller's cache would take all the freed space too | `pool.purge_only_to_end_restriction` | `WaitThatNoPurgeEndsSparesDeletedVolumes` |
| An empty clone keeps the blocks of its purged parent | `pool.purge_last_clones` | `EmptyCloneIsPurgedForItsParentsSpace` |
| The volume was undeleted since the proposal | `map.purge_skips_undeleted_volumes` | `DelayedPurgeSparesAVolumeThatWasUndeleted` |

A full shard purges without waiting for a write. Otherwise `status` would stay "full" and `snapshot create` would fail after a script had deleted a volume to end both.
The price is that a volume that is deleted from a full pool cannot be restored.

One map version purges volumes with at least 1% of the shard's capacity, so that thousands of small ones do not take a version and a sweep each.
A shard cannot tell which blocks of a parent its clones need, so parents come last, and such a purge may free nothing.
A held snapshot needs no rule, because it prevents the deletion.

## A write just after a deletion

A full shard refused writes with `ENOSPC` until it had the map version with the deletion, which could be after the command's reply.
The controller now queries all pool nodes before it replies. A node adopts the sender's map version before it answers, and a silent one delays the reply by at most half the failure timeout.
The barrier of a fence was not used at first, because it waits while a slice is offline. It [proved necessary](old-handles.md), and has replaced that query: a home's request brings the pool its map version. Test: `Undelete.DeletionReturnsOnceThePoolNodesKnowOfIt`.
