# A zeroed tag made a dirty block vanish

This was a known gap of [the cache's check values](cache-damage.md). A free entry had the tag 0, so a
zeroed header or cell looked free. After a restart, the block read as its older version in the pool.

In cache format 3, a free entry has a tag too. A running controller rewrites a zeroed header, and a
start refuses the file, so the slices stay with their mirrors. The first start converts an older file,
and repeats that if it is killed. Release 0.2.0 cannot open the file afterward.

The working copy of a header is now compared with the stored one, by the scrub and at each use of a
dirty block. If only the working copy is damaged, the controller aborts, and its mirrors take over. That
costs one more cache line per use, which was not measured.

Still open: until the scrub reaches it, a damaged address makes a lookup miss, and the pool's older
version is read. Other structures in the process's memory have no check either. That needs ECC memory.

Tests: `CacheDamageTest.ZeroedTagIsRefused` and `DamagedWorkingCopyOfAHeaderStopsTheProcess`.
`DamagedWorkingCopyOfAHeaderHidesNoBlock` is expected to fail.
