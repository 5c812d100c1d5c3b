# Writes that span slices

## Problem

A write must appear whole or not at all, even if it covers several slices with different homes, and
any of those may fail or move.

## Options

**A chain.** The first home mirrors an intent with the whole payload and passes the remainder to the
next home, which does the same. On paper it had three faults. A 32 MiB write would be stored and
sent about 16 times over. Each hop needs reserved space, or chains deadlock on full caches. A late
duplicate of a remainder is hard to tell from a resumed one after its session has closed.

**A coordinator,** which was built. The first home stores the payload once, and sends each part to
its home, which locks the range and writes the data. Locks are taken in address order, so there is no
deadlock, and a part is idempotent while its lock is held, so it needs no completion record.

Intents, payloads and locks are ordinary blocks at auxiliary addresses. Mirroring, copying, splitting
and write-through therefore need no code of their own for them, which was the main reason for this
choice. A part for the coordinator's own shard goes over a connection to itself: slower, but the same
code.

## Back-pressure

Credits that a mirror grants per home would be lost and leaked at every broken connection and epoch
change. Each acknowledgement instead carries a window that is computed from the mirror's free space,
so there is no state to reconcile. Homes stop at 80% of the cache and windows close at 88%: two
controllers that mirror to each other can always take each other's records in flight. A mirror that
overflows anyway closes the connection, and the home sends the records again.

## Locks that fill a cache

Locks and intents cannot be evicted, and each took a 4 KiB slot. Seed 48198 at de08fdf timed out: one
trim held 48 locks in a cache of 63 slots, as home or mirror, and needed more. The earlier fix merged
a write's locks once its slices had merged. That needs etcd, which this seed had rolled back.

The small cache looked like an artifact of the simulator, but the product had the same deadlock. A
shard limits only the intents that it coordinates, and not the locks that others place on it. With nine
controllers of 18 MiB, of which one mirrored every slice, 0 of 400 concurrent trims of 32 MiB completed
in 40 s.

| Option | Verdict |
|---|---|
| Let locks use the rest of the cache | Not built. One write can have 8,192, and the smallest cache has about 4,000 slots. |
| Limit a shard's slices by its cache | Not built. The 400 trims needed no split. |
| Evict locks to the pool | Not built. It has no limit, but a takeover would have to read the pool, and a pool loss would expose half a write that both caches still hold. |
| Store committed locks and intents in 64-byte cells | Chosen. All 400 trims complete in 1.1 s, and the merging of locks is deleted. |

A limit remains, 64 times further away. An intent has at most 34 cells per copy unless slices are
split, and 128 slots of budget, so a cache fills only if its share of the copies is about 100 times its share
of the memory. Pages of cells are never returned, so a burst keeps one slot per 64 of its locks.
