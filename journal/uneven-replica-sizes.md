# Balancing filled a new disk

**Found by** a test of disk replacement on real processes. At 85% of the capacity, the new disk ended at 108% and the others at 75%.
It was full, and six moves never finished.

**Cause.** The planner counts replicas. While the node was down, the others completed only the empty replacements, so the new disk
got the largest replicas. Moves for balance then copied up to the limit of a rebuild.

**Fix.** Every move stops at 74% of the usable space. A shard that copies have filled, or on which one stays blocked, although it has no more replicas than its
share, lowers its node's weight in the map by 8% at a time, down to 60%. The planner then cancels or reassigns copies.

**Cost.** The weight stays lowered until the node restarts.

**Test.** `SpaceReservation.BalancingDoesNotFillANewDisk`.

**Left open then.** A replacement can stay on a shard that cannot hold it. Four of the 1,500 simulator seeds from 3000000000 on
ended without redundancy that way, with 4 to 16 base slices, so that a shard had only a few replicas. With 128 base
slices, none of those 1,500 seeds failed. A fix needs the replicas' sizes in the planner, and was not attempted.
Seed 3000020543 is another case, with 4 base slices on 5 nodes. The replacement's node was full with two replicas, and every other
candidate had one, so even the lowest weight does not move it.

[Sizes in the map](honest-space.md) have since replaced the lowered weights.
