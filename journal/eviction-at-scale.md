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

## Left

The repair after that eviction took 170 to 210 versions and 7 to 9 s, with almost no data to copy. Every node
commits its own finished copies, and one compare-and-swap wins per round trip. So re-mirroring cannot
end sooner than the number of nodes times etcd's commit time. Sending those changes to one node, to be
committed together, would remove that, but transitions are closures and have no wire format.
