# A full pool

## Problem

In 0.1.0 a full shard failed every write, so one host's new data stopped another's database. Health
stayed `ok`. The reserve for dirty data was a fixed 12% of the disk: with larger caches, acknowledged
blocks could not be destaged, and a restart of the controllers left their slices offline.

## Options

| Option | Result |
|---|---|
| Reserve space on both replicas for every write | Not built. It adds a pool round trip to every cached write. |
| Lower the capacity by the size of all caches | Not built. With 3 caches of 512 MiB and 3 disks of 128 MiB, nothing would remain. |
| Ask only full shards whether the blocks exist | Keeps overwrites working. Alone (rule `limit_dirty_blocks` off), slices are still offline 5 simulated seconds after the restart. |
| That, and a limit of dirty blocks that follows the free space | Chosen. With those sizes, 121 of 128.7 MiB were accepted, and all were read after a restart of all controllers. |

The limit costs one comparison per write. Half of the free space is handed out. The other half covers
uneven hashing and limits in transit, so the bound is statistical: writes that all hash to one shard of
many can exceed it. So can the rebuild after a failure.

A write across slices cannot fail once its intent is stored, so it asks every slice first. Without
that (rule `check_space_of_parts` off), a full pool accepted a write whose second part was new.

## Wrong guesses

- Replies alone do not inform an idle home, so a shard also announces changes. These frames carry the
  map version, which broke a unit test whose home had to stay on an old map. That home now closes its channels.
- A syncing replica cannot tell an overwrite from a new block. It accepts both up to 82%.
