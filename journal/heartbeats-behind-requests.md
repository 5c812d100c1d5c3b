# Heartbeats that queued behind requests evicted a running controller

Measurements at scale had evictions when 600 hosts connected. In the simulator, 600 hosts each send their initial credit
to one home: 19 MiB, or 1.6 s of a 100 Mbit/s link. Heartbeats wait behind that, and all observers find the home silent.

## Fix

Only the congested node can tell this from a failure: its shards get requests, while no neighbor's reply arrives. Its outgoing
link is free, so its heartbeats carry a *congestion notice*. [The control plane](../docs/control-plane.md#failure-detection) has the rules.

| Not built | Why |
|---|---|
| A smaller initial credit | One large write per host would fill the link too. |
| Any incoming heartbeat counts as a reply | TCP stops sending after a few segments while its acknowledgements queue. A notice needs one. |
| Notices only to neighbors | In a large cluster, the mirrors and their observers are not neighbors. |
| Notices directly to all nodes | No connection opens through the full link. They spread along the ring instead. |

**Cost.** A machine that pauses or is cut off within 1.5 s of a notice is evicted up to 1.5 s later. So is one that hears hosts
but no nodes. A crash is detected as before.

**Tests.** `LoadVerdict.HostsThatStartTogetherEvictNoController` failed before. Ten variants of 15 s had no verdict either, with other
seeds, adapted timeouts, shared machines and 24 controllers. `CongestionTest` bounds the cost. It has not run on a real slow link.

## Left

- The hosts time out and send again, so those writes take 7 s. A queue of more than about 2 s still evicts.
- A pool node on a machine of its own sends no notices.
- An independent test saw a pool node evict itself twice for a broken link. Both times the test had blocked one of that
  node's links 0.7 s earlier, and [one end is then evicted](failure-detection.md) by design.
