# Long steps of shards and hosts

## Problem

A shard near its limit needs several times a pause's length to clear the backlog, so one step of
500 µs puts hundreds of requests above 1 ms. p99 was high whenever the map changed: during the
balancing in the first seconds of a load, and while volumes were created or deleted.

## Method

`perf record -g -e cpu-clock -c 50000 -t THREAD` samples one shard and one host thread every 50 µs.
A step is a run of samples without a system call. The load is `vireo` on 8 controllers of one shard,
with 600 hosts on 8 threads, on a 32-vCPU AMD EPYC VM. Other programs used about 60% of the machine
during the first traces, which lengthened their cache misses. Each figure is from one trace of 2 to 6 s.

## Findings

| Step | Length | Change |
|---|---|---|
| A shard rebuilt its volume table at each catalog change, and freed the map's previous one | 3.5 to 5.6 ms with 3,000 volumes | Versions share chunks of 64 entries (`PersistentMap`). Shards update volumes, sessions and grants from the chunks that differ. |
| A host copied and freed the volume table and its name index | 2.5 to 4.6 ms | The same |
| Freeing any version decremented 4,096 reference counts | 0.2 to 0.65 ms | Base slices are in shared chunks too (`PersistentVector`). |
| Each version visited every home, and every connection twice | 0.1 to 0.15 ms; 0.25 ms for a thread of 75 hosts | Only changed or waiting homes, and connections with deferred frames. |
| The first slice copy after some writes indexed all completion records | 1 ms, and 8 ms after an overload | A query scans the new records. A series of queries indexes them, and a clock indexes idle windows. |
| Each destage deadline visited every home | 0.1 ms | An ordered set of deadlines. |
| The heap grew by a huge page | 10 to 28 ms on a shard, and 400 ms on a host thread with a backlog | See below. |
| A host visited its idle flows at each version, and erased them every 512 ticks | 15 to 60 ms; 50 to 80 ms | An idle flow with the initial credit is erased at once. |

**Huge pages.** This VM seems to get its memory from the hypervisor at the first access, at
milliseconds per huge page. A backlog makes the heap grow, and the fault makes the backlog grow, so
one run at 300,000 ops/s reached a p99 of 1 s. A shard now touches up to 24 MiB of heap at its start.
A controller then takes only small pages, as does `symblock bench` after its prefill. That divides
the steps, and does not lower their sum. One pair of runs could not show its gain, because the idle
flows dominated both. Pool nodes and agents still fault in huge pages.

## Wrong guesses

- Destage passes and the sweep of homes were the first suspects. Neither was among the longest steps.
- Scanning the unindexed completion records was estimated at 40 µs for 600 sessions. With a request
  ID window per volume, a burst leaves many windows per session, and the scan took up to 0.95 ms.
  The clock was added for that.

## What remains

At 100,000 ops/s, with a volume created and deleted in a loop, p99 was 27 ms on the loaded machine
before these changes, 18 ms with the idle flows, and 4.0 ms with all of them and 2% steal time. A
host thread still stopped for 2.6 ms per version, for idle flows that have another credit than the
initial one. One run each at 250,000 and 300,000 ops/s still fell into a backlog of 130 to 610 ms.
That build had no reduced datagram credit under a backlog.

A change of the sessions still visits every completion window. A report of written volumes visits
every volume, and the first tick of a map version visits every home. An age pass lists all dirty
blocks of its slice in one step, which grows with the cache. An eviction changes most chunks of base
slices, so sharing does not shorten it.
