# A slow link evicted healthy controllers

`Eviction.MachineWithASlowLinkEvictsNoHealthyNode` failed after unrelated commits. Of 900 seeds, 7 failed.

| Cause | Seeds | Fix |
|---|---|---|
| The slow node commits its admission, and its peers fetch that version over the slow link. Meanwhile they defer the heartbeats and replies of nodes that have it, which the pause detector takes for silence. One seed was traced. | 5 | Heartbeats and their replies do not wait for their map version. |
| For a broken link, all evictions on a machine counted as one late link. A readmitted node has reported none, so a healthy controller with two evicted itself. | 2 | Each eviction counts. |

Exempting only the replies left 10 failures: the node that is behind looks silent too. With both exempt, all 900 seeds pass.

**Cost.** A node that cannot fetch the map answers heartbeats until the fetch times out.

**Test.** That test also runs four of the seeds that failed. Other changes may alter their interleavings.
