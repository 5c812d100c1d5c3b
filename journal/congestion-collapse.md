# Congestion collapse of hosts

## Problem

Eight controllers on separate machines passed every fault. The first run with 32, at 320,000 ops/s
(90% of the network's ceiling) and the default 500 ms failure timeout, averaged 205,000 ops/s.
Half of the host machines had 4,096 requests in flight and completed almost none for up to 100 s. One
request waited 140 s. About 40 evictions hit healthy nodes, and one controller had forwarded 15% as
many requests as it served. All 32 histories passed.

A host closed a connection after a fixed 400 ms of silence, and sent its requests again through a
forwarder. Once a machine's backlog took longer than that to transmit, it resent all of it before any
reply could arrive. The back-off did not help, because one answered ping reset it. The duplicates
shared the controllers' links with mirroring, so controllers then reported each other as stalled.

## Options

| Option | Result |
|---|---|
| Derive the host's timeout from `failure_timeout` | Not built. Hosts do not know that value, and any fixed timeout collapses at some backlog. |
| Follow the slowest recent reply, and double at a timeout, as TCP does | Chosen: `CongestionEstimate`. The cap is 32 times the minimum, and it halves after 8 quiet seconds. |

The cost: for some seconds after a slow reply, a host that loses its link to one healthy controller
takes longer to use a forwarder. A takeover does not wait for this timeout, because it arrives as a map.

## Result

The change was measured together with a 2 s failure timeout, not by itself. The default timeout had
evicted a node of the unloaded cluster while the ceiling ran, so it does not suit these machines.

| 32 controllers | Before | After |
|---|---|---|
| Saturation: slowest 2 s, and false evictions | Below 1,000 ops/s, 2 | 87,000 ops/s, 0 |
| Seven kinds of faults: longest stall, and false evictions | 140 s, about 40, at 320,000 ops/s | 3.7 s, 0, at 160,000 ops/s |

The second row's loads differ, so only the first is a comparison.

etcd's request and election timeouts were fixed too, at 300 and 500 ms. They now grow with
`failure_timeout`. That was a precaution, and its gain was not measured.

## A second problem

In the bad run, one controller evicted four others in turn for not answering its shards, every 4 s.
[Eviction at scale](eviction-at-scale.md) has the cause and the fix.
