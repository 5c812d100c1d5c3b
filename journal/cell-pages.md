# Completion records filled a small cache for good

Found by independent tests of the controllers and of the limits. Sessions whose FUA writes waited for a
pool node, or hundreds of exited processes, filled 80% of a 20 MiB cache with completion records. Writes
then hung with nothing dirty, also after the sessions were closed.

## Cause

A page of cells never returned to the arena. Nothing limited the records either, so they could take the
space that a session's oldest write needs, and only that write's completion frees them.

## Fix

Each tick releases the empty pages, and new cells go to the lowest page, so that the others drain. Once
cells take a quarter of its cache, a home answers `kRetry` to a write whose ID is far above its watermark.
At one half, only the oldest write of each window is admitted. The first thresholds were 50% and 70%.
With those, the records of 92 exited processes still took 91% of two caches of 18 MiB.

## Cost

Above that quarter, sessions have fewer writes in flight. The records of exited processes stay until their
sessions are closed or expire, which takes up to 24 hours.

## A small mirror

The limit was the home's alone, so a cache that is much smaller than its partners' could still fill as their mirror.
Each acknowledgement now carries the mirror's limit, and the home applies both.

## Test

`CacheMetadata.WritesResumeAfterCompletionRecordsHaveFilledACache` and `CompletionRecordsOfLargerCachesDoNotFillAMirror`.

## Open: slice copies

An independent test of this fix added a cache of 18 MiB to two that held 27 MiB of exited processes' records. It filled to 16 MiB with nothing dirty,
and some writes hung until `session close`. With six equal caches, the loss of four stopped all writes in the same way. No data was lost.

The limit bounds only new records. `CopyReceiver::add_records` takes those of a slice copy while any slot is free, and an exactly-once
write needs each of them. Refusing the copy would leave the slice without a mirror, and the planner would choose the same target again,
because it does not know the size of the records. No fix was tried. `CacheMetadata.CopiedCompletionRecordsLeaveSpaceForWrites` is expected to fail.
