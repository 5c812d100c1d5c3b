# Closing a killed controller's sockets at once

## Problem

Peers detect a crash by a closed control connection and a refused reconnect, and the whole stall
has a budget of 100 ms. Linux unmaps a killed process's memory before it closes its descriptors,
and a socket with a pending io_uring request stays open until the ring is torn down, which follows
the unmapping too. Until then the listener even accepts connections.

## Measurements

A test program mapped a fully populated tmpfs cache, and accepted one control connection and 600
host connections on two io_uring reactors. The times run from SIGKILL until the peer's reconnect to
the control port is refused, and until the last host connection is closed: median and maximum of 6
runs, on a 32-vCPU VM with Linux 7.3, while compilers ran on other cores.

| Cache | Mechanism | Control port, ms | Last host connection, ms |
|---|---|---|---|
| 4 GiB | None | 275, 606 | 275, 606 |
| 16 GiB | None | 915, 2,254 | 915, 2,254 |
| 4 GiB | Huge pages alone | 19, 19 | 19, 20 |
| 4 GiB | Guard alone | 2.3, 2.5 | 8.7, 11 |
| 4 GiB | Guard and huge pages | 2.4, 2.6 | 11, 12 |
| 16 GiB, 4,800 host connections | Guard and huge pages | 13, 13 | 87, 91 |

With the guard the time depends on the number of descriptors and not on the cache. That is why it
shuts down the listeners and the control connections first: hosts learn of the takeover from the
other controllers, so their own connections can close later.

A real controller with a 4 GiB cache and about 650 descriptors, serving 600 hosts, refused the
reconnect 2.2 to 2.8 ms after SIGKILL (6 kills). An immediate `symblock start` had it listening
again 290 to 400 ms after the signal.

## Options

- **Huge pages alone** make the unmapping cheap, but the ring's teardown remains, and the kernel
  provides them only while memory is not fragmented.
- **A guard process** (`src/node/crash_guard.cpp`), chosen. It is cloned with `CLONE_VM` and
  `CLONE_FILES`. The killed process then drops only a reference to its memory and exits at once. The
  guard sees that through a pidfd, and calls `shutdown` on each socket, which acts on the socket
  whoever else holds it.
- Not built: **a control thread with its own descriptor table**. The thread that happens to exit
  last does the unmapping, and it could be that one. **The control loop as a separate process**
  would need the map and the metrics in shared memory, and would keep sending heartbeats after
  SIGSTOP of the shards. **A shorter heartbeat timeout** turns scheduling delays into takeovers.

## Details that matter

- A mapping holds the `flock` of the descriptor that it was made from. The lock therefore has a
  descriptor of its own, which the guard closes before it unmaps. A restart retries the lock for up
  to 2 s; once it has it, the ports are free too.
- The pidfd becomes readable only when every thread is gone, so the old process cannot write to the
  cache after the lock is released. A pool node's direct writes can outlive it, so its locks are on
  the descriptors that do the I/O.
- If the guard is killed with the node (the OOM killer, or SIGKILL to a whole cgroup), detection
  takes the times of the rows without it, or the failure timeout. No promise depends on the guard.

## Huge pages on tmpfs

`MADV_COLLAPSE` works although `shmem_enabled` is `never`. It fails on a range with no page, and
copies the pages that it finds, so each 2 MiB is populated with one small page and then collapsed.
With 16 threads:

| | Small pages | Huge pages |
|---|---|---|
| Create 4 GiB (two runs) | 1,110 and 1,165 ms | 1,335 and 539 ms |
| Create 16 GiB (one run) | 6,179 ms | 1,882 ms |
| Reopen 4 GiB | 216 to 410 ms | 17 to 24 ms |
| Reopen 16 GiB | 458 to 483 ms | 29 to 36 ms |
| Copy a block to a random slot of 16 GiB | 916 to 968 ns | 605 to 770 ns |

At 4 GiB the copy took 686 to 929 ns against 544 to 758 ns, which overlap.
