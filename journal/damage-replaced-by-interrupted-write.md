# An interrupted write hid a damaged block from the flush

A design review found this one. A recovering home has a dirty block that is damaged in every cache, and one replica has a
newer version from an interrupted write. The home asked one replica, and took the block as replaced. If that replica was then
destroyed, reads failed, and no flush had reported the damage.

The home now asks every in-sync replica. The block counts as replaced only if at least two answer and all have a newer version.
If they differ, the next flush fails. If only one is in sync and has a newer version, the recovery waits for a second.

Test: `DamagedBlock.FlushReportsDamageThatOnlyAnInterruptedWriteHasReplaced`.
