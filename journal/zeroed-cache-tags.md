# A zeroed tag made a dirty block vanish

This was a known gap of [the cache's check values](cache-damage.md). A free entry had the tag 0, so a
zeroed header or cell looked free. After a restart, the block read as its older version in the pool.

In cache format 3, a free entry has a tag too. A running controller rewrites a zeroed header, and a
start refuses the file, so the slices stay with their mirrors. The first start converts an older file,
and repeats that if it is killed. Release 0.2.0 cannot open the file afterward.

The working copy of a header is now compared with the stored one, by the scrub and at each use of a
dirty block. If only the working copy is damaged, the controller aborts, and its mirrors take over. That
costs one more cache line per use, which was not measured.

Until the scrub reached it, a damaged address still made a lookup miss, and the pool's older version was
read. A link of the index is now a slot index and a 32-bit check of the bucket and of that slot's address
and version, in the 8 bytes of the former pointer. The state has an inverted copy. Each lookup verifies
every link that it follows, and a commit verifies the pending header. A mismatch aborts, because memory
that has failed once is not repaired and trusted. It costs five multiplications per link and no further
cache line, which was not measured.

Other structures in the process's memory, such as the completion table, have no check. That needs ECC memory.
`ControllerMemory.FlippedBitInTheMapChangesNoPolicy` is expected to fail: one bit of a decoded map makes a volume `battery-backed`,
and the controller's next change of that volume stores it in etcd.

Tests: `CacheDamageTest.ZeroedTagIsRefused`, `DamagedWorkingCopy*` and `DamagedLinkEndsNoChain`.
