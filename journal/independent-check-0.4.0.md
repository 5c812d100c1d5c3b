# An independent check of 0.4.0 through every front end

The [earlier checks](independent-check.md) used only the library and NBD. This one adds NVMe/TCP, vhost-user, snapshots, clones,
rollbacks, limits and three replicas. It found no loss and no wrong answer.

## Method

The clients and the checker share no code with the repository, apart from calling the C library, and are not in it. The NVMe host fails over as Linux does,
and the vhost-user front end reconnects as QEMU does. Each sector holds the ID of its write, and a repeated write gets a new ID.

| Subject | The rule that is checked |
|---|---|
| Reads, writes and trims | Each sector is linearizable, and no block is torn. An abandoned write takes no effect after its repetition has been answered. |
| A loss of all caches | Writes with FUA, flushed writes and a `write-through` volume survive. `EIO` occurs only until the loss is accepted. |
| Snapshots | A group is one read during its command, and has each write wholly or not at all. Later reads return the same bytes. |
| Clones and rollbacks | The volume starts with its snapshot's bytes. |
| Progress | No request waits for 10 s without a fault, no node exits by itself, and a running agent closes no connection. |

All five front ends write the same blocks of five volumes and of the clones, and each is the sole writer of one more volume. Up to three faults overlap: crashes, SIGTERM, pauses and
partitions of controllers, pool nodes, etcd members and the agent, packet loss, and erased caches and disks. Slices move and limits change meanwhile. A *site fault* kills all
controllers or all processes, with or without their caches, or destroys two disks under three replicas.

The checker gives the expected verdict on 26 synthetic histories. In a recorded history it detected one planted stale read for each front end.

## Runs

Each cluster had 4 controllers and 2 shared cores, unless the table says otherwise.

| Code | Configuration | Requests | Node faults | Site faults | Result |
|---|---|---|---|---|---|
| 3ffe6236 | 2 and 3 replicas | 1.13 million | 272 | 16 | Passed |
| e111f3b3 | 2 shards, 467 MiB in a pool with 390 MiB usable | 0.42 million | 87 | 6 | Passed |
| e111f3b3 | 16 controllers | 0.20 million | 26 | 4 | Requests waited for up to 51 s |
| e111f3b3 | 16 controllers on 4 cores, 60% of the rate | 0.28 million | 94 | 5 | Passed |
| 2f3521e9 | 2 and 3 replicas, site faults during takeovers and snapshots | 1.22 million | 136 | 41 | One hole was reported as data |
| f9cd62cc | 2 and 3 replicas | 1.17 million | 197 | 21 | One clone's new clients were refused |
| 489ad64a | The same programs and configuration | 0.81 million | 156 | 16 | Passed |

The last two rows have 268 snapshots, 51 clones of up to 7 levels, 13 rollbacks, 102,358 flushes and 35,363 requests with FUA:

| | Library | NBD at the agent | NBD at controllers | NVMe/TCP | vhost-user |
|---|---|---|---|---|---|
| Requests | 551,964 | 300,803 | 391,584 | 432,346 | 298,289 |
| Abandoned besides | 2,810 | 863 | 898 | 3,613 | 895 |

| Observation | Cause |
|---|---|
| The waits of 51 s | etcd was already short of CPU time, and was unusable for 46 s after its leader was killed. The nodes' new TLS connections after each timeout of 300 ms may have prolonged that. |
| The hole | The query came 28 ms after a trim of that block, which the [manual](../docs/nbd.md) allows. The checker now accepts 100 ms. 1,200 such trims without load did not repeat it. |
| The refusal | `volume rollback --detach` keeps the mark of a connection that still counts as open, and warns of it. The script lacked the `volume detach` that the warning names. |
| A limit of 200 IOPS | The highest rate over 10 s was 259, during a partition between hosts and a controller, which [allows twice the limit](../docs/cli.md#limits-and-weights). |

## An agent beside an overload

With `fault_campaign`'s default loads on two cores, the two loads through the agent seemed to stop in their prefill. The agent was one of 1,805 sessions on saturated
controllers. Each load completed 7 to 9 writes of 64 KiB per second, with gaps of up to 5 s. The oldest write waited for 200 s, and the library loads' oldest requests for 85 to 158 s.
The prefill that was observed ended 3 s after the library loads were paused.

With 24 throttled volumes that each had two reads of 32 MiB outstanding, a volume without a limit wrote and read 8 MiB in at most 2.7 s, through the agent and through a controller.

## Not covered

P5, the destage age, fences and grants, damaged blocks, old copies of disks, `ENOSPC`, the loss of etcd's data, schedules, replication, upgrades, live migration, NVMe authentication,
and Linux and QEMU themselves as clients. A killed process loses no write to its disk, so no run shows that a pool node syncs before it replies.
