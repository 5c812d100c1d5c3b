# Hold and confirm

**Problem.** Release 0.3.0 [refused](writes-of-ended-processes.md) a write that another process might have overtaken. A refused write lost its position and could starve,
so after two refusals it needed only recent evidence. That lost data: on real processes with 30 ms of network delay, a killed writer replaced a flushed write in 10 and
in 5 of 20 trials. The [ordering of refused writes](refusals-under-overload.md) narrowed the window, but not for partial overlaps, FUA, trims or moves. A write still starved beside new sessions.

**Options.** If two writes arrive without knowledge of each other, either writer may have ended first. So one round trip per conflict is the minimum.

| Option | Verdict |
|---|---|
| Refuse until the evidence is exact | Starves: the next write arrives during the round trip. |
| Tolerate old evidence | Loses data, as above. |
| Extrapolate a shard's time with the host's clock | Removes most challenges, but loses data if the shard's machine is suspended. |
| An exclusive lock per volume | Free per write, but 600 writers of one log would take turns. |
| Hold the write in arrival order during the round trip | Chosen. [The protocol](../docs/protocol.md#hold-and-confirm) has the rules. |

A model checker explored the rules first, with two or three writes and 3.6 million states. It rejected three plausible variants, which are now simulator tests:

- **Any later message of the session confirms.** An agent's other clients then confirm an ended client's write.
- **Strict arrival order for parts.** After a merge, a part waits behind a write that waits for that part's own earlier lock.
- **Completing every staged write whose anchor is lost.** That applies parts that nobody has confirmed.

**What the model had omitted.**

- *Waits for other resources.* In the model a held write keeps its position through every wait, and a part passes the writes that wait for a lock. But a write can also
  wait for pool space that an intent has reserved, whose part would queue behind it. A FUA write that waits for an offline replica would stop plain writes. So a write
  leaves the queue for any such wait, and is checked again. That replaces the passing rule and its transitive search, and costs a second challenge in rare cases.
- *Data that survives in a lost range.* The first version cleared a lock's tentative flag when its part was applied, as the model does. Two existing tests then found a torn write:
  the anchor's part was applied and still readable after a pool loss, and the other parts were undone. The flags are now cleared in a step of their own, before any part is applied.
  That costs a round trip between controllers, and [led to pipelining](pipelined-parts.md).
- *Cost.* Each block has its own linked queue, so no operation scans the held writes. The search for covered writes stops at 32.
- *Silent clients.* A front end repeats a refused write only after its next successful probe. Otherwise an unreachable client delays others by ever longer timeouts.
- *Shared credit.* At first a timeout ran only while another request waited behind the write. An independent test then cut an NBD client's link with 24 MiB in flight. Its held
  writes kept the flow's credit, and the server's other connections could not write other blocks for over 40 s. Now every challenge times out. A waiting write also stopped its window of request IDs. Giving up the ID is unsafe
  after an attempt with an unknown outcome, which could then be applied twice. So the volume takes another window instead. The 32 writes of other blocks now take 1.5 s.
- *Timeouts in sequence.* A write across slices is challenged only once it has its locks. So 24 overlapping writes of a paused process timed out one after another, and blocked their
  blocks for 23 s in the same test. A timeout now refuses the writer's other such writes in that shard.

**Measurements.** The killed writer now replaces no write in 20 trials, in each of two runs.

`vireo` with 100 hosts, 300 volumes and `data_cache_ratio = 0.1`, on 8 controllers of 256 MiB. The cluster and the load shared four cores of a busy machine, so the rates
are only indicative. Each figure is one run of 8 s. The new build also has this release's other changes to flushes.

| | 0.3.0 | Hold and confirm |
|---|---|---|
| Refusals or challenges per write, at 3,000 ops/s | 0.077, 0.079 | 0.088, 0.082 |
| The same at saturation | 0.33, 0.33 | 0.34, 0.33 |
| Requests that were sent again, at saturation | 74,756, 67,499 | 1,035, 1,278 |
| Rate at saturation, ops/s | 40,100, 36,100 | 45,000, 47,900 |
| Longest request at saturation, ms | 606, 705 | 425, 383 |

No challenge timed out. With 4 controllers at 3,000 ops/s, a controller's kill stalled requests for 59 ms, and the history of 52,097 operations had no violation.
