# A scrub never returned to a block that it could not repair

An independent test of the core damaged a block on one pool node, and scrubbed it while the other node was down. The block
stayed damaged after that node's return, so a later replacement of its disk lost the block.

The scrub gave up after five attempts and forgot the extents. It now queues them as suspects, which are verified once per
`failure_timeout` until every replica has answered. The queue is in memory: after a restart, the next read or scrub finds the block.

Test: `DamageIsolation.BlockThatAScrubCouldNotRepairIsRepairedWhenTheOtherNodeReturns`.
