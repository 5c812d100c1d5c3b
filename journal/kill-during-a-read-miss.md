# A kill during a read miss kept a slice offline

**Found by** an independent test of the core. It killed two controllers while a host only read, and started them with their caches. One slice stayed
offline, and both pool nodes logged a malformed write without end. About 4 of 680 moments during a scan were in the window.

**Cause.** `SlotArena::publish` stores every slot as dirty until its predecessor is free, and only then marks a clean one. A block that was read from
the pool has version 0. After a kill between the two steps, recovery took it for a dirty block and destaged it, and the pool refuses version 0.

**Fix.** Recovery frees a dirty slot of version 0. No write has that version, and the block is in the pool. That also repairs the cache files and
images of earlier builds. A clean slot of a write-through record has its real version, so destaging it again is harmless.

**Test.** `CacheKillTest.KillInsideAddCleanLeavesNoDirtyBlock` fails without the fix.
