# Damaged blocks in a cache

In 0.1.0, one flipped bit in a home's dirty block was destaged as it was, and the mirror then dropped
its intact copy. Only the host verified a block.

| Option | Outcome |
|---|---|
| Treat the whole copy as failed: swap, and copy again | Rejected. It needs etcd, and loses a block if each copy has another one damaged. |
| Fetch the one block from the other copies | Chosen. One call, `verify_slot`, guards every use of a slot. |

A mirror's damage is found when it becomes the home. Its intact twin may then be in the retained copy
of a controller that is down, and finishing the new mirror would drop that. So the slice's copy waits,
and the log names the controller. Writes continue, through the pool.

The other copy may already have dropped the block as clean. The pool is therefore asked too.

The first version stored a record as damaged if no second copy had it yet, on the guess that this takes
damage within microseconds of a broken link. The promise check hit it three times in one run: records
wait for a paused mirror for the whole failure timeout. Such a record is now withdrawn, with its
volume's later ones, and the host repeats it. That is safe only until it has been sent to the pool,
where a failed write may still take effect. After that its host gets `EIO`.

## Slot headers and cells

These had no checksum, so one flipped bit could give a stale read or a misplaced destage. The file also
held the index's pointers. The options were compared on paper.

| Option | Outcome |
|---|---|
| Verify at each use, then exit and distrust the cache | Rejected. Every use needs a check, the pointers stay exposed, and one bit costs all of a controller's copies. |
| Keep the working copy in the heap, and correct the file's copy | Chosen. Requests only write the file's metadata. It costs 64 bytes of heap per slot, and needs no other copy. |

The check value is a residue modulo a 24-bit prime, which takes one multiplication per 8 bytes and no
call. A search over all sums of three powers of two showed that 16,700,003 corrects one bit and detects
two. A field that changes in place needs two stores, so the tag has both check values in between.

A loop that appends and commits one random block at a time, without copying data, took about 400 ns per
write before and about 500 ns after, in a 1 GiB region. The machine was loaded, and runs ranged from 276 to
590 ns. That loop overlaps no cache misses, which a batch does. A read that hits touches no stored header.

Not covered: the process's own memory, a tag that is zeroed whole, and the file's 4 KiB header. Damage to
the header's identity makes the controller refuse the file, or join as an empty one.

## Flushes

A flush succeeded after it had stored a block as damaged. Keeping such a block dirty would let every flush
find it, but would also stop the mirror's cleaning, a shutdown and a recovery. So the map has a flag per
volume. Clearing it at the first `EIO` is not enough, because that reply can be lost. A flush therefore
carries the map version of its first attempt, and fails if the flag has changed since.

## Findings of random seeds

- A former home forgot that its record had never been shared when a swap made it the mirror, although
  the new home had never activated it. Activation now ends that knowledge.
- A restart forgets it too. A recovering home withdraws a damaged record if a trusted retained copy ends
  before it. The first version only required that copy to lack the block. A review showed that a trim has
  the same effect, so that acknowledged records were withdrawn.
- A promoted mirror found a damaged version that the former home had already replaced, and failed the
  next flush for it. A version that an inherited record replaces is not needed.
- So did a recovering home whose block the pool had in a newer version. The pool's block had been matched
  by its checksum, and now comes with its version.
- That fix missed trims, for which the pool reported no version: one seed in 550,000 failed a flush. The pool now
  reports the tombstone's version, or its floor once the tombstone is collected.
