# Map versions that only etcd had

## Problem

The manual listed it as an exception to the promises. A test then created a volume, killed all nodes, erased etcd and
reseeded it: the volume was gone. Nodes used a version at once, and stored a snapshot up to 250 ms later.

## Options

| Option | Result |
|---|---|
| Every node stores a version before it adopts it | One stalled disk would stop that node's shards, and every takeover would wait for the busiest pool disk. Not built. |
| Store the delta while etcd commits it | No added latency, but a reseed could not tell it from a delta that lost its race. Not built. |
| The node that gets a version from etcd stores it first | Chosen. Every other process gets versions from a node, and a reseed asks all nodes. |

`WriteAheadDatabase` delays the results of appends and reads, so the control loop sees only a slower database. It writes
the deltas since the last snapshot to `map-log`, because a snapshot can have megabytes. The next snapshot deletes that file.

A node whose disk is slow, stalled or full asks four others to read etcd, and gets the version from them.

## What failed

The first version asked on the control loop's channels. A node that is not admitted has none, so each of its reads waited
for the timeout, after which its admission would lose to any other change. It now connects as a client.

## Cost

Each map change waits for one file replacement, which is two syncs. If no reachable node can store the map, each waits 1.5 s and is
then used without a stored copy, with a warning. Waiting longer would stop takeovers although etcd works.

The median of 30 `volume create` commands, in two runs each of a development build on loopback, at a load average of 55 on 32 cores:

| | Before | After |
|---|---|---|
| Working disks | 25 and 30 ms | 29 and 27 ms |
| No controller can write `map-log` | 23 and 30 ms | 49 and 52 ms |

## Tests

In `test_etcd_outages.py`, `test_the_last_change_survives_the_loss_of_etcd_and_a_kill_of_all_nodes` failed before, with working
disks and with controllers that cannot write. `test_a_node_that_cannot_store_the_map_joins_and_changes_it_through_its_peers`
covers the admission.

## No timeout

The 1.5 s above left the original loss, in a review of the known issues: a confirmed change that no node could store vanished with etcd.
The node now waits for as long as that takes, and repeats its own write every 1.5 s. Every node reads etcd once a second, so one
working disk anywhere ends the wait.

Cost: while no controller or pool node can write its `data_dir`, there are no map changes, and so no takeovers. The tests of full and stalled
file systems still pass.

Test: `test_no_change_is_confirmed_until_a_node_can_store_it`.

## Full file systems

**Found by** an independent test of a deployment, as a regression of the change above. Hosts' writes filled the file systems of all
machines together. `volume delete`, which is the remedy, then timed out, and new NBD connections hung.

**Cause.** Replacing `map-log` needs new blocks, and nothing reserved them.

**Fix.** After each snapshot, a node makes sure that two reserve files are allocated. On `ENOSPC` it overwrites the one that has no second
link, syncs it, and renames a hard link to it over `map-log`. The replacement stays atomic, and the link count is the only state. The log
is padded with zeros, because truncation would free the blocks. It starts with a snapshot, so its size does not grow with the
number of changes. The error of a request that times out now says what a map change waits for.

A reserve file that is deleted on `ENOSPC` was rejected: the pool retries its own writes, and would take the freed blocks.

**Cost.** At least 2 MiB per node. On a full file system, each change writes a whole reserve file. Changes still wait if every
file system was full before the first snapshot of this release, or cannot overwrite in place. `status` does not show that wait.

**Test.** `test_changes_are_stored_while_every_file_system_is_full` timed out in the deletion before. It also erases etcd afterwards, and
finds the changes in the reserve files.
