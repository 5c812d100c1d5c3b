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

## Defaults that stay

| Default | Why |
|---|---|
| etcd's quota is off | Its alarm would stop takeovers, and compaction bounds the size: the database stayed below 4 MB through 480 changes of 5,000 volumes each. |
| A deleted volume's cached blocks are not cleared | They become clean at the next destage (32 MiB in use fell to 24 KiB) and are evicted like any others. Volume IDs are never reused, and the cache file has mode 0600. The pool's log keeps such bytes too, so clearing the cache alone would erase nothing. |
| `--bootstrap` on a replaced etcd member | etcd refuses to start if the other members know it. |

The AppArmor rule in the libvirt guide was unnecessary and is gone. No Grafana was available, so the
dashboard has still not been viewed.
