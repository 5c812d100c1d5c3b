# A controller that was cut off kept its hosts, and answered from its old map

Found by independent model-run tests of connectors and of partitions. An evicted controller kept its NVMe paths optimized, so Linux stalled for 30 s at a time,
and kept its NBD connections without a reply. When Linux reconnected, it reported a volume's size from before a resize. The device shrank, and Linux disabled the healthy paths.
`volume attach` pinned the volume that had the name in such a controller's map.

## Cause

A node learns of its eviction only from the map, and stays up in its own. Reads have witnesses, but Identify and a command's fallback after 3 s had none.

## Fix

`IsolationMonitor` confirms the map with etcd, or with a majority of the controllers. A scan of namespaces waits for a confirmation that starts after it. After 6 failure
timeouts without one, the front ends disconnect their hosts. Commands that change something no longer accept an unconfirmed map.

| Alternative | Why not |
|---|---|
| Only etcd confirms | I/O and reconnections must continue without it. |
| Any peer confirms | The machine's own pool node still answers, and so does a second controller on the same side. |
| Every peer must answer | One crash during an outage of etcd would disconnect all hosts. |
| Only the timeout | A rescan within it would still shrink the device. |
| Confirm every Identify | A scan sends several per namespace, one at a time. Its first one suffices. |

The other permanent errors of an old view are sound. A host sends a namespace's commands only to paths that have listed it, and a range beyond the size waits for a fetch.

## What remains

An isolated controller still answers queries, also for a key that was deleted meanwhile. It cannot tell that from the failure of most machines, when an operator needs `status` most.
A majority of the controllers that is cut off from etcd, and evicted by a minority that has it, keeps its hosts: it sees the same as with etcd and that minority down.

## Cost

Nothing per request. A scan takes up to about 0.1 s longer. If etcd, half of the controllers and [half of the pool's failure domains](pause-without-etcd.md) fail together, the others close their NBD connections and NVMe paths, where requests used to wait.
NVMe hosts keep their sessions, and return without etcd.

## Tests

`IsolationTest.*`, `NvmeStaleMap.*`, `NbdIsolationTest.*`, and `test_attach_resolves_its_name_in_a_confirmed_map`.
