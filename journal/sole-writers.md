# A flush that does not ask every shard

A flush asked every controller shard, because any of them might have cached another session's write. With 96 shards, 0.3.0 took 3.1 ms per
commit and completed 4,500 per second, with the pool in RAM. [commit-path.md](commit-path.md) has the method.

## One writer

A session knows what it has written. It must also know that nobody else has a write that is only in the caches.

| Option | Outcome |
|---|---|
| Each home registers with a volume's directory shard before it acknowledges a write | Not built. It adds a round trip to most plain writes. |
| A lease that a full flush leaves in every shard, and that another session's write invalidates | Not built. A new home lacks the lease, and the coordinator may not know of that home. |
| Each session registers in the map before it caches a write | Not built. The main job has 1.8 million pairs of a session and a volume. |
| The dirty mark names the owner, who changes only when the mark is clear | Not built. A revocation would need a destage, so a second writer would wait while one pool node is left. |
| **The map names a sole writer, and homes check each acknowledgement** | Chosen |

The check is at the reply, and not where the write is logged. So one rule covers writes from before the grant, duplicates, covered writes and writes that span
slices, and the grant takes one map version. It reuses the flush that follows a repeated FUA write. The host then needs to record only completed writes,
except that a combining shard could answer another session's write with the sole writer's unanswered one. It refuses that follower.

Two mistakes:

- The first flush after a grant or a policy change must be full, so the host sends the map version of an earlier flush. The highest one is wrong. A later flush
  with an older version may have been `battery-backed`, and has dropped writes from the list without storing them. Found by reasoning.
- The list first had whole extents. The simulator counted two controllers per flush, but the real cluster took 746 µs per commit with 32 shards and 2,327 µs with 96, as if it asked
  them all. It did: the balancer had spread the log's 1 MiB over the shards. The list now has a range of blocks per extent. On three shared cores with 24 shards, that took a commit
  from 1.5-2.2 ms to 0.75-1.05 ms. **The full-size figures below predate this fix.**

## Several writers

| Option | Outcome |
|---|---|
| One shard per controller passes the request to the others in memory | Not built. It still wakes every shard. |
| Shared counts of each volume's dirty slices | Not built. They include mirrors, and a restarting home is briefly at 0. |
| **Each shard publishes the volumes that a flush has left clean** | Chosen. An absent entry only costs a message, and a write costs one load. |

One shard reads those tables and names the clean shards. The coordinator asks the rest itself, which delays their destage by a round trip, so it is used from three shards per controller.

## Results

8 controllers on 32 cores, with the pool in RAM. Each figure is one second, and the three settings were switched within one run. Steal time was 0 to 4%, and 6% for 0.3.0's rate.

| Shards | Commits/s of 128 volumes: every shard | One message per controller | Sole writers | One commit, µs: every shard | One message per controller |
|---|---|---|---|---|---|
| 8 | 75,500 | 75,600 | 86,200 | 199 | 197 |
| 32 | 24,300 | 52,800 | 65,200 | 779 | 369 |
| 96 | 5,700 | 29,600 | 31,000 | 2,294 | 812 |
| 96, 0.3.0 | 4,400, 4,600 | | | 3,212, 3,113 | |

That is 6.9 times the release with 96 shards, against a target of 8. A single commit within 1.5 times its time with 8 shards is not shown.

`sole_writer_test.cpp` and `commit_path_test.cpp` have a script for each rule. Four in seven random seeds grant and revoke sole writers all the time.
