# Nodes in containers, and under a service manager

Running the package as an administrator would showed faults with three common causes.

## A node as PID 1

etcd ignored its watchdog's SIGSTOP, because the kernel drops signals without a handler to a namespace's first process.
Reading every `fork` and `clone` showed two more effects: when that process exits, the kernel kills the crash guard before it
marks the cache as final, and the log relay before it copies the last lines.

| Option | Verdict |
|---|---|
| Require `docker run --init` | No: the default stays unsafe, and such an init also exits before the guard. |
| A case in each helper process | No: three cases, and none can outlive PID 1. |
| `symblock run` forks, and PID 1 only forwards signals and waits for all descendants | Chosen |

## Limits of the machine instead of the process

The memory check read `/proc/meminfo`, so a cache above `memory.max` was killed during its allocation. It now also reads each
ancestor cgroup, and counts the page cache as free. Thread counts follow `cpu.max`. A start replaces a cache file that was left without a header.
The first version truncated any file that started with zeros, and an independent test lost an ext4 image to a mistyped `cache_path`. The file must now be in
shared memory, and have the cache's size or only zeros. The tests mount prepared files over `/sys/fs/cgroup`; a real limit was not tested.

## Identity from the wall clock

`etcd prepare-exit` recognized a member's process by `process_start_time_seconds`, which etcd derives from the boot time at each
request. A clock step made an announced member look restarted, so two of three could exit. No other metric names a process, and the
member ID survives a restart from stored data. etcd does serve its command line, so each start passes a random value in an option that
etcd otherwise ignores.

## SIGHUP

systemd counts death by SIGHUP as a clean exit. Treating it like SIGTERM would have left the node stopped too, so nodes ignore it.
