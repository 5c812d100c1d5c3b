# A first use by the manual

## Problem

The guides were written with the code. This check followed them from a fresh clone before reading any
source, and then asked of each warning whether it excused an unsafe default. The package, the units,
`nbd-client`, libvirt and Network UPS Tools ran in a Debian 12 guest under QEMU.

## Findings

| Found | Before | After |
|---|---|---|
| A reboot of all machines | Lost the dirty data | See [planned shutdown](planned-shutdown.md#a-power-off-without-cluster-stop) |
| `cluster rekey` on a running cluster | Overwrote the only copy of the key, so `down` could not destage | Refused |
| A local cluster's NBD ports | Open to every user, with a warning | Root and the cluster's user only, by `sock_diag` |
| The UPS hook | Gave the user `nut` the cluster key, and resumed caching whoever had stopped it | One `sudo` rule, and no resume |
| A misspelled `key` in a client file | The error quoted the key | It is elided |
| A refused drain of two nodes | Drained the first | Drains none |
| `nbdinfo --list`, 3,000 volumes | 13.5 s on a Unix socket; a handshake timeout over TCP | 0.6 s; no timeout, but the client's `MSG_MORE` costs 200 ms per export |
| `recover` after a power loss, 3,000 volumes of 350 GiB | 17 s (with 21,000 small ones) | 0.08 s (without them) |
| `volume delete` of more than 1 TiB | Refused after a 10 s scan | Refused at once |
| An empty workload file | Ran the defaults | Refused |

An empty volume of 350 GiB still takes 1.9 s to delete without `--accept-data-loss`. Nothing counts
blocks per volume, so the check queries every extent.

## Operators' mistakes

A later check made the mistakes that the guides warn about, instead of following them.

| Mistake | Before | After |
|---|---|---|
| All pool nodes start with their disks unmounted | They joined as new disks, and the map declared every slice lost. Mounted again, the intact disks were erased. | Each node's storage ID file keeps it from joining. |
| The same at the first start | 4 TiB of capacity on the root file system, with no alert before it is full | A capacity above the file system's size is refused. |
| A user logs out, and systemd-logind deletes the cache files | `down` skipped the destage, lost the dirty data and exited with 0. | It destages while any controller runs. |
| Something else fills the pool's file system | Destage was retried every 10 ms: about 4 GB/s for 66 MiB of dirty data. Reading 100 MiB did not finish in 20 s. | Every second: 130 MB/s, and 1.2 s for the read. |
| `down --dir` with the directory of `init` | Treated it as a local cluster, whose cache files it deletes | Refused |
| `recover` after a power loss, before etcd is back | "No range is lost", with a warning | Fails |
| `volume delete '[a,b]'` | CLI11 read the name as two names. | Refused |
| `rack-1` and `Rack-1` | Two failure domains | Refused |

The map could refuse the admission that would lose a slice instead. That misses the first of two
disks, whose replicas are dropped before any loss, and makes every real loss wait for an operator. A
file on the machine catches both, and costs one `rm` when a disk is replaced. By default it is beside the
cluster file, which the node must have read in order to start. Beside `data_dir`, it would disappear
with a disk that is mounted one level higher. The unit names another path, because its `/etc` is read-only.

## Defaults that stay

| Default | Why |
|---|---|
| etcd's quota is off | Its alarm would stop takeovers, and compaction bounds the size: the database stayed below 4 MB through 480 changes of 5,000 volumes each. |
| A deleted volume's cached blocks are not cleared | They become clean at the next destage (32 MiB in use fell to 24 KiB) and are evicted like any others. Volume IDs are never reused, and the cache file has mode 0600. The pool's log keeps such bytes too, so clearing the cache alone would erase nothing. |
| `--bootstrap` on a replaced etcd member | etcd refuses to start if the other members know it. |

The AppArmor rule in the libvirt guide was unnecessary and is gone. No Grafana was available, so the
dashboard has still not been viewed.
