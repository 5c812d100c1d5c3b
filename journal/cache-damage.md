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

The other copy may already have dropped the block as clean. The pool is therefore asked too. It
returns no version, so its block counts only if the checksums show that it is the same write.

The first version stored a record as damaged if no second copy had it yet, on the guess that this takes
damage within microseconds of a broken link. The promise check hit it three times in one run: records
wait for a paused mirror for the whole failure timeout. Such a record is now withdrawn, with its
volume's later ones, and the host repeats it. That is safe only until it has been sent to the pool,
where a failed write may still take effect. After that its host gets `EIO`.
