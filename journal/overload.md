# Overload that feeds itself

## Problem

With the main job, saturation stalled requests for 1.2 to 2.9 s, a rate just above the peak collapsed, and two of four runs of
[repeated crashes](earlier-figures.md#repeated-crashes) drained or evicted a running node.

Unless noted, figures are for `vireo` with 600 hosts and 4,096 requests in flight per thread, on eight cores of a busy VM whose speed drifted by 15%.
Variants were therefore switched every 3 or 4 s within one run, and a figure is the mean of 8 to 12 seconds.
*Shard-bound* is 3 controllers and 4 host threads, and *host-bound* is 4 and 2.

## The false drains

Six runs at full size on an idle VM logged every slow window, every batch above 25 ms and the disk's latency. Each had 12 s at saturation and four crashes at 240,000 ops/s.
No running node was evicted. One run drained two controllers, whose acknowledgements took 9.7 and 5.8 ms against 1.1 and 0.9 ms. All six had such windows,
many of them for a controller that had rejoined 3 s before. The guesses were the disk and page faults, and both were wrong: the disk did not stall during a crash,
and the only batches above about 100 ms were at the cluster's start.

The slow controller was the one with the backlog. Near saturation, slightly more work multiplies the latency, so the exemption for 1.5 times the peers' work does not apply.

| Change | Why |
|---|---|
| A node with a shard that computes for 75% of the time is saturated, and not slow | Its reports carry the CPU time. A paused node or one behind a slow link computes less. One whose work costs 3 times its peers' is still drained. |
| A batch ends after 256 KiB of turns | 48 turns had 9 requests each under a backlog, or about 8 ms. Only this was estimated, and not timed. |

The first replaces no rule, because links and disks are not CPU time, and the simulator has none.

## Costs that grew with the backlog

| Cost | Evidence | Change | Its own gain |
|---|---|---|---|
| Datagrams queued until their timeout, and were sent again | Host-bound, 70 to 100% were. A host's sockets held up to 300 KB of stale replies, because its loop read 128 datagrams but all TCP input. | TCP after two replies above 25 ms | Host-bound, 64 to 94 k ops/s, in a first version that used the decaying peak latency |
| Long batches | Above | 256 KiB per batch | Shard-bound, 167 to 192 and 172 to 182 k ops/s. 128 KiB gave 181. |
| A flow sent one request per turn | The log has 7.5% of the requests, and got the backlog of each connection. | Turns of 32 KiB | The longest stall per second: a median of 1.1 s, and then 0.7 s |
| A late request caused a ping per tick. With all pings unanswered, it also opened a connection per 200 ms. | From reading, after 3,000 hosts cost a shard 75 µs per request | Only silent shards get that ping, and a slow one counts as a source of the map. | Simulated, 6.0 to 3.5 messages per request |
| Challenges timed out behind the queue | 3,000 hosts: 16,000 timeouts in 3 s | The host raises the first timeout to its own latency. | Simulated, 1.53 to 1.27 payloads per request |
| Reservations kept their class full | 3,000 hosts: 5,000 to 8,000 tickets. A reservation holds its memory for a round trip, so every new request became a ticket too. | They get a quarter of a small class. | Simulated, 2.0 to 1.6 payloads |
| Hosts that used forwarders forgot that the home's link was slow, and timed out again | Simulated, with a queue of seconds | Pings count towards the latency estimate. | Simulated, 23.7 to 3.5 payloads |
| Each batch visited every connection with a reservation, and each close every home | 2% of a profile | Only those with replies, and only after a close with requests | Not measured |

With 3,000 hosts, shard-bound, the rate rose from 37 k to 110 and 118 k ops/s, and the longest stall fell from 4.5 s to 1.2 and 2.3 s. That includes the same day's work on the request path.
`BacklogCost.*` counts the messages, payloads and events per request, and fails without each simulated rule.

## What failed

| Attempt | Result |
|---|---|
| No retransmission while the host's own socket has a backlog | 66 against 64 k ops/s |
| TCP from 12 ms; holding output for 6 batches; turns of 128 KiB | Within the noise |
| The shard adds its own input delay to a challenge's timeout | It removed all timeouts with 3,000 hosts, but cannot see a queue in the network or in the host. The host's estimate replaced it. |
| A congestion window per connection, which shrinks at replies above 400 ms | Simulated, 3.00 against 3.04 payloads, and with contended blocks 3.15 against 4.43. It cannot go below the initial credit without losing the batching. |
| Counting a forwarded request's whole latency | No change |
| Challenge timeouts from the estimate for connections' timeouts | That halves every 8 s, and did not decay in an idle host. 45 s after a stall of 5 s, a stopped host's held write delayed another by 7.9 s instead of 0.2. A slow reply now counts as its latency less its age, and a host's timer runs until both estimates have decayed. |
| TCP after one late reply | One lost datagram then kept the next ten requests on TCP. |

## A trade-off

Once hosts emptied their sockets in each batch, datagrams became the cheaper transport for a host that is itself the limit.

| k ops/s | Host-bound | Shard-bound | The same with 1,536 per thread |
|---|---|---|---|
| **TCP from 25 ms or a mean depth of 3** | 107 | 209 | 182 |
| From 60 ms | 119 | 190 | 175 |
| Only from 100 ms or a depth of 7 | 133 | 170 | 174 |

With the first row, one run of `performance.overload` served 63% of the peak host-bound, and 121% shard-bound, where the drift exceeded the difference.
A host now ignores both limits while its last datagram reply came from a full batch of its own. That raised the host-bound rate from 121 to 142 k ops/s. Shard-bound,
it gave 183 against 197, and in a run of 32 s each, 193 against 190. Letting replies over TCP reset that state removed the gain.

## Stalls at saturation

Shard-bound, the longest per second remains at 0.2 to 3.7 s. A closed loop keeps nearly all its requests at the slowest shard, and 32,768 take that shard 0.6 s. Its connections get equal
shares and not equal waits, so their queues probably drift apart like random walks. The seconds above 2 s were not traced. Serving the oldest request first would bound that, but a light host would then wait behind a heavy one.

**At full size they did not improve.** [The final runs](earlier-figures.md#repeated-crashes) had 2.2 and 4.6 s, against 1.2 to 2.9 s before, with that day's other changes too.
That is not bisected. Three small runs with stalls of 1.5 to 2.0 s showed no tickets, and reads waited nearly as long as writes in those.

The limit on reservations was a suspect, because new requests may overtake its tickets. These single runs had 3 controllers and 32,768 requests in flight from 8 threads, on eight cores.

| Build | Hosts | Longest stall, s | Most tickets | k ops/s |
|---|---|---|---|---|
| 0.3.0 | 600 | 6.0 | | 194 |
| With the limit | 600 | 6.1 | 0 | 161 |
| With the limit | 3,000 | 9.5, and growing | 21,000 | 111 |
| Without it | 3,000 | 8.9, and growing | 25,000 | 82 |
| With it, and confirmations as datagrams | 600 | 5.6 | 0 | 220 |
| The same | 3,000 | 4.5 | 0 | 150 |

So the limit does not explain the stalls. The tickets disappeared once confirmations no longer waited behind the backlog.

## Slow links

A pool node now counts its input for [congestion notices](heartbeats-behind-requests.md), and a notice needs 16 KiB while the neighbors are late, instead of within one tick.
A link that suddenly queues more than 2 s still evicts: until a reply arrives, it equals a node that hears only hosts.
