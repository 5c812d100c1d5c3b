# Detecting a slow controller

## Problem

Every volume has slices on every controller, so one that runs for 10 ms in every 400 slows all hosts,
and never stays silent for the failure timeout. A wrong verdict under saturation would remove
capacity just when it is short, and could cascade.

## Options

| Signal | Verdict |
|---|---|
| Busy time or queue length | High on a healthy controller with a hot spot, which is the balancer's job. Not built. |
| Request latency, compared by the planner | Includes the wait for the mirror and the pool, so a slow node makes all its partners look slow. It says nothing once the node is drained, and the planner may be the slow one. Not built. |
| Heartbeat round trip, plus the time for which a shard has made no progress | Chosen. It needs no new message, does not depend on load, and still works on a drained node. |

A saturated shard still runs its timers between batches, so its lag stays near 0. On an overloaded
machine all nodes lag, so the limit is relative as well as absolute: 20 ms, and 10 times the 75th
percentile of the observer's other peers, in each of 10 consecutive seconds. An observer that is slow
itself sees every peer lag, and accuses none. One observer suffices, because draining one end also
cures a single slow link.

The share of such drains and the backoff count are in the map, so they hold whoever proposes.

With `log-hot-spot` at saturation for 35 s, no controller of 8 was drained, neither on 32 shared cores
(432,000 requests/s) nor with the whole cluster and the load on 2 cores (32,000 requests/s, median
latency 133 ms). One that is paused for 400 ms at a time is drained after about 10 s.

## Not detected

A controller whose loops run promptly but whose requests are slow, for example behind a link with
little bandwidth and no queueing, or with every shard at half speed. The latency and saturation
alerts cover those.
