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

**Measurements.** The killed writer now replaces no write in 20 trials, in each of two runs.
