# Cascades of evictions, and large failure domains

[The control plane](../docs/control-plane.md#failure-detection) has the resulting rules.

## A congested node evicted healthy ones

In [the collapse of 32 controllers](congestion-collapse.md), one controller evicted four others in
turn, every 4 s. Its heartbeats still passed, its shards' streams did not, and the rule for stalls
believed any single accuser. Simulated control loops showed two more ways. Two congested nodes
corroborated each other, 20 evictions in 10 s of which 12 hit healthy nodes. And a cut-off domain that
still reached etcd evicted the other side.

| Option | Result |
|---|---|
| A stall needs a second accuser | Not built. Two congested nodes agree with each other, and a single blocked link would never be repaired. |
| An accuser with several stalled links evicts itself | Not built. If two pool nodes hang, every controller has two such links. |
| Both ends count their late links, and the end with more is evicted | Chosen. The accused counts its accusers from their heartbeats, so the count is exact at any cluster size. |
| Count nodes rather than machines | Not built. A healthy node has two late links to one congested machine, its controller and its pool node. |
| Discount a second observer on the accuser's machine | Not enough: a cut-off domain evicted healthy nodes in 5 of 40 seeds. Its members have each other as neighbors. |
| Discount one in the accuser's failure domain | Chosen: 0 of 60 seeds. With only two domains, silence now takes 3 T. |
| Ignore the history of evictions | Failed at the ninth seed of a slow link. A readmitted pool node has no count yet, and a tie evicts the controller. |

What remains: a node whose *only* late link is a stalled one still evicts that peer. Nothing tells
the two ends apart then. It evicts itself if a second link follows within 24 T.

## A domain took dozens of map versions

On separate machines, 60 of 240 nodes were evicted over 7 to 8 s after the first. The logs show three
causes. An observer knew only its 8 neighbors, so a version evicted 1 to 8 nodes. Most nodes were observers and
competed for each version, which took 100 to 700 ms. And each version moved copies to nodes that were
just as dead.

`simulate_scale --controllers 120 --domains 4 --hosts 30 --volumes 100 --seconds 2 --rate 20
--database-delay 30` has the same shape, with T = 500 ms and a 45 ms round trip to the database. Each
row is one run, and the versions include the balancer's.

| | All 60 evicted after | Map versions meanwhile | Deltas sent to the database |
|---|---|---|---|
| Neighbors only | 1.76 s | 46 | 62 MB |
| A late neighbor starts heartbeats to its domain, and nodes propose in ring order | 0.61 s | 14 | 3.6 MB |
| Also: batched changes wait while many nodes are suspects | 0.47 s | 9 | 0.6 MB |

The first two changes were not measured apart. Without the order, each of 180 nodes would send the
whole eviction, and etcd logs a transaction even if its comparison fails.

The simulator stores a large delta as fast as a small one, which hides the third problem. With a delay
per byte and 100 small changes per second, the eviction had not committed after 1 s in 14 of 20 seeds.
With batches held it had in all 20.

| Rejected | Why |
|---|---|
| Monitor the domain after the first verdict | The rest would time out a whole T later. From T / 4 on, they are suspects when the neighbor times out. |
| Evict a domain's nodes unseen once several have failed | One failed switch of a large domain would take its healthy machines too. |
| Any late peer, not only a neighbor, starts its domain's heartbeats | Under load every node would end up monitoring every other. |
| Count all monitored nodes for the minority rule | A node that monitors 60 dead nodes and 6 live ones would wait 3 T. |

## The proposer sent every delta to every node

In the repair after that eviction one machine sent 45 MB of map updates, most of a second on those
machines' links. Relays, one per 16 nodes and rotating with the version, cost one more hop.

| Most from one machine | Direct | Relays |
|---|---|---|
| That repair | 45 MB | 18 MB |
| Starting 256 controllers | 153 MB | 24 MB |
| 6 s of balancing, at 128 and 256 controllers | 13 and 40 MB | 6 and 21 MB |
| Connections at 256 controllers | 2,518 | 1,281 |

The third row still triples when the cluster doubles. Which machine that is, and whether hosts or nodes
fetch from it, was not determined.

## Pool nodes committed their own copies

`simulate_scale --controllers 64 --domains 4`, with homes already reporting through the planner:

| Map versions | Until the eviction | Repair | Return |
|---|---|---|---|
| Each pool node commits its finished copies | 53 | 71 | 401 |
| It reports them to the planner | 5 | 8 | 113 |

The threshold of 48 nodes went with it: reports always go to the planner, and 16 nodes are one announcement group. That made the planner
win more races. With a 1.1 s round trip to etcd, its moves kept 32 controllers from beginning their shutdown, in 12 of 12 seeds of a later build.
Holding batches for 500 ms after each node's begin passes all 12.

## Suspicions spread to all pairs

On 256 machines, one was cut off for 4 s. In the 30 s after its return, about 80 running nodes were evicted for broken links, and
the cluster served a fifth of its load. With four domains the same happened without any fault, 311 times. The explanation, from the code:
the cut-off node suspected all others, and told all of them. Each then monitored every node, listed the late ones as its own suspects,
and evaluated all observers at each reply. The simulator charges no CPU time, and so passed.

Four changes were made together. Suspects go only to neighbors, and are not passed on. A list of most nodes starts no monitoring.
A domain is monitored only if none of its monitored nodes answers. An unused link evicts nobody. The same three cutoffs then evicted no other node.

## Left

Machines with 60% steal time are still evicted now and then. During the repair of a domain that is expensive: seven such evictions
took only copies offline, and requests waited for up to 30 s. The pause detector spares nodes during a repair, and the rules for broken links and
unanswered shards do not. Whether these evictions explain the whole stall is not established: some requests waited from the failure on.

No test shows these evictions. A script paused one of 12 simulated machines for 300 of every 500 ms, with and without the failure of
a domain, and with links of 1 and 4 MiB/s. Its only evictions came from the pause timeout, and from pauses of 450 ms. Both are intended.
