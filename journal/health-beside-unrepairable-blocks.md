# The health was ok beside an unreadable block

A block that was damaged on both disks only raised a counter of the running process. The health stayed `ok`, the risk line outlived
the damage, and a restart removed the line although reads still failed.

| Option | Result |
|---|---|
| The counter lowers the health | Rejected. It would stay `degraded` after the block is overwritten, and a restart would still hide it. |
| List the blocks in the map | Rejected. A bad disk pair has millions, and each overwrite would need a map version. |
| Each shard keeps the extents in memory, and the superblock marks its scrub | Chosen. It reuses the position at which [a scrub resumes](scrub-skips-damaged-block.md), and needs no new field. |

The health needs only to know whether one such block remains. So a shard verifies just its first such extent every second, and goes on
to the next when that one is readable. This covers overwrites, trims, deletions and dropped replicas without a hook in any of them.

After a restart the shard counts as damaged until the resumed scrub ends, even if the block is overwritten earlier. A rebuild that stores
a damaged block records it too, since its source may be about to drop the replica. A crash within a second of the discovery forgets it until the next read or scrub.
