# Volumes that share a session

## Problem

A session had one watermark, and a connection one set of credits. With one of two pool nodes down, a
trim of one volume waits indefinitely. The session's other volumes then ran out of request IDs after
16,383 writes, or out of credits once 1,024 requests waited. `test_volume_isolation.py` timed out
through the agent. The waiting volume could also hold all of an NBD thread's buffers.

## Options for request IDs

| Option | Verdict |
|---|---|
| A session per volume | Not built. Each needs a map version and its own connections. |
| A watermark per session and volume | Not built. Every shard would keep one for each volume that a session has ever written. |
| One shared window, replaced when it is full | Not built. Each waiting write would pin 16,383 records of other volumes. |
| Windows that a volume holds only while it has unanswered writes | Chosen. A [small shared window](saturation-regressions.md) now comes first. |

The window's index is in the high 16 bits of the ID and of the watermark, so no record changed its
layout, and the IDs of 0.1.0 are in window 0. 0.1.0 would apply one window's watermark to all, so the
cache's format version is now 2.

Equal windows would multiply the bound on a session's records by their number. Window `w` has
16,384 / (`w` + 1) IDs instead, which adds up to less than ten times the old bound. A volume gets
window `w` only while `w` others are in use, so that is its equal share of the old window. If it fills
the window, it takes a lower one as soon as one is free.

[Credits](scheduler.md) are per volume too, and the NBD server has a reserve for each volume.

## Left

- A volume still stops once its own window is full.
- Waiting requests stop other volumes once they hold 64 MiB on one connection, which takes several
  volumes, or 512 MiB in one NBD thread, or the whole depth of a library queue.
- A forwarder's budget per home is shared by all volumes.
