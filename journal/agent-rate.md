# fio through the agent, and unloaded latency

## What limits fio

The target is twice 0.1.0's rate at a p99 of 1 ms, about 560,000 ops/s. The load of `performance.fio_rate` ran for 2 s per
cell on an idle 32-vCPU EPYC VM without AVX-512. A cell has k ops/s, and the percentage of requests above 1 ms. The commit "Add
experiment switches for the agent and for polling" has the designs that were not kept.

| | Depth 12 | 20 | 32 | 64 |
|---|---|---|---|---|
| An agent that answers at once, without the cluster | | 572; 0.01 | | 578; 11 |
| 0.1.0, whose agent has 4 threads | 226; 0.15 | 282; 0.72 | | 497; 50 |
| 4 threads | 226; 0.14 | 271; 1.8 | | 472; 59 |
| Requests only on TCP | 224; 0.18 | 281; 1.2 | | |
| Requests as datagrams at any depth | 232; 0.15 | 288; 0.53 | | |
| Mirror links on TCP | 203; 0.17 | 281; 0.70 | | |
| **8 threads** | 296; 0.05 | 360; 0.88 | 380; 6.3 | |
| 8 threads, datagrams at any depth | | 364; 0.70 | 427; 6.0 | |
| That, and at least 60 µs between an agent thread's batches | | 340; 0.17 | 415; 3.2 | |

- **fio itself stops at the target.** Its eight jobs use eight full cores at 572,000 ops/s.
- **Four agent threads were the first limit.** Their profile at depth 20 has no polling among its 31 largest items,
  while the shards poll for about a fifth of their time. Its largest item, at 12%, is the spinlock release after
  a wake-up. Copies have 11%, checksums 3%, and most of the rest is TCP and UDP. A local cluster's agent now has up to 8
  threads. With equal threads there is no gain over 0.1.0.
- **Then latency is.** A write waits for a batch in fio, twice in the agent and three times in the shards. The mean may
  reach about 500 µs, so the target needs 280 requests in flight, and 256 already take 600 µs or more.

Longer batches in the agent trade 3 to 7% of the rate for a shorter tail, which leaves the rate at 1 ms about equal.

Three alternating runs of `fio_rate --duration 2 --trials 4 --max-depth 100` then gave 312, 331 and 255 k ops/s, against
232, 271 and 264 with 0.1.0: 1.2 times. The target is missed.

## Unloaded latency

One host with one request in flight. Four clusters took turns for 1 s each, six times, on a busy Zen 4 VM. Runs with a
median above 100 µs, one or two per cluster, all had at least 9% steal time and are omitted.

| p50, µs | Writes | Reads |
|---|---|---|
| 0.1.0 | 56, 57, 61, 61 | 50, 52, 55, 54 |
| Datagrams | 73, 69, 63, 70, 68 | 62, 58, 54, 59, 58 |
| Polling with `pause` between the calls of `sched_yield` | 79, 66, 71, 71 | 68, 54, 60, 60 |
| Requests and mirror links on TCP | 61, 64, 62, 66, 81 | 55, 57, 55, 59, 74 |

Polling is 90% of a shard's profile, so the guess was that it slows the other thread of its core. `pause` changed
nothing. The rest of the profile is flat: no function has 1%, and UDP adds a route lookup, a socket selection and a MAC
to each of four hops. TCP recovers about half of a write's difference, but a lone request that loses a packet then waits
for 200 ms instead of 4. Neither design was kept.
