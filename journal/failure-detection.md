# Deciding which node has failed

## Problem

A crash must be detected in a few milliseconds and a pause in 500. Any node may evict any other, so
a node that is itself paused or cut off could evict the whole cluster. That loses no data, but
stalls hosts and copies everything again. The options below were compared by reasoning, and each
rule that was kept is a test in `tests/unit/control/failure_detection_test.cpp`.

## Decisions

- **A refused reconnect needs a second observer too.** Evicting on the refusal alone saves one round
  trip, but a firewall that rejects one node's connections would make it evict all its peers. The
  observers see the same crash at the same time and are asked at once. In the simulator the eviction
  commits within 20 ms of the kill.
- **Running time instead of a pause heuristic.** A tick adds at most three tick intervals to the
  detector's clock. That handles a pause of the node, a pause of the machine and CPU starvation
  alike, with no grace period to tune. The price is slower detection by a starved observer.
- **A broken link evicts one end.** Moving only the slices that the pair shares would keep both
  nodes in service, but the map would need a set of forbidden pairs, the pool's placement would have
  to respect it, and forwarding and writes that span slices can use any link. Eviction reuses the
  takeover path. The evicted node probes the link and returns when it works, or after 30 s more, so a
  link that stays broken for a minute causes at most two evictions.
- **That 30 s limit is needed.** Without it, an evicted controller would wait forever for a peer that
  is dead, and that nobody can evict because it is the last controller.
- **A shard's report is not a verdict.** A pool node whose `fsync` takes a second looks dead to all
  controllers at once, so their agreement proves nothing, and rebuilding it adds disk load. A report
  only starts heartbeats to that node, unless it persists for 6 failure timeouts.
  [Eviction at scale](eviction-at-scale.md) explains which end is then evicted.
- **Ring neighbors alone can deadlock.** If all neighbors of the survivors fail together, nobody has
  a second observer. A node that has lost all its neighbors therefore monitors every node.

## Adapting the timeout

With a fixed 500 ms, a pause stalled requests for 700 to 1,100 ms, while 256 separate machines needed 2 s.

- **Shorter heartbeat timeouts alone** were not built. A control loop or a shard can be busy for 100 ms, and
  an idle cluster would pay for the frequent heartbeats.
- **Two silent threads.** The short timeout needs a shard's unanswered request, and heartbeats that the
  control loop leaves unanswered for most observers. Frequent heartbeats start only once a shard waits.
- **The peak latency, not a mean and a deviation.** A mirror's mean is 0.1 ms, while single requests take
  20 ms, so TCP's formula would always give the minimum.
- **A pool node alone keeps the long timeout**, because its eviction starts a rebuild.
- **The long timeout grows** with the median neighbor's peak round trip. That has run only in the simulator.

`performance.slow_nodes`, with 8 controllers and `vireo`, gave these longest waits during a pause:

| Pause timeout | 100,000 ops/s | 270,000 ops/s |
|---|---|---|
| 62 ms plus 3 times the peak | 130, 141, 136 ms | 167 ms, with 3.4% steal time |
| 4 times the peak, and at least 62 ms (chosen) | Not measured | 174, 197, 187, 190 ms |

The second formula was meant to remove the 167 ms, on the guess that a peak of 20 ms had lengthened that timeout.
It did not shorten the wait, although the rows also differ in other changes. In the last two runs, the eviction
was committed 83 and 82 ms after the pause. The other 105 ms follow it, and were not traced.
