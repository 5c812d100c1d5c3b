# FUA writes failed for damage in other blocks

An independent test of the core damaged one block in both caches, overwrote it, and drained controllers under FUA writes to other
extents. 22 of 22,959 failed with `EIO`.

A repeated FUA write is followed by a flush of its range. That failed while the volume had unreported damage, because the map does
not say where the damage is. Only a whole flush clears that flag.

Ignoring the flag would acknowledge a write whose own block was stored as damaged. So the home now reads the range after its
flush, and answers with that result. It costs one read per repeated FUA write, only in a volume that has ever had such damage.

Test: `DamagedBlock.RepeatedFuaWriteFailsOnlyForItsOwnBlocks`.
