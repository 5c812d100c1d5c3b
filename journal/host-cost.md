# The hosts' cost per operation

## Problem

With 600 hosts, `bench` and the library used 15.4 µs of CPU per operation against the ceiling's 12,
and with 8 deep-queue hosts 9 against 6. Were they the bottleneck?

Runs of `vireo` at saturation: 8 controllers of one shard, 8 threads, 2 to 4 s, beside compilers on a
32-vCPU VM. Two runs of the same build differ by up to 20%, so small gains cannot be shown here.

## Profile

| Share of the hosts' CPU time | 600 hosts | 8 hosts |
|---|---|---|
| Kernel, nearly all TCP | 72% | 49% |
| `bench`: payloads, verification, choosing requests | about 10% | about 24% |
| The library: copies and routing state | about 16% | about 24% |
| Checksums | 2% | 3% |

The ceiling generates and verifies nothing, computes no checksum, and sends one block that is always
in the first-level cache. That explains the difference. The time outside the kernel is cache misses:
4,096 requests in flight stream 16 MiB through each core, so a reply finds its operation, its request
and its verifier word evicted.

With deep queues the hosts are not the limit: they used 5 to 7 µs per operation, the shards 8 to 10,
and both have 8 threads. With 600 hosts the two sides are about equal.

## Options

Host CPU per operation, in µs, from alternating runs:

| Change | Hosts | Without | With | Kept |
|---|---|---|---|---|
| Prefetch the next buffer, the verifier's word and the replied request | 8, depth 4,096 | 5.2, 4.7 | 4.7, 4.5 | No |
| The first two of those | 8, depth 256 | 5.4, 5.9, 5.7, 6.3 | 6.1, 7.1, 6.6, 5.6 | No |
| At most 64 requests between polls, so that the output is still cached when it is sent | 8, depth 4,096 | 5.2, 4.7 | 5.3, 5.2 | No |
| jemalloc | 600 | 13.5, 13.8 | 14.7, 14.0 | No |
| jemalloc with huge pages | 600 | 13.5, 13.8 | 15.0, 14.9 | No |
| glibc's heap in huge pages | 600 | 14.6, 14.6, 13.5, 13.9, 13.3 | 12.6, 12.7, 13.3, 12.9, 12.1 | Yes |

- Prefetching moved the time instead of removing it: the profile then showed the prefetch
  instructions. The likely cause is that these are TLB misses too, which nested paging makes slow.
- Shorter bursts mean more sends, and the shards' cost rose from 7.9 to 8.7 µs.
- Huge pages lowered the hosts' cost in all five pairs, by 9% on average, and the shards' by 7%.
  glibc takes that option only from the environment, so `run` and `bench` execute themselves again
  with it. jemalloc can take it from the program,
  but lost a quarter of the throughput with it, for a reason that was not found.
- The clients' timers fire together, but an idle client's tick touches one object. They are not in
  the profile.
