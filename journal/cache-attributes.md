# A loss after chmod, without a final mark

An independent model-run review killed both controllers with their crash guards, and ran `chmod` on the cache files. Both intact caches were declared lost.

Without [a final mark](final-cache-state.md), a new change time was the only evidence against a copy from after the last recorded sequence number.
The inode, its birth time and the modification time cannot replace it, because `cp -p` over the file keeps all three.

But such a copy truncates the file. A controller now allocates one page beyond the end of its file on tmpfs. Every truncation frees that page, and no copy has it.
A file with that page and the recorded modification time is trusted. It costs one page.

After `touch` or a copy without a final mark, the file still equals one that was replaced by a copy from just before the last write, and is distrusted. So is a file on
hugetlbfs after `chmod`, where the marker would take a huge page.

One rollback is no longer detected: the guard is killed, a copy from after the last record is written over the file without truncation, and the modification time is then
set back. The sequence number still detects every older copy.

Tests: `CacheMappingTest.ChangeOfAttributesIsNoEvidenceUnlikeAnOverwriteThatKeepsTheTimes` and `test_chmod_is_no_loss_without_a_final_mark`.
