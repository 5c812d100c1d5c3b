# Network faults with datagrams

## Injecting them

The fault campaign's partitions matched only TCP, so datagrams would have crossed them. The rules now match
a shard's port in either protocol. The test kernel has no netem, so nftables copies selected datagrams to
a TUN device, and a thread sends them again after a random delay. Dropping the original gives delay and
reordering, and keeping it gives late duplicates. A campaign of 12 faults and a promise check of 12 rounds with
these kinds found no violation. No datagram fault in the campaign stalled a request for more than 135 ms.

## Separate machines

Three storage machines with one shard each and four host machines, all with 4 vCPUs, a round trip of 2 to 3 ms,
and `rmem_max` and `wmem_max` of 212,992. Traffic passes through tunnels that use the machines' cores, and single
machines had up to 17% steal time. 600 hosts ran `vireo` with default settings, for 7 to 26 s, once per row.
Every history passed the checker. In these rows there was no I/O error or eviction, and the health was `ok`.
The p99 is the highest of the four machines'. Rows with * ran commit dca4290, and the others an `-O1` build of 3eb648d.

| MTU | Condition | Offered, k ops/s | Served | p99 | Requests that arrived as datagrams |
|---|---|---|---|---|---|
| 1,500 | None* | 10 | 10.0 | 11 ms | 100% |
| 1,500 | Saturation* | | 52 | 195 ms | 98% |
| 1,500 | 1% loss | 10 | 10.0 | 99 ms | 97% |
| 1,500 | 5% reordering | 10 | 10.0 | 52 ms | 100% |
| 1,500 | 5% duplication* | 10 | 10.0 | 11 ms | 100% |
| 1,500 | UDP blocked* | 10 | 10.0 | 22 ms | 0% |
| 1,500 | UDP blocked, saturation* | | 43 | 161 ms | 0% |
| 1,500 | All hosts write to one shard, 4,800 in flight, balancer paused* | | 12.9 | 646 ms | 20% |
| 1,500 | Overload for 3 s* | 250 | 37 | 19 s | 19% |
| 9,000 | None | 10 | 10.1 | 17 ms | 100% |
| 9,000 | Saturation | | 85 | 124 ms | 97% |
| 9,000 | That loss, reordering and duplication together | 10 | 10.0 | 35 ms | 99% |
| 9,000 | UDP blocked | 10 | 10.0 | 15 ms | 0% |
| 9,000 | All hosts write to one shard, as above | | 30 | 822 ms | 7% |
| 9,000 | Overload for 2 s | 500 | About 77 | 12 s | 6% |

Latency under overload includes the hosts' own backlog. At 9,000, p99 was 11 ms in the first second after it had
drained; the run at 1,500 ended before that. With UDP blocked, `status` said so for every controller.

What failed:

- **Loss and reordering at first collapsed the cluster**, to 6,800 and 3,500 ops/s. The datagrams were not the
  cause: `ss` showed Reno on the mirror links, with windows of 7 to 18 segments and 3 MB unsent.
  `datagram-transport.md` has the fix.
- **Two running pool nodes were evicted** after a restart of all nodes. One was taken for exited 106 ms after its
  admission, which commit 0f8e60a addresses. The other was taken for silent under 1% loss during that recovery,
  and the cause is not established.

## What flushes cost the main job

Commit 2feaf26 has flushes, dirty marks and the cache's checks, and still uses only TCP. It ran alternately with
0.1.0: the highest `vireo` rate with p99 within 1 ms, in 8 s before a crash and 8 s after it, by four bisections.

| | 0.1.0 | 2feaf26 |
|---|---|---|
| k ops/s | 154, 154, 161 | 161, 190, 148 |
| Controller CPU per operation at 161,000 ops/s, µs | 39.8, 38.0, 35.6 | 37.7, 36.2, 38.6 |
| Longest stall at that rate, ms | 55, 55, 42 | 47, 47, 52 |

The third pair had up to 1.4% steal time, and the others at most 0.1%. The difference is within the variation.

## Mirror links on datagrams

Four storage machines with one shard each and four host machines, all with 4 vCPUs, an MTU of 1,500, a round trip of
about 2 ms through tunnels, and socket buffer limits of 212,992. Host machines had up to 38% steal time. 600 hosts ran
`vireo` with 600 volumes, `data_size=64M` and default cluster settings, once per row. Every history passed the checker,
without an I/O error, wrong answer or eviction. Percentiles are the highest of the four machines'.

| Condition | Served, k ops/s | p50 | p99 | Drains | Retransmitted segments | Mirrored, at 4 KiB per record | TCP between controllers |
|---|---|---|---|---|---|---|---|
| 10,000 ops/s for 8 s | 10.0 | 6.8 ms | 21 ms | 0 | 40 | 264 MB | 70 MB |
| Saturation for 4 s | 42.5 | 35 ms | 262 ms | 1 | 2,036 | 666 MB | 452 MB |

Segments therefore carried about three quarters or more of the mirrored bytes in the first row. The TCP figure covers
all traffic between the shards, including the drain's in the second row.

The drained controller's acknowledgements took 60 ms, against 7.9 ms for its peers. **Four more drains of two
controllers followed in 23 idle minutes**, at 13.5 to 14.8 ms against 2.0 to 2.4 ms. Those two machines had the most steal
time since boot, 14% and 3% against 1%, but the cause is not established.

Commit 60cec6c then ran on four storage machines and six host machines of 2 vCPUs, with the same socket buffer limits, 600 hosts and 3,000 volumes.
Steal time reached 35%, except where stated. Each cell is one run: k ops/s served, and the highest p99 of a host machine.

| Condition | MTU 1,500 | MTU 9,000 |
|---|---|---|
| 10,000 ops/s | 10.0, 27 ms | 10.1, 29 ms |
| 1% loss, 5% reordering and 5% duplication | 9.9, 176 ms | 10.0, 83 ms |
| UDP blocked during the load | 10.0, 117 ms | 10.0, 116 ms |
| All hosts write to one shard, 4,800 in flight | 13.8, 1.3 s | 34.8, 0.5 s |
| 400,000 ops/s for 2 s: 9 and 4 times the capacity | 32 to 47 until the run ended; one drain | 86 to 108, normal after 8 s |
| 1% loss | **Failed** | |
| 1% loss, commit 7592841, other machines | 10.0, 46 ms | |

Except in the failed run, every history passed and no node was evicted. In that run two machines had 40 to 65% steal time. One controller's acknowledgements
took 1.5 s, the cluster's rate fell, and it was drained and then evicted for not answering. Its datagram count had fallen, so its mirror links had probably
returned to TCP after pauses of 40 ms, where loss limits them. That is not verified, and not fixed. The run was stopped before its last requests had finished, so it has no complete history.
