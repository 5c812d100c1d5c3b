# One instant for a group of volumes

## Problem

The pool can keep the versions below a threshold ([histories](snapshot-history.md)), and write versions contain the map version. But homes adopt a
map version at different times. A host can write its log through a home that has the cut, and then its data through one that has not. The
snapshot then has the data without the log. `SnapshotCut.HomeThatLacksTheCutLogsNoLaterWrite` shows that once its rule is disabled.

## Options

| Option | Verdict |
|---|---|
| Each host adopts the map of each reply before its next write | It orders one host's writes only. Two hosts can depend on each other outside the cluster. |
| Hold all writes between two map versions | Writes would pause for an etcd commit, and through an outage of etcd. |
| An arbiter shard, whose adoption of the cut is the instant (chosen) | A write waits for one or two pings while a cut of its volume is in progress. |

Only the third was built. [The protocol](../docs/protocol.md#snapshot-cuts) has its rules, and each has a script that fails without it.

## Decisions

**The gate compares arrival numbers.** A shard numbers its requests already, so one answered ping releases every request that arrived before it, in
all homes, and a request needs no new field. After the cut, the gate uses the map version with which its ping was *sent*. That costs a second round
trip once, and needs no access to the reply's frame. A minimum interval between pings was planned and left out: one ping per shard bounds the arbiter's queue.

**The gate precedes the hold.** A covering write can have arrived before the write that it covers, so its ping says nothing about that one. This way
each held write has passed the gate itself.

**A volume is in a cut at most once.** Its ID and the `cut_version` then name one snapshot in requests, caches, attachments and reports. Two
requests for one volume take two cuts.

**A flush for a snapshot goes through the map.** The plan was a host's flush, followed by a request that records it. Then a host could declare a snapshot
durable that is not, a `battery-backed` volume's flush would need an exception, and the command would need a session. With `flush_version`, the
shards flush and report, as for dirty marks. It costs two map versions, and a volume that cannot be flushed delays the other flushes' reports.

**The request's own version prepares the cut,** if none is in progress. A creation then takes three map versions, and a fourth makes it durable. A
rate limit on cuts was planned and left out, since each follows a command that costs a version anyway. Schedules will need one.

**A creation expires.** Otherwise a command that has timed out would take its snapshot hours later, when the last slice returns.

**A snapshot's NBD client leaves a mark too.** Backups reuse names such as `nightly`, and a client that reconnects would continue its copy with the next snapshot.

**A full pool refuses a creation.** The controller asks the pool nodes first, and stores a refusal as the request's receipt. Without the receipt, an earlier
attempt through another controller could still succeed. A silent node counts as not full, because the homes refuse the writes in any case.

## What failed

- One more flag in each grant broke the bound on the map's size, for clusters without snapshots. Newer fields are now omitted while they have their defaults.
- A client repeats a denied request if its own map has the grant. It did not know of `--snapshots`, so a read was repeated forever once the option was taken
  away. The system test found that.
- Deleting 3,000 volumes with snapshots derived all cuts again for each volume, and the command timed out after 10 s. As one edit it takes 0.17 s.
- The first script for a resumed intent passed without odd versions: it held both parts until after the cut, so both were left out. One part must precede the cut.

## Measurements

One run of a build with `-O1` and test hooks. All nodes of a cluster with 3 controllers, 4,096 slices and 3,000 volumes shared two cores of a
machine with a load average of 45, so these are upper bounds. One NBD client wrote 4 KiB about every 1.5 ms.

| | The command | The client's writes: median, p99, maximum |
|---|---|---|
| No command | | 0.46, 1.1 and 6.9 ms |
| A command that only commits a map version | 51 ms | |
| 245 snapshots of its volume in a row | Median 125 ms, maximum 682 ms | 0.48, 6.6 and 24 ms |
| 5 snapshots of all 3,000 volumes | 180 to 249 ms | 0.38, 21 and 25 ms |
| The same once with `--durable` | 710 ms | |
| Each controller in turn is paused 30 ms after the command's start | 350 to 741 ms | Maximum 231 to 554 ms |

The run does not separate the gate's share of the tail from that of applying map versions on those two cores. Without a cut in progress, a write
tests one flag of its shard at the gate, and again for its version. That cost was not measured.

## Missing

- NVMe exports no snapshot.
- Every slice needs a home for any cut, also one in which the volumes have no block.
- A library's handle is only reported, so a deletion that has just passed its check can still cut off a new one.
