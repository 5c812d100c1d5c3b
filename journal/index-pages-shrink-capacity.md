# Small writes lowered the pool's capacity below its data

**Found by** an independent test of the core. It wrote 32 blocks to each of 2,944 extents, and then one more to each. The
capacity fell from 374 to 321 MiB with 380 MiB used, flushes failed, and a planned shutdown lost data.

**Cause.** The 33rd block gives an extent an index page, which takes up to six slots with the reserve for checkpoints.
Admission counted one slot.

**Fix.** For admission and the reported capacity, each entry beyond an extent's 16th counts as a 17th of a page. A block
then lowers the usable space by at most 0.35 slots, and reservations stop at 75% of the free space. The hard limits still
count real pages, so an existing pool takes what it took before. Charging from the first entry would have cost sparse
data up to 14% of the capacity.

**Cost.** A pool whose extents have 17 to 32 blocks is full earlier.

**Test.** `SpaceReservation.BlocksThatGiveTheirExtentsIndexPagesFit`.
