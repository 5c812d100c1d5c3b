# Losses and damage in the pool

## Problem

Three suspicions came from reading the code. A script reproduced each one before any change, and the
scripts found two more bugs. No random seed had found any of the five: a pool loss occurs in 7 of
1,000 seeds, and the simulated operator overwrites the range as soon as it has accepted the loss.

## A lost block returns

A home dropped its clean blocks at a pool loss, but a mirror or a retained copy could still have the
same block, or an older version, as dirty. A read returned zeros, and after a takeover it returned data.

| Option | Result |
|---|---|
| The home destages everything and sends its clean version (the previous code) | Fails while the pool has one replica, and never reaches a retained copy. |
| Every copy drops its dirty blocks from before the loss | Not built. It destroys acknowledged data that survived. |
| All copies become retained, and a recovering home destages | Not built. The slice is offline until the pool has two replicas, and it loses the locks of running intents. |
| The mirror becomes retained, and reads wait until the retained copies are dropped | Chosen. It takes one flag per slice, and either a new mirror or a destage ends the wait. |

## A needless loss

With one of two pool nodes down, a restarted controller made the other disk's destruction a loss, even
though the disks differ only after an interrupted write-through. The map now holds the sole replica's
digest, and the verdict waits for the merge. A mismatch can still be harmless, for example after a
volume was deleted, and then the result is the previous one: `EIO` until the operator accepts the loss.
Waiting for the second node before loading would avoid that too, but stops all reads meanwhile.

## Damaged intents

A resumed intent whose payload was corrupt on both replicas retried forever and kept its locks.
Declaring the base slice lost, as for a missing payload, would have failed every volume for one block.
The write now completes, and only the blocks of that payload block fail. A corrupt intent or lock kept
its whole slice from loading. Its range is unknown, so that is a loss of the base slice.

## Reads behind a write that cannot be sent

The first script for the retained copy passed, because its read never completed. With one replica, a
write-through that could not be sent set the home's back-off flag at the start of every run, so the
home never sent a read miss or a confirmation. Such a write now has its own flag.

## A part applied twice

Writing a part twice is harmless only while its lock exists, and a loss takes the lock. A script
acknowledged a write, lost its coordinator before the unlock was mirrored, and lost both copies of the
other part. After the loss was accepted and the block overwritten, the resumed intent wrote the old
data again. Delaying the acceptance until older intents have ended would need a round over all homes,
some of which may be offline. Skipping the part needs only the map: its write began before the loss, so
it may count as lost with the range.
