# Controllers in containers did not start after a power failure

Found by an independent model-run test of the fixes for partitions. After a power failure, two of three controllers exited because they "may only be cut off",
and reads waited until the operator removed them. 0.4.0 had no such check.

## Cause

The [proof of a predecessor's exit](dropped-witnesses.md) was the machine ID file, which is beside the cluster file by default. A container that is recreated at each start
loses that directory. The power failure also erased the cache, and with it the storage ID.

## Fix

A controller locks its `data_dir` too, which already has a random ID. `Node::machine_id` now has 32 bits of each ID, and an equal half is a proof.
A pool node needs no second half, because its storage ID is in its `data_dir`.

| Alternative | Why not |
|---|---|
| One ID in both files, and the missing one is restored | A disk that moves to another machine would leave both machines with the same ID for good. |
| Only the `data_dir` | A new disk would count as a new machine. |
| Requiring a persistent directory | Deployments that worked with 0.4.0 would fail only at their next power failure. |

## Cost

Nothing per request, and no new file or field. A controller's replacement passes for its predecessor with a probability of 2^-31.
A `data_dir` must not be copied or moved from a machine that may still run, like the machine ID file.

## Tests

`WitnessTest.MachineIdFileOrDataDirectoryProvesAnExit` and `test_controllers_that_keep_only_their_data_directory_rejoin_after_a_reboot`.
