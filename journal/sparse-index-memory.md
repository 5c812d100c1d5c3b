# Sparse data had no limit on its memory

**Found by** a model-run review of the known issues.

An extent with at most 32 blocks has no page, and cannot be evicted. One block per extent takes up to 64 GiB of memory per TiB, and nothing
refused a write before the node exited. All pool nodes hold similar data, so they would exit together.

**Fix.** A node's shards share half of the machine's or the cgroup's memory for that part of the index. Above a quarter of its share, a shard's usable
space is the data of the same sparseness that fits. The warning at 80%, `ENOSPC`, the planner and the limits of rebuilds follow from that one figure.

Pages for small extents were not built: the directory entry stays, and each page reserves six slots. The available memory at the start was rejected
as the limit, because a restart could then make a shard full.

**Cost.** A few arithmetic operations per write. Several pool nodes on one machine each assume half of its memory, unless they have a `memory.max`.

**Test.** `TrimSpace.SparseDataFillsTheShardBeforeItsMemory`.
