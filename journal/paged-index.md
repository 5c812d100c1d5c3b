# Paging the pool's index

The commit "Page the pool index from the log, with a bounded cache" has the design below. The next one reverts it
because of its open defects, so the whole index is still in memory.

## Problem

The index takes 2.4 GiB of RAM per TiB written, and deleting a volume sweeps a replica in one step. The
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

## Results

`pool_benchmark --mode index --fill-ratio 0.5 --index-cache-size 32M`, which omits the blocks. One run
each, on the overloaded machine. A step is the thread's CPU time for one event loop iteration.

| | 100 GiB | 1,000 GiB |
|---|---|---|
| Memory with the cache, without the segment table | 34 MiB | 99 MiB |
| Restart | 0.44 s | 1.4 s |
| Reading all pages afterward, and the longest step | 4.0 s, 1.6 ms | 40 s, 2.0 ms |
| Checkpoint | 0.21 s, 0.6 ms | 1.0 s, 0.7 ms |
| Volume deletion | 3.7 s, 1.8 ms | 42 s, 1.2 ms |
| Uniform writes | 28,000/s, 11 ms | 17,000/s, 16 ms |

Memory grows by 73 MiB per TiB. The second run had 16 extents per step instead of 32, and the p99 of a
deletion's steps was 0.5 ms instead of 1.1 ms.

## What is left

- A restart with the directory of 16 TiB and the longest log after it, 1.3 million writes, took 7.1 and
  9.0 s on an idle machine (`--mode directory`). About 70% of the profile's samples are in B-trees.
  Sorting the replayed operations by extent was not tried.
- A group of up to 2,048 blocks is applied in one step, which probably causes the longest ones.
- Pages share segments with blocks, and a relocation dirties a page. Collection with a small cache was
  not measured. Delta records would write less than whole pages.
- A reset replica's blocks first counted as used until its pages were read, and a pull's plan could be
  outdated by its page reads. A recovery in the random fault test failed until both were changed.
