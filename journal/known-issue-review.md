# Known issues without a test

**Problem.** About 30 entries of the known issues had no test, so nobody knew whether they were still true. Each got a test, was moved, or was deleted.

## Reproduced

| Issue | Expected failure |
|---|---|
| A rebuild that needs an exchange of replicas | `ReplicaSize.RebuildExchangesReplicasToMakeRoom` |
| A full shard that must copy from a replacement | `OverwriteLimit.ShardThatIsFullOfKeptVersionsCopiesMissedWritesFromAReplacement` |
| A second writer with one pool node and no etcd | `SoleWriter.OtherSessionWritesWithOnePoolNodeAndWithoutTheDatabase` |
| An NBD write that uses up its checks | `ClientProberTest.SingleWriteSurvivesTwentyChallenges` |
| A silent library process without a queue | `test_deletion_refuses_a_paused_process_without_a_queue_after_restarts` |
| An empty node that starts first on an empty etcd | `test_reseed_succeeds_after_an_empty_node_has_started_first` |

The first guess for the exchange passed, because the planner does move one replica to make room for another. A search drew three to six large base slices on four nodes, and failed one node.
None of 250 layouts was blocked that fit into 80% of the other three, and 1 of 250 that needed 80 to 90%. The test has that one.

The expected failure for a late report of the pool's size depended on chance. With a failure timeout of 60 s, no shard reports during the test, so it is now strict.

## Deleted

| Issue | Evidence |
|---|---|
| With one pool node, 256 MiB of waiting FUA writes stop their host's large requests | With 300 MiB at one controller, another volume's write and read of 1 MiB complete: `SinglePoolNode.WaitingFuaWritesDelayNoLargeRequestOfAnotherVolume`. |
| A shard above 85% cannot catch up while hosts fill the pool | That limit went with the [placement by size](honest-space.md). Redundancy returned in 24 of 24 scripts: 3 or 4 pool nodes, 50 to 100% full, two of them restarted or replaced in turn, and filled to `ENOSPC` during or after each outage. `ReplicaPlacement.RedundancyReturnsAfterADiskIsReplacedWhileHostsFillThePool` keeps one. Real processes were not tried. |
| An offline slice's overwritten blocks stop a full shard's other slices | It was a guess, which [its test](overwritten-blocks.md#releases-before-the-map-records-them) contradicts. |

## Moved

Costs that follow from the design and break no promise went to the pages on limits, failures, upgrades and the protocols. The manual gave these measurements of them, which are not repeated there:

| Case | Measured |
|---|---|
| A split, a merge or a copy at 300 MiB of dirty data | A stop of about 20 ms |
| A snapshot of 3,000 volumes under load, with all nodes on 8 cores | Delays of up to 78 ms |
| A pool write with 256 snapshots that misses the index cache | Three times the CPU time with one |
| Held writes of a slow NBD client over TCP | Delays of 5 s |

## Still without a test

No known seed drains a healthy controller any more. QEMU's migration without an agent is refused by design, but only a real guest would show the stuck disk.
Stalls under load and evictions on noisy machines depend on CPU time, which the simulator does not charge.

## Large writes behind a slow link

Their expected failure stopped failing: in eight seeds, 48 hosts took 29 to 38 s, and one host 32 s, against a limit of 45 s. No change was aimed at it, and real processes
were not measured again. So the script is an ordinary test, and the known issue stays, without an expected failure.
