# A battery-backed flush succeeded for destroyed writes

An independent test of the core destroyed both caches of a written block, and flushed while its slice was offline. The flush
succeeded, and the block later returned `EIO`.

Such a flush asks only the home of the volume's first block, which looked for declared losses. A loss is declared only once
both controllers are back. The flush now waits while that home's map has a slice without a home, as a write-back flush does.
Asking every shard was rejected: it would slow each flush, and caches can be destroyed just after any answer.

Test: `OfflineFlush.BatteryBackedFlushWaitsForAnOfflineSliceAndReportsItsLoss`.
