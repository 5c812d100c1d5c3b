# Dirty marks, and hosts after a loss

## Problem

The map knew which slices might be dirty, and every mirrored slice might. So the loss of every cache took every
write-back volume offline, even one that was never written. And once a loss was accepted, an open connection
continued with rolled-back data, and its next flush succeeded.

## Setting and clearing a mark

| Option | Result |
|---|---|
| A write waits for its volume's mark | Not built: writes would need etcd. They go through to the pool instead. |
| Each home proposes its own marks | Not built: one proposal wins per round trip to etcd (`hot-spot-at-scale.md`). |
| Homes report to the planner, which commits at most every 100 ms | Chosen. `MarkMaintainerTest` starts 3,000 volumes within 1 s on 16 simulated controllers, and requires at most 11 versions to mark them and 8 to clear them. The cost on 128 real controllers is not measured. |
| Each shard reports which volumes it has stored | Not built: the planner would track volumes times slices. |
| Each shard reports one map version, up to which it has stored all clearing volumes | Chosen. It shares the barrier that closes sessions. The cost is that one volume that cannot be stored, or one offline slice, delays all clearing. |

Three interleavings came from reasoning, and a script shows each without its rule:

- A lost volume has no writes, so it becomes idle. Clearing its mark would end the errors and serve old data.
- A mirror reports, and then becomes the home of dirty blocks. A report must be as new as the slice's epoch.
- Caches are destroyed long before the loss is declared. A write in between marked an idle volume and took it offline.

One mistake: the first version always logged an unmarked volume's write as one that needs the pool. With one pool node
left it waited forever, and `test_dirty_data_waits_for_a_second_replica` timed out. Without two replicas, the home now
asks for the mark and leaves the write unlogged until it has either.

## Hosts from before a loss

| Option | Result |
|---|---|
| Close the hosts' sessions | Not built. An agent shares a session among volumes, so intact ones would be disconnected. |
| Refuse frames with a map version from before the acceptance (the previous code) | The client retries with the new map, and a pending flush then succeeds for lost writes. Random seeds found that. |
| The client compares versions | Not built. It accepts a successful reply without adopting that reply's map. |
| Each request carries the version at which its handle was opened | Chosen, for 8 more bytes per request. It replaces the rule about frames, also in forwarders. |

A handle from between the loss and its acceptance fails too, because it may be an automatic reconnection.

The first version checked only host requests. An older intent kept applying its parts in intact ranges after its host had
`EIO`, over newer writes. Such parts are now skipped (`AcceptedLoss.*`).

`recover` cannot tell from the map whether a host is still attached: a crashed host's session stays open for 24 hours.
Hosts therefore report their open volumes every 500 ms. Only the refusal depends on that clock, not the errors.

## A first write during a pool failure

With two pool nodes, a write to an unmarked volume that was appended just before the home learned of one's eviction
had `kRecordNeedsPool`. It waited for a second replica even after the mark was set, and the volume's later writes
to that slice waited behind it. Ignoring that flag at the home could lose data, because the mirror commits such a
record as clean. These records now have `kRecordNeedsMark`: the mirror commits them as dirty, and a home that cannot
write the pool commits them once the mark is set.
