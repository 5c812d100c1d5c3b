# CPU time of an idle cluster

## Problem

With 600 idle hosts, 8 controllers and 3 pool nodes used 0.33 cores, against 0.21 in 0.1.0. A wake-up costs 40 to
65 µs in a VM, most of it in the kernel, so their number decides.

| Wake-ups per second, all nodes | 0.1.0 | Before | After | Change |
|---|---|---|---|---|
| Controller shards | 804 | 1,539 | 315 | Below |
| Probes of etcd members | 0 | 128 | 44 | Every 2 s instead of 0.5 s while the member is up; reverted |
| Controllers' NBD threads | 80 | 175 | 104 | The barrier relay is checked at map changes and pings, not every 100 ms |
| Control loops | 2,849 | 2,793-2,942 | 2,949 | None: their ticks and heartbeats detect failures |

Three alternating runs of `load_shapes --duration 3 --warmup 1 --cases idle` then gave 0.21, 0.21 and 0.20 cores, against
0.19, 0.19 and 0.18 with 0.1.0. The control loops use three quarters of that. The probes of etcd and the NBD relay's pings,
which 0.1.0 lacks, remain.

## Shards

- **A slower tick.** After 0.5 s without work, a shard ticks every 50 ms instead of 10. Together with a shorter period of
  fast probes, that changed nothing: 1,546 wake-ups. The age passes of clean slices sent 17 progress messages per second
  and shard, so no shard was ever idle. A clean slice now sends none. Its mirror needs the destage deadline only after
  a write, and the progress after that write carries it.
- **Fewer probes.** A probe of a mirror causes about four wake-ups, with the acknowledgement of its segment. The interval
  was 15 ms for 1 s after a request, and then 150 ms. It is now a quarter of the idle time, up to 1 s.

The price: a controller that pauses after 2 s without any request is evicted by the failure timeout of 500 ms, as in
0.1.0, instead of about 200 ms. An idle cache is scrubbed at a fifth of the rate.

The slower etcd probes were reverted after these runs. `status` showed a dead member as up for 2 s, and `up` and
`etcd check-stop` rely on that state: a test's `up` returned before the members had restarted.
