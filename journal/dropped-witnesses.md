# A node that was given up kept serving the hosts on its side

Found by independent model-run tests of the controllers and of partitions. A home, its witness and a host were cut off together. The operator removed
one of the nodes with `--accept-data-loss`, or started a replacement machine. Other hosts then overwrote a block, and the cut-off host read the old
contents. `host fence` also returned, and the host's next write took effect.

## Cause

The planner took the length of `Slice::retained` as the proof that no pair could serve, and a removal shortened that list. In the pool, a removal
erased the only replica that a former home asked, so the new home's `kPoolRecover` reached none of its witnesses.

## Fix

`src/map/witnesses.cpp` has one rule for both: the map never drops the last process of a group that can serve, unless that process has exited.
Dropping an earlier one sets `has_dropped_witness`, which counts in its place.

An exit has two proofs. A node that starts with the same machine ID (or [`data_dir`](container-machine-id.md)) holds the lock that its predecessor held, so reboots and new disks need no operator.
For a machine that is gone, the operator states it with `--powered-off`.

| Alternative | Why not |
|---|---|
| A lease, after which a cut-off side stops | A home with its only pool replica cannot tell a partition from the loss of etcd, through which I/O must continue. Safety would also depend on clocks. |
| A refused connection as the proof | A firewall's `REJECT` and a replacement at the same address refuse too. |
| The same endpoint as the proof | A replacement behind a partition has it too. |
| The stored map in `data_dir` as the proof | A replacement stores that map before its admission, and would pass at its second start. A new disk lacks it. |

## What no node can decide

A machine is destroyed, or it runs behind a partition with a host. The other side receives nothing in both histories. The first needs the slices
to continue, and the second needs them to wait. Only the operator knows which it is.

## Cost

Nothing per request. Three appended map fields in cluster version 5, and one small file per node. Giving up both holders of a slice, or a pool node that has served
alone, takes one more option. In version 4 the map stores neither field: `remove` then asks for the option at the first holder, and a replacement is admitted as before.

## Tests

`Witness.*` in the simulator, with each rule disabled as its control, and `WitnessTest.*` for replacements and reboots.
