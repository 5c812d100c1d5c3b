# What made the slowest 1% of the main job

## Problem

A closed loop served 600,000 to 740,000 ops/s with a median of 0.3 ms, but with a p99 of 2 to 3 ms. So the tail, and not the capacity, limited the headline rate.

## Method

Temporary code logged every iteration of an event loop that took more than 0.3 ms, with its longest phase, and its preemptions, sleeps and page faults.
The cluster had 8 controllers of 2 shards and 12 host threads on a 32-vCPU VM. Each figure is one run of 6 to 10 s.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| Pool, etcd and control threads preempted host threads, which then stopped polling | 30 preemptions per second and thread, of 1.4 ms, at 3.5% steal time. In 3 s, most of the hosts' 16 CPUs had run 6 to 9 different host threads. | The drivers' `--separate-cpus`. Real hosts share no CPU with a node, so this corrects the method, and applies to every build. |
| Shards and hosts slept on the map store's lock, which its holder kept while it woke other threads | 179 iterations of 1.3 ms in shards, for 30 map versions | The map is an atomic pointer, and a loop that polls gets no signal for a posted task. Those iterations then left the list of the six largest causes. |
| Each tick visited the connections that had sent a reply | 0.23 µs per operation, and 100 to 200 ticks above 0.3 ms in 8 s | A reply that is a datagram is not charged as output. Its own gain was not measured. |

| | Shared CPUs | Hosts on 12 others | Each host thread pinned too |
|---|---|---|---|
| 240 requests in flight: k ops/s; p99, ms | 619; 1.16 | 685; 0.96 | 669; 1.01 |
| 480,000 ops/s: above 1 ms in the median second, % | 10.8 | 3.3 | 0.9 |

With separate CPUs, `vireo-bursty` had less than 0.1% above 1 ms at 160,000 ops/s. [It had passed no rate](commit-path.md#plain-requests-beside-flushes), for which its bursts were blamed.

## The roofline

µs per operation on another VM, at 613,000 ops/s with 7% steal time. Receiving and user space include about 4 µs of polling.

| | User space | Sending, with the loopback's delivery | Receiving | TCP | Other |
|---|---|---|---|---|---|
| Shard | 8.4 | 9.8 | 5.4 | 1.4 | 2.0 |
| Host | 5.5 | 6.4 | 3.8 | 0.7 | 0.9 |

A shard sends one reply and 0.5 to 0.8 mirror packets per operation, at 6 µs each. The mirror packets and the polling shrink as a queue builds. An estimated 16 µs do not:
6 for the reply, 1.7 for the request, 2 for the mirrored bytes, and 6.5 in user space, where no function has more than 0.45. So the 14 shards that survive a crash
can serve at most about 875,000 ops/s. A closed loop on seven controllers reached 677,000 with a p99 of 0.98 ms.

## Wrong guesses

- **Map versions in the steady state.** The first traces showed 6 per second, but they had covered the warm-up. Once the log is split there are none.
- **Flushes delay 2% of the plain requests.** That count included the flushes themselves.
- **Long steps.** In the steady state at 520,000 ops/s, all iterations above 0.3 ms together exceed that time by 0.1% of the shards' time.
- **glibc's wrapper of `recvmmsg`** had 0.18 µs per operation in the profile, for thread cancellation. It is bypassed, but most of those calls are polling.
