# Sending the parts of a write together

**Problem.** A write across slices visited its parts one after another: to stage, to apply and to unlock. [Hold and confirm](hold-and-confirm.md) added a
fourth visit. Overlapping writes take turns, so 128 writes of the same 40 one-block slices had needed about 70 s, with up to 5 ms per message.
Seed 3000000080 showed a wait above 30 s soon after the fourth visit was added.

**Options.**

| Option | Result |
|---|---|
| Confirm, apply and unlock all parts at once | These steps take no lock, so their order is free. It leaves a round trip per part for staging: about 25 s by estimate. |
| Stage all parts at once, and let them wait | It deadlocks, because locks are no longer taken in address order. The test shows that if a failed speculation keeps its later locks. |
| Let a write cover the waiting writes that it contains | Not tried. It helps only writes of equal ranges. |
| Stage all at once without waiting. After a failure, release the later locks and wait for that one part | Chosen. Each failure advances the write by at least one part. |

**Result,** in the simulator, with one seed:

| 128 writes of up to 40 blocks | Seconds |
|---|---|
| Two slices | 4.0 |
| 40 slices | 4.3 |
| 40 slices, one part at a time | More than 30: 41 writes complete in that time |
| 40 slices, and 20 different first blocks | 4.6 |

**Writes above 1 MiB** at first kept sending their data one part at a time, because speculative parts fail whenever a mirror's window is full, and would then
send megabytes again. But 128 writes of 1.16 MiB over the same 40 slices took more than 30 s. The limit is now 1 MiB of data in transit, for a write of any size, and they take 7.9 s.

**Limits.** Parts that are whole extents still travel one at a time, and overlapping writes still take turns. A write with two parts gains nothing.
