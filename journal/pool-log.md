# The pool's design

## Problem

Destage is random 4 KiB writes, and the reference disk writes those at 0.33 GB/s but a sequential
stream at 2.5 to 3.0 GB/s. A write-through request must be atomic, and durable after one `fdatasync`
(140 µs there). The index may take 3 GiB per TiB written and nothing per TiB provisioned. A node that
returns with an old or empty disk must catch up at a cost proportional to what it missed.

The options below were compared on those figures, not built. [destage.md](destage.md) has the
measured tuning.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Data placement | In place, in sparse files: 8 times slower for random writes, and atomic requests need a journal, which writes everything twice. An LSM library rewrites data at each level. | One log per shard, with garbage collection. |
| A block's address, version and checksum | In a summary at the end of the segment: a read needs the checksum in memory (4 more bytes per block, which exceeds the budget) or a second disk read. | In a 32-byte header before the block. One read verifies it, and detects a lost or misdirected write. The price: a 4 KiB read transfers 8 KiB, and each group skips a slot so that its successor never rewrites its last disk block. |
| Finding the log's end | Scanning all slots reads the data too. | A chain of metadata slots with random group IDs. A replay reads only those. |
| Checkpoints | A separate file needs its own space accounting and atomic replacement, and either a pause or a copy of the index. | The index is appended to the log as ordinary operations, in steps. Versions make them commute with concurrent writes. |
| Index | A hash table entry per block: 28 bytes and more. | Per 1 MiB extent a bitmap, and up to 12 bytes per stored block. |
| Catch-up | By log position, as first planned. Garbage collection reorders the log, and a position means nothing on a disk that was rolled back. | Digests per base slice and per extent. One procedure serves rebuild, catch-up and reconciliation. |

## What the review before the first release changed

- The segment size in the superblock had to equal the one that the release would choose, so tuning it
  would have made every existing pool "corrupt". The stored value is now used.
- The format version was read only after the checksum had matched. A later version with another
  checksum would have been reported as corrupt, with the advice to move the directory away.
- Nothing tied a `data_dir` to its node. Two nodes that started on each other's disks, after swapped
  mounts, would both have counted as new disks and discarded both replicas of the slices that they
  share. The layout file now has the node's name.
- A write version holds 30 bits of the map version, and nothing checked that. Past the limit, new
  writes would have lost to old ones. The map now refuses that version.

## Known limits

- A shard's capacity is fixed when it is formatted. The format would allow growing it.
- A damaged metadata slot after the last checkpoint makes the whole shard unusable, and it is rebuilt
  from the other replicas. Skipping the slot could bring back old data.
