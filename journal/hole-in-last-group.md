# A pool node on a full file system refused to start

An independent test of the pool freed a few KiB of a full tmpfs between restarts. The node then exited at each start with `ENOSPC`.
It did not reproduce on ext4.

A short write had stored a group except for its final zeros, and the hole read as those zeros. The replay writes the last
group again to make it durable, which needed space for the hole.

After `ENOSPC` the replay now writes each 4 KiB separately, and accepts that error for a block of zeros. Treating the group as torn was
rejected: on a copy-on-write file system, the same error would discard an acknowledged group.

Test: `FullFileSystem.NodeStartsWithAHoleInItsLastGroup`.
