# Schedules, and the rate of cuts

## Problem

Backups need snapshots at intervals, of up to 3,000 volumes. The planner can crash at any step, two controllers can both act as the planner, and the
map has only 2^30 versions.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where is a run recorded? | With the request for its snapshot, or with the snapshot's close | The close. A request that times out while a slice is offline would otherwise count as a run. No run begins while a scheduled snapshot is open: without that rule, 4 of 30 random seeds repeated a run. |
| One volume cannot have a snapshot | Delay the group, or skip the volume | Skip it, and report that. One lost volume must not end the backups of 2,999 others. |
| What does `--keep` count? | Groups, or each volume's snapshots | Each volume's. With groups, a skipped volume would lose its last snapshots just when it needs them. |
| Schedules with a common volume are due together | Add all requests at once, or one disjoint set per cut | One set per cut. A cut ends at the first repeated volume, so an hourly and a daily schedule for each volume, created in turn, would take a cut per volume. They take two. |
| Who limits the rate of cuts? | A field in the map, or each controller | Each controller counts the cuts that it sees. That needs no common clock, and a new planner has the count. Only one that has just restarted allows a new burst. |
| The burst | 30 or 300 | 300. The sustained rate of one per 4 s protects the map versions either way, and with 30 a volume's 256 snapshots would take 15 minutes. |
| `--when-full delete-oldest` | One deletion per check, or only while no space is being freed | The second. A slow sweep would otherwise cost every snapshot but the last. |

## A snapshot of 3,000 volumes under load

A release build with 3 controllers, 3 pool nodes, etcd, the command and a 2-thread `bench --workload vireo --hosts 60`, all on 8 cores of a busy
machine. The load was 120,000 requests per second, and this cluster saturates at 293,000. The snapshots had 3,001 volumes. Each figure is of one second of the load.

| | The command | p99 | Maximum |
|---|---|---|---|
| Before the first snapshot, 8 seconds of two runs | | 0.4 to 1.0 ms | 0.9 to 6.8 ms |
| `snapshot create`, 5 times | 111 to 175 ms | 10 to 22 ms | 29 to 45 ms |
| A schedule's run, 4 times | | 13 to 43 ms | 24 to 78 ms |

The target of 1 s is met. **The target of delaying no request by more than 10 ms is missed.** A schedule's run starts no process, so the command's own CPU time is
not the cause. The runs do not separate the cut's gate from the adoption of its map versions, two of which change the cuts of all 3,001 volumes in every process.
It was not measured at 80% of the headline rate, or with a core for each thread.

A later profile of three snapshots in that setting, at 2,000 samples per second, found no long step. A shard or a thread of hosts spent a few ms on a map version,
and each controller's control thread 16 ms per snapshot, of which `check_snapshots` was the largest part with 2 ms. Shards lost their cores for up to 10 ms while other threads ran. Reads were delayed as long as writes,
by 15 to 110 ms, so the gate alone does not explain it. Seconds without a snapshot reached 3 to 32 ms in that run. Shared cores are the likeliest cause, which is unproven.

## Open

A library's handle of a snapshot is not in the map, so it does not prevent an expiration. Its reads then fail with `ENODEV`. A hold prevents it.
