# A removal destroyed the only copies

Found by an independent test of the operator's commands.

`status` named a node as the holder of the only copies, and yet `pool remove` or `controller remove`
dropped it without `--accept-data-loss`. Acknowledged writes then read as `EIO`.

The guards counted copies that the map lists. A retained pool replica counted although it lacked what a
shutdown had destaged to one disk, or its disk was gone. So did the cache of a controller whose machine had
rebooted. The map learns of either only when that node starts.

Both guards now need evidence:

- Every base slice of a pool node has an in-sync replica elsewhere, whose node is up by definition.
- A controller has no retained copy. Requiring only a home was rejected, because the home's copy of a
  block may be damaged, and the last controller stays listed as up after it has died.

Cost: a controller can be removed only once its slices are mirrored or destaged, and of two holders that
are both down neither can be removed without the flag. The flag declares no loss by itself. A pool node
that has died is still listed as in sync until its eviction, one failure timeout later.

Tests: `NodeRemovalTest` in `tests/unit/map/node_removal_test.cpp`. `SliceTransitionTest` had expected the
unsafe removal to succeed, and now expects the refusal.
