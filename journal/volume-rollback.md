# Rolling a volume back, and listing changes

## Problem

A snapshot is a threshold on write versions, so a rollback must rewrite the blocks that have changed since. It needs those blocks, including the
writes that are still in flight, and nobody may use the volume meanwhile.

## Options

| Option | Verdict |
|---|---|
| Query the live volume against the snapshot | A new mode in the client, the homes, the listings and the pool, and a fence of its own |
| Take a snapshot of the discarded data, and compare two snapshots | Chosen. The cut is also the fence. It needs one of the volume's 256 snapshots for a moment. |
| Keep that snapshot during the copy | No: every restored block would allocate, and a rollback is often needed when the pool is nearly full. |
| Reserve the volume for the command's session | Not needed. No front end opens a closed volume, and each attempt raises `recovery_version`, which also stops an earlier attempt's copy. |

`volume reopen` exists because a snapshot with a damaged block could otherwise keep a volume closed for good.

## What the simulator found

The cut alone was not a fence. A write across slices checks its handle when it starts, and its side of a cut is decided when its intent is stored. One
that started before the rollback and was stored after the cut was in neither snapshot, and survived the rollback. That happened in 15 of 475 random seeds, and in no
system test. Such an intent is now undone (`undo_intent_at_rollback`). Then 310 seeds passed, and 150 more that also had clones.

## The time of a diff

A volume of 1 TiB with 100 MiB changed. A release build with 3 controllers and 3 pool nodes on 8 cores, with the pool's index in memory. Each range is of three runs of the command.

| Changes | `snapshot diff`, 256 MiB per query | 32 GiB or 1,024 extents per query | `nbdinfo --map` | `volume rollback`, one run before and after |
|---|---|---|---|---|
| 25,600 of 4 KiB at random, beside 65,536 unchanged extents | 10.2 to 11.5 s | 0.53 to 0.73 s | 0.74 to 1.17 s | 11.3 s, 1.1 s |
| 1,600 of 64 KiB at random | 1.9 to 3.8 s | 0.26 to 0.39 s | 0.48 to 0.83 s | 3.2 s, 0.38 s |
| One range | 0.08 to 0.09 s | 0.09 to 0.10 s | 0.48 to 0.97 s | 0.31 s, 0.27 s |

Each query begins with a listing of all shards, and the command sent two for each 256 MiB with a change: up to 8,192, one after the other. The longer queries meet the target of 1 s.
An NBD request covers less than 4 GiB, so `nbdinfo` needs at least 256. The volumes were sparse, and a cold index was not measured.
