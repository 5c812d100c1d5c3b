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

## The anchor is lost: fixed

Only the anchor's slice had the payload, and the applied parts had replaced their blocks. These were rejected:

| Option | Problem |
|---|---|
| Mark the locked blocks as damaged | Flushed data outside the lost ranges would return `EIO`, and so would a complete write that was not yet unlocked. |
| Store the intent and the payload in the pool first | Large writes would reach the disks twice, and wait while only one pool node is left. A loss in the pool would still end the intent. |
| Lock all parts before any is applied | It only shortens the interval. |

Now each part's home locks the part and stages its data, before any part is applied. The anchor keeps only its own part's
data, so the caches hold as many blocks as before, and no pool shard has to take a whole payload. Each lock has the write's end.

After the anchor's loss, the first surviving part's home applies the write if every surviving part is still staged. If one is
not, it was never staged, or an undo has begun, or the unlocks have: in each case all parts are applied or none. So no decision
is stored, and the order of unlocks does not matter. A first design let the last part decide. It needed unlocks in one order
for a commit and in the reverse order for an undo, or a second loss changed the verdict.

An old intent is the special case in which the anchor's payload is the whole write, so nothing is converted. One that loses its anchor
before it completes, just after the upgrade, can still stay partial: its other parts' data exists nowhere.

The first build staged parts before the anchor's lock had committed. A takeover then dropped that lock, and the staged parts
stayed locked forever. Random seeds 109 and 121 showed it.

A part in a range that is lost meanwhile is now skipped, and its host gets `EIO`. To lock it again would break the address order of
locks. That removed the special case which sent such parts through to the pool.

**Cost.** One more mirrored round trip per part, and each part's data crosses the network five times instead of four. A move of the
anchor's slice during the staging undoes the write, which is then repeated. The rates were not measured.

**Tests.** `AcceptedLoss.UnfinishedWriteIsAtomicOutsideTheLostRangeOfItsAnchor`, which fails without the rule `stage_parts`, and
`staged_write_test.cpp`. Staging makes several older rules unnecessary in their scripts. Those scripts now run with both kinds of
write, and must fail without their rule for the unstaged kind.
