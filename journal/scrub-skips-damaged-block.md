# A scrub never returned to a block that it could not repair

An independent test of the core damaged a block on one pool node, and scrubbed it while the other node was down. The block
stayed damaged after that node's return, so a later replacement of its disk lost the block.

The scrub gave up after five attempts and forgot the extents. It now queues them as suspects, which are verified once per
`failure_timeout` until every replica has answered.

The queue is in memory, and so was the knowledge that made `pool remove` refuse. After a restart, or without a scrub, the removal
of the other node lost the block without `--accept-data-loss`.

- While there are suspects, the superblock describes a scrub that runs at the first one, so a restart finds them again. That
  needs no new format, and costs the rest of a scrub. Reads queue suspects too.
- Storing the known damage would not cover unknown damage. The command now refuses until the node's replicas are rebuilt, which
  reads every block. With two failure domains, or a pool that is too full for a rebuild, a node must be added first.

Tests: `DamageIsolation.BlockThatAScrubCouldNotRepairIsRepairedWhenTheOtherNodeReturns`, `...IsRepairedAfterARestart`, and
`test_the_only_intact_copy_of_a_block_is_not_removed`.
