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
