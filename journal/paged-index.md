# Paging the pool's index

## Problem

The index took 2.4 GiB of RAM per TiB written, and deleting a volume swept a replica in one step. The
targets are 100 MiB per TiB plus a cache, a restart within 5 s with 16 TiB, and no step above 1 ms.

## Roofline

fio read 149,000 random 8 KiB ranges a second at depth 32. With a cache far smaller than the index, a
miss reads a page and a block, so at most 75,000 are served a second. A uniformly random write reads
one page and writes three slots: the block and two copies of the page. Paging adds no sync to a write.

## Options

The index of 100 GiB, 32 MiB of cache and write buffers, and 100,000 uniformly random operations. These
are single runs on an overloaded machine, so the rates are rough.

| Design | Lookups/s | Updates/s | CPU per update | Index bytes written per update |
|---|---|---|---|---|
| RocksDB 7.8, a key per block, 32 threads | 63,000 | 17,000 | 157 µs | 26, before any compaction into the last level |
| RocksDB 7.8, a key per extent, 32 threads | 64,000 | 14,000 | 201 µs | 16,700 |
| Pages in the log, one thread | 40,000 | 28,000 | At most 36 µs | 7,100 |

An update reads the old entry, which garbage collection needs. RocksDB ran with direct I/O and no
write-ahead log. The third row also writes and syncs the blocks. The pages were built before RocksDB
was measured, because they share the log's commits and run in the simulator. They take less CPU, but a
key per block writes far less.

## Design

- A directory in memory has each extent's digest, block count and page, so comparing digests reads no page.
- A page is a snapshot after a known group. A replay reads no page: it queues later operations until
  the page is loaded. So does a commit whose page is unreadable.
- Each page has two copies, because the other replica cannot prove that it has every write that this
  one acknowledged. If both are damaged, reads go to the other replica and the disk counts as stalled.
- Live counts are not stored. A checkpoint lists the used segments, and collection waits until all pages are read.
- An extent with at most 32 entries stays in memory, so sparse data takes more memory than before.
- An old file is replayed as before, and its first checkpoint converts it.

## Steps

The first version limited each kind of work by itself, and applied a group of up to 2,048 blocks at once. Now all
of it asks the scheduler for estimated CPU time, 250 µs per step. Estimates keep the simulator deterministic. A group
is applied a request at a time, a segment is relocated 64 blocks at a time, and a pull commits about one extent.

| `pool_benchmark`, 2 GiB, one run | Separate limits | One budget |
|---|---|---|
| Fill: rate, and p99 of a step | 1,112 MB/s, 2.9 ms | 1,222 MB/s, 0.34 ms |
| Skewed overwrites | 659 MB/s, 4.8 ms | 789 MB/s, 0.31 ms |

The benchmark's writers use the budget too, and a node's received writes do not, so the fill overstates the gain.

The target of no step above 1 ms is missed. Up to 0.4% of a phase's steps exceed it. Those of about 9 ms occur in
the first round of overwrites and not in the second, which suggests the first access to a huge page. That was not traced.
With a timer around each batch of every thread of a real node, on an overloaded machine, filling 6,000 MiB had 400 steps
above 1 ms, a rebuild 107, and a scrub at most one. The longest, 82 ms, was in a rebuild and did not depend on the size.
Preparing replicas was then added to the budget, and that was not measured again.

A comparison now offers 8,192 digests at a time instead of all. For a replica of 256 GiB whose digest differs, that
is 32 round trips per pass instead of one. Its cost for a takeover was not measured.

## Restart

The directory of 16 TiB is 640 MB, which the disk reads in about 0.5 s. In the worst case the replay also has an
unfinished checkpoint, and all writes since the start of the last complete one. The rows are cumulative.

| Change | Worst restart with 16 TiB |
|---|---|
| None: 1.15 million writes to replay | 37 s, on an overloaded machine and without huge pages |
| Checkpoints at most 3 GiB apart, and as fast as the other writers: 0.63 million | 11.4 s |
| Twelve readers, which start at hints in the superblock | 8.8 and 10.2 s |
| The page lists first, then one replica at a time; no lists of the unfinished checkpoint | 5.4 and 5.8 s; 7.9 s without the hints |
| Read-ahead that doubles instead of reading whole stripes, and the node's `mmap` threshold | 4.4 s twice |

Lookups in the directory were a third of the profile, and a node of `absl::btree_map` holds only four entries. So
"Keep the pool's extent directory in sorted chunks" replaced it. That was a wrong guess: 7.7 to 8.2 s against 8.4 s.
Replayed writes had added later keys, so the lists inserted into the middle of either container. After the reordering,
the chunks took 4.2 to 5.7 s and 13% less memory, and the B-tree was restored.

Entries were packed to 9.6 bytes, which took 15% of the CPU when most lookups missed the cache. They are now plain arrays.

## Defects found

- A reset replica's blocks counted as used until its pages were read, and a pull's plan could be outdated by its page reads.
- Pages for auxiliary extents reserved so much of a 16 MiB shard that it reported being full (seed 112). They get none now.
- Until all pages were read, a shard that was short of space found no victim and wrote one checkpoint after another.
- After a restart, segments that were freed since the checkpoint count as used, so no space might be left. The restart
  reserve lasts for 600 MB/s of writes, if 38,000 pages are read a second.
- A replay can restore a deleted volume's extent with a slot in a free segment. Reusing that segment reset its live count,
  and the sweep then left it one too low. This was found by reading the code.

## What is left

- Memory is per extent, so sparse data exceeds 100 MiB per TiB written: one block per extent takes about 64 GiB.
- A relocation rewrites a whole page. With 6% of the index cached, collection halves the write rate. [Deltas](random-pool-writes.md) now write less.
- A checkpoint writes all completion records in one step, and a sole replica's digest visits all its extents with tombstones.
- A file has at most 16 TiB, and so 12 TiB of data. The synthetic 16 TiB share slots. Their rebuild and scrub were not measured.

## Figures before page deltas

Single runs on a 32-vCPU AMD EPYC VM with one noisy virtual disk: fio measured 1.3 to 2.3 GB/s of sequential writes, and 118,000 to 182,000 random reads a second.
[The pool](../docs/pool.md#performance) has the commands.

One shard of 2 GiB, in 0.2.0:

| | The whole index cached | 6% of it cached |
|---|---|---|
| Filling new space | 1,420 MB/s | 1,930 MB/s |
| Skewed overwrites with collection | 880 MB/s | 400 MB/s |
| Their write amplification, and longest step | 1.7, 0.6 ms | 2.5, 0.9 ms |

A large index, in 0.3.0 or earlier. 16 TiB used `--mode synthetic --capacity-gib 16383 --fill-ratio 1`, which generates each initial page after a disk read of its size.
The two larger runs shared an overloaded machine. With deltas, 4 TiB restart in 2.2 s instead of 1.7 s, and their heap is 694 MiB instead of 546 MiB.

| Data | 100 GiB | 1,000 GiB | 16 TiB |
|---|---|---|---|
| Heap, and the cache in it | 47 MiB, 32 MiB | 123 MiB, 32 MiB | 1,236 MiB, 256 MiB |
| Restart | 0.19 s | 0.85 s | 4.7 s |
| Reading all pages afterward | 1.8 s | 86 s | 444 s |
| Uniformly random writes | 38,000/s | 27,000/s | 8,100/s |
| Deleting all data | 2.8 s | Not measured | 1,053 s |
| p99 of a step, in the worst of these phases | 0.70 ms | 0.87 ms | 0.79 ms |
| Longest step | 9.3 ms | 8.3 ms | 49 ms |

One of two real pool nodes, each with one shard and all the data, without load but on an overloaded machine:

| Data | 600 MiB | 6,000 MiB | 524,288 extents of one block, in 2 base slices |
|---|---|---|---|
| Resident memory after the restart | 94 MiB | 109 MiB | 258 MiB |
| `symblock start` after a kill: until it listens, and until health is `ok` | 0.4 s, 2.7 s | 0.2 s, 1.7 s | 1.1 s, 1.4 s |
| Rebuild of an erased `data_dir` | 7.1 s | 33 s | 34 s |
| `symblock pool scrub` | 6.1 s | 64 s | 34 s |
