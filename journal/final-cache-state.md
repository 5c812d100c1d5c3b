# A loss after chmod

An independent test of data loss killed all nodes, erased one cache, and ran `chmod` or `touch` on the other. The intact
cache was declared lost.

A new change time was the only evidence against a copy from after the last recorded sequence number. The modification time
and the inode cannot replace it, because `cp -p` over the file keeps both.

The contents now carry the evidence. A controller, or its crash guard, marks the header once no thread can change the cache.
A copy that was taken while it ran lacks the mark. A marked cache of the process that the map last admitted is current,
whatever its change time.

If the guard is killed too, there is no evidence, and a changed file is still distrusted.

Test: `test_the_only_cache_stays_trusted_if_its_contents_are_final`.
