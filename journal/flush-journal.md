# Destage on flush, or a journal

A flush must put a volume's recent writes on two disks. It can send the dirty blocks then, or every write can be streamed
to the disks at once, so that a flush only waits for replies.

## Roofline

`vireo-durable` has 0.7 writes per operation, 0.075 of them with FUA. A journal writes each twice: at least 1.4 blocks per
operation, or 1.1 GB/s at 196,000 ops/s. Six writers that sync each 128 KiB got 1.3 GB/s from the test disk. Destage on
flush writes a block at most once in 5 s, so its cost per operation falls as the rate rises.

## Both sides

The pool is a log already, so the commit "Journal every cached write in the pool" uses it as the journal: a home sends each
batch's committed blocks without delaying their replies. A separate journal would add the later destage, and save the
index updates and the collection. The runs are those of [durable-latency.md](durable-latency.md).

| ops/s | Design | Disk writes, MB/s | p99 of plain writes, ms | Of the log | Of flushes |
|---|---|---|---|---|---|
| 50,000 | **Destage on flush** | 290 to 380 | 0.3 to 0.6 | 3.1 to 4.9 | 3.0 to 6.3 |
| | Journal | 739 | 0.5 | 5.8 | 5.9 |
| 100,000 | **Destage on flush** | 270 to 350 | 0.45 | 5.0 to 5.2 | 3.8 to 5.0 |
| | Journal | 998 | 1.1 | 16 | 25 |
| 196,000 | **Destage on flush** | 491 | 0.9 | 6.5 | 5.9 |
| | Journal | 1,545 | 3.2 | 102 | 100 |

The journal saturates the disk, and was reverted. It suits a database that flushes after every write, because the disk
works while the flush is still on its way: see pgbench in [vitastor.md](vitastor.md#pgbench).
