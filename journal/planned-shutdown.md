# What SIGTERM does

## Problem

SIGTERM used to exit at once, which the cluster handled as a crash. During a rolling restart each
controller's share of the dirty data had a single copy until it was re-mirrored, and a reboot then
destroyed the other one. A pool node's restart started a rebuild of its whole disk.

## Options

| Option | Result |
|---|---|
| An `ExecStop=` script that runs `controller drain`, and a start script that resumes | Needs the administrator's credential on every machine, does nothing outside systemd, and cannot tell its own drain from an administrator's. Not built. |
| Always drain, with one fixed timeout | When all controllers stop together there is no target, so each waits for the whole timeout and the power-off then loses the dirty data. A timeout that suits a 64 GiB cache is far too long for a missing etcd. Not built. |
| The next step is a function of the map (`plan_shutdown_step`) | Chosen. |

Each step is a conditional map change, which is planned again on the version that it edits. So nodes
that stop together serialize through etcd: of two controllers that share a slice, the first leaves,
and the second finds that it has the only copy and waits. When no controller is left to take over,
the step is `cluster stop`. Timeouts count from the last progress, so they do not depend on the size
of the cache.

Two details came from thinking through simultaneous signals. No node evicts itself in the first
500 ms, or one of two pool nodes could leave just before the controllers need it for their destage.
And a stop that a shutdown made ends as soon as no controller is shutting down. The rule for an
administrator's stop, that every controller has restarted, would have left the cluster in
write-through for good if a controller was merely evicted at that moment.

## A power-off without `cluster stop`

A plain `reboot` of a QEMU guest that ran all nodes under systemd lost the dirty data of all 16 slices.
The guest was short of CPU time. Two controllers had handed everything to the third, whose own map
change was then slow. The 5 s timeout for a missing etcd also applied to a pending proposal, so it
exited. Now only a reported etcd error gets that timeout.

Reading the same code showed a case that needs no slowness. If four machines power off in turn, the
second takes etcd's quorum with it, and the last two can neither drain nor stop the cluster.

| Option | Result |
|---|---|
| Tell operators to run `cluster stop` first | It was the only measure, and one forgotten command lost acknowledged writes. |
| Destage without etcd | The blocks reach the pool, but the map still says that the slices may be dirty, so they return errors. Not built. |
| The etcd unit stops the cluster if the quorum needs its member | Chosen, only while the machine shuts down: a restart of the service destroys no cache. |

With real processes on loopback addresses, stopped in the units' order, one run each: without the
check, four machines lost all 64 slices. With it, three, four and five machines read back every block.

Two members that probe each other at once would both see a quorum. So a member does not count if the
map shows a node at its address shutting down, which that machine records before its own check. Members
on machines without nodes keep this race.

With only one pool node left, the stop cannot destage. It fails after 30 s and keeps both cached
copies, which the power-off then destroys. The units' order caused that itself: a machine's pool node
exited before its member's check. With real processes and two pool nodes, one run each, that order
left all 128 slices dirty and the volume returned `EIO`. With the check also before the pool node's
exit, every block read back. If only one pool node is left before that machine shuts down, the dirty
data is still lost. A destage to one replica would save it, but the loss accounting assumes two for
every clean block. It was not built.

## Pool nodes

Draining a pool node copies its disk twice per restart, once away and once back. Naming no
replacements at all is cheapest, but writes need two replicas and would wait. So the replacements are
named and take new writes, and only their copy of old data is postponed.

The first version postponed it only until the node's admission. The guess was that its short catch-up
would win the race against the replacements. It lost, because a retained replica needs two map
changes and a replacement one. Its test missed that by looking only at the time away. One restart of
one of 3 pool nodes under `vireo`, one run each:

| Postponed until | Stored on the node | It copied | The others copied | It kept |
|---|---|---|---|---|
| Its admission (50,000 requests/s) | about 310 MB | 3 MB | 298 MB | 88 MB |
| It has caught up (5,000 requests/s) | 345 MB | 9 MB | 0 | all |

One timeout covers both the absence and the catch-up, and a crash of the new process ends it early.

## Result for controllers

Four of 8 controllers were restarted in turn under `vireo` at 50,000 requests/s, each with 36 to
49 MiB dirty, on a busy shared machine and before the load balancer existed. Each exited 2.2 to 4.1 s
after its SIGTERM, and had 400 of its 512 homes back 3.7 to 3.9 s later. No write went through to the
pool, no request failed, and the longest stall, a pool node's restart included, was 49 ms.

## Deleting a volume

Destructive commands need a flag, but scripts that create and delete a scratch volume should not
learn to pass it everywhere. `volume delete` therefore asks the cluster whether any block is
allocated, and needs `--accept-data-loss` only if one is, or if it cannot tell: above 1 TiB, or after 10 s. A trash
with an expiry was the alternative. It would not free a full pool, which is when deletion is urgent.

## Pool nodes that left before the last controller had begun

The promise check sent SIGTERM to 48 controllers and 3 pool nodes, and erased the caches after they had
exited: 272 slices were lost. Each node commits its own mark, one per map version, which took 4 s. A pool
node waited only once all controllers were marked, so two left before that, and nothing could be destaged.

A pool node now waits while any controller is marked, and its 500 ms delay counts from its own mark. A
machine's pool node therefore also waits for its controller's drain. Forwarding the marks to the planner
would be faster, but would only have made the race shorter.

## Later

[Shutdown markers](shutdown-markers.md) added the destage without etcd and to one replica.
