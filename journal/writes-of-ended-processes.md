# A killed library process overwrote its successor's data

Found by an independent test for data loss. A process was killed with a write in flight. Its successor
wrote, flushed and read the block, and the old write then replaced it. The old write had waited either
in the kernel's TCP buffer, or in an intent whose mirror was paused.

## Cause

The agent closes its predecessor's sessions by name. Several library processes may share a client file,
so the library closed none, and a dead process's session stayed valid for 24 hours.

## Options

| Option | Verdict |
|---|---|
| Close the sessions whose process ID has exited | Not built. It fails across containers and machines. |
| Close the sessions that do not answer in time | Not built. A paused process would get errors. |
| Wait for the fence of `session close` | Not built. It would make an open queue depend on etcd and on other volumes. |
| Refuse the other sessions' frames from before a queue's opening | Built first, and removed: see below. |
| Refuse a write if another process has written its blocks since its sender last heard from the home | Chosen. A running process repeats the write, and a dead one cannot. |

The first fix stored the map version of each new queue in the other library sessions. Independent tests found that it missed
successors that were already open, NBD successors, and a write across slices that started between an open and a grant.
Five opens per second also kept a 32 MiB write at 1 Gbit/s from ever completing, and each queue's first write waited for every slice.

The second fix (`controller/recent_writes.hpp`) needs no event that names a successor, and covers agents too. A write across
slices is checked while its parts are staged, so all its blocks are locked before it can no longer be refused.

## Writes that the home did not see

An independent test of the second fix found two acknowledged writes that never reached the home's record.

| The successor's write | Cause | Fix |
|---|---|---|
| A trim above 32 MiB | It sends nothing for empty extents. | Its listing counts as a write of the listed extents in each shard. |
| A write to a hot range | It followed the ended process's delayed leader. | A leader with followers of another process always counts as in conflict. |

The same test showed a sole writer counting as racing: the locks of its own other queue caused refusals, and one race exempted all of a
session's hot ranges. Only another process's lock now causes a refusal, and a race exempts only its own range. Recording it in
the table of hot ranges failed `HotRangeLoad`, because the races precede the range's entry.

A review then showed that the exemption of racing writes had lost what the first fix gave a new queue. An exempt write now needs a time after the
shard learned of the newest session that has written the volume, or of any session if the conflicting writes were in another shard. Unlike the first
fix, that delays only racing writes. Using the time of that session's first write instead broke the bound of `Contention.QueuesOfConsecutiveSlicesDoNotMultiply`.

## Refusals without a conflict

Two refusals exempt a write, and a hot range for 10 s, so a refusal without a conflict can lose data. An independent test
showed that: one process trimmed 64 MiB pieces, and a killed process's delayed write to a range that nobody else had touched
then replaced its successor's. The same trims through new queues starved a 32 MiB write elsewhere in the volume.

| Cause of repeated refusals | Fix | Test in `LibraryRestart` |
|---|---|---|
| A listing counted as a write of the whole volume. | A shard keeps the ranges of its last 4,096 listings. | `LongTrimOfOtherBlocksCausesNoRefusal` |
| A listing included the extents that the trim covers only partly. | The client trims those without a listing: at most two more extents per trim. | The same |
| A sole writer had no entries until a second one succeeded, so its writes of any block refused every attempt. | The entries start at the second process's first attempt. | `SoleWriterOfOtherBlocksCausesOnlyOneRefusal` |

A write can still collect two refusals without a conflict: from two new epochs, from two homes that it is the first to
reach, or from forgotten entries. Not counting those would let slice moves starve a slow write.

An independent test showed that on real processes. One `slice move` made a hot range's sole writer count as racing for 10 s, and its delayed write then
replaced a flushed one in 2 of 10 runs. A race is now recorded only if the slice has kept its epoch since the write's first attempt
(`LibraryRestart.MoveCountsAsNoRaceOfASoleWriter`). The write that was in flight during the move keeps its own tolerance.

## What remains

After two refusals a write needs only recent evidence: 50 ms, doubling. If its process ends in that time, it can replace a write that
followed the end, from a session that was already open, unless that write [covers it](refusals-under-overload.md#ordering-refused-writes).
`LibraryRestart.RacingWriteDoesNotReplaceThatOfAnOlderSessionToSomeOfItsBlocks` is expected to fail.

A home cannot tell a slow sender from one that has ended. To apply a write safely it needs a whole round trip to the sender in which
nobody else writes those blocks. So it must starve that write, stop the others, or acknowledge it without applying it.

| Attempt | Result |
|---|---|
| No exemption | Closes the window. But a write across slices waited for 77 later ones, against the bound of 48 in `Contention`, and a hot block's load was no longer spread (`HotRangeLoad`). Nothing bounds the wait of a distant host. |
| A refused write reserves its blocks for 50 ms, in order of arrival (a prototype) | Closes the window too. The hot block was not spread either, and 300 overlapping writes across slices did not finish in 30 s. |
| Acknowledge a write that a later one has covered, without storing it | Built later. It does not help if the overlap is partial, because a write is atomic. |

The rule for new sessions makes the opposite choice, and starves. An independent test opened five queues per second, each of which wrote
one block of a 32 MiB write on a 1 Gbit/s link, and that write did not complete until they stopped. Each of its attempts looks exactly like
that of a process that ended before the newest queue opened, so a limit on those refusals would lose that queue's write. It stays, and
`LibraryRestart.NewSessionsDoNotStarveAWriteThatTheyOverlapPartly` is expected to fail.

The first fix also kept an ended process's write from taking effect on *other* blocks after a new queue's write. That needs a refusal
of every write at every open, which is what starved large writes. `session close` still gives that guarantee.

An intent that release 0.2.0 left has no staged parts. New writes [wait for it](writes-of-an-earlier-release.md).

## Cost

- A request has 24 more bytes, and a reply 8.
- A queue's first write to each shard takes one more round trip. So does the first after a slice's new epoch.
- A write to a block that another process has just written is sent two or three times.

## Tests

`LibraryRestart.*`, `RecentWritesTest.*`, and `test_write_of_an_exited_process_does_not_replace_that_of_its_successor`.
The rule hides several older ones from their scenarios, so `run_scenario` repeats those without it.
