# A write that 0.2.0 left unfinished replaced a newer one

**Found by** reading the [fix for ended processes](writes-of-ended-processes.md), and then reproduced with real processes.

**Symptom.** A 0.2.0 cluster of four controllers was killed during 239 writes across slices, and upgraded. Two controllers started late.
A library process meanwhile wrote the second block of each write, and 20 of its acknowledged writes were then replaced.

**Cause.** An intent of 0.1.0 or 0.2.0 locks each part only when it writes it, and must complete. Until its anchor's slice has recovered,
the other parts' homes do not know of it.

**Fix.** A map of an earlier format has `may_have_unstaged_writes`. Homes then treat every volume as sealed, so new writes wait in their hosts,
and a fence covers every unfinished one. The planner clears the flag after that fence. The same run then replaced no write.

| Alternative | Why not |
|---|---|
| A part skips the blocks that have newer versions | A newer write may cover only a sector of the block. |
| The client's barrier after an accepted loss | Nothing would end it, so each new queue would wait for offline slices forever. |
| Open no session until the fence | Reads would wait too. |
| Exempt a stopped cluster, whose hosts the documented upgrade stops first | Built first. A stopped cluster still takes writes: an independent test of the fix left a host writing, and 75 to 105 of 400 later writes were replaced. |

**Cost.** After the upgrade, no write or trim completes until every slice has been online. Reads do. The map has one more field.

**Tests.** `Upgrade.*`. `test_a_killed_cluster_of_each_release_starts_with_all_its_data` shows that the hold ends.
