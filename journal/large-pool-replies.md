# A reply above 33 MiB aborted a pool node at every start

Found by independent tests of access control and of the controllers. More than 617,000 completion
records, or 8,300 locks, in one base slice aborted each pool node that was asked for them. The records
are durable, so it aborted again after each start.

## Cause

The replies to `kPoolRecover` and `kReplicaCompare` held these lists in one frame, whose size is asserted.

## Fix

A pool reply's payload is cut into frames of 1 MiB, which the receiver joins. A request per page was
rejected: a completion record must be copied from the same instant as its blocks, and all of the
records may belong to one block.

The other senders of the data path were checked. Two more had no bound, and have no test, because they
need very large states. The bitmap of a slice copy is omitted above 32 MiB, and the home then sends every
block. A map update whose deltas exceed a frame is replaced by a snapshot.

## Cost

The receiver copies such a reply once more. Both ends still hold all of it in memory, and the sender
encodes it in one step.

## Tests

`LargeReply.RebuildAndRecoveryCarryEveryCompletionRecord` and
`CacheMetadata.HomesAndReplicasAssembleRepliesOfManyPages`.
