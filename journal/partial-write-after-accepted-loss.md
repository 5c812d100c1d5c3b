# An accepted loss left a write partial outside the lost ranges

An independent test of losses interrupted 8 MiB writes, destroyed three caches and accepted the loss. Some writes were
partial in ranges that had lost nothing. The promises and the history checker had an exception for that. There are two causes.

## The anchor survives: fixed

The acceptance made every remaining part of the volume's unfinished writes be skipped, so that none could replace the data
of a host that had attached again. Now no part is skipped. Instead, a client sends a barrier before its first request to a
volume with an accepted loss, and the barrier waits for the locks from before the acceptance.

The cost: on such a volume, a new session's first read or write waits while any slice is offline.
Finishing the writes in `recover` was rejected, because a host that is still attached can start another before the map changes.

The checker again exempts only writes that overlap a lost range. Two tests had required the new write to finish while the old
part was held. They now release the part first, and still require that the new write's data remains.

Tests: `AcceptedLoss.UnfinishedWriteCompletesIfItsAnchorSurvives` and `DelayedPartOfAnOlderWriteDoesNotReplaceANewerWrite`.

## The anchor is lost: open

Only the anchor's slice has the payload, and the applied parts have replaced their blocks. None of these was built.

| Option | Problem |
|---|---|
| Mark the locked blocks as damaged | Flushed data outside the lost ranges would return `EIO`, and so would a complete write that was not yet unlocked. |
| Store the intent and the payload in the pool first | Large writes would reach the disks twice, and wait while only one pool node is left. A loss in the pool would still end the intent. |
| Lock all parts before any is applied | It only shortens the interval. |
| Each part's home stages its own data, and applies it at the unlock | Complete: unlocks go in address order, so the last surviving part is locked if and only if all were staged. It needs the write's length in the stored lock, a protocol among the parts' homes, and a conversion of stored intents. |

Expected to fail: `AcceptedLoss.UnfinishedWriteIsAtomicOutsideTheLostRangeOfItsAnchor`.
