# Blocks were destaged after their age

**Found by** a comparison of the promises with the manual. One promised a destage within `destage_age`, and the other
allowed a tenth more during re-mirroring.

**Cause.** A pass only started once per age. It could then wait for a tenth of the age, and took time itself.

**Fix.** Passes start every 0.8 times the age. An overdue pass has the last tenth to finish, with the priority of a flush.
A pool that cannot write a slice's dirty blocks in that time still exceeds the age.

**Cost.** A block that is always rewritten reaches the disks a quarter more often.

**Test.** `DestageAge.IncludesTheTimeOfThePass`.
