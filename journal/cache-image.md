# Shutdowns that cannot destage

The manual itself listed these losses, and a review of the promises collected them. SIGTERM with a full or stopped pool,
or after a crash while etcd was down, ended with dirty data in RAM, which the power-off destroyed.

Each earlier repair had added one more way to reach the pool, and left the cases in which none exists.
[Shutdown markers](shutdown-markers.md) were preferred to saving the cache, because that needs a disk for each controller.
As the last resort it is the only mechanism that depends on no other process, so it now follows every exit after which the map
may still need the cache. Waiting forever was the alternative, but a power-off does not wait.

The image has the slots in use, and no clean blocks. A restored cache is the same state as one that survived its process,
so the protocol has no new case. It is trusted only as the [final state](final-cache-state.md) of the last admitted process.

An independent test broke the first version in four ways:

- It deleted the image before the admission, so a second power failure during the boot lost it. It now stays until its slices serve.
- One flipped bit refused the whole image. Blocks and entries have their own checksums, so that is now a warning.
- With exchanged `data_dir` values, a refused start left the other node's cache behind.
- The unit did not wait for the `data_dir`'s mount. A start with an empty `data_dir` outside the unit still discards the copies.

`up` deleted the caches that a failed start had created. It now keeps those that came from an image.

Two smaller gaps closed with it:

- With one pool domain left, `cluster stop` destaged nothing. It still fails, but stores the data and markers on that replica.
- A further disk's unit was ordered after an etcd unit of its own instance name, which does not exist. Targets now order the roles.

Costs: a controller's `data_dir` needs space for its dirty data, or the process exits with an error and the old risk.
A second signal no longer exits at once; SIGKILL does.

Tests: `test_cache_image.py`, `Shutdown.StopDestagesToTheLastPoolNode`, and
`test_a_further_disk_stops_after_the_controller_and_before_etcd`.

## Three more losses

Independent tests of the images and of the operator's tools found them.

**An empty `data_dir`.** A controller whose disk was not mounted joined with a new cache, and the map dropped its copies.
A storage ID file outside the `data_dir` now names that directory, as for a pool node. It exists only while there is an image,
so an erased `data_dir` otherwise needs no step. Each start writes it once, so an unwritable path fails then and not at the exit.

**A second power-off.** The image counted as a rollback after its controller's next admission. A power failure, or a second save
without space, then made it a declared loss. But a copy takes acknowledged writes only in the process that it was added to.
In later ones it is retained or recovering. So a final state stays current for the copies that it had. The header now has the
map version of the exit, and an admission drops only the newer copies.

Leaving the newer copies to the shard, which reports them as empty, was rejected: an admission resynchronizes a retained
copy without a report, and it would have counted as complete.

**An exit with an error** saved no image. It now does, unless the cache itself is corrupt.

Cost: `run controller` needs a writable `--storage-id-file`. A `data_dir` needs space for two images.

Tests: `test_the_images_outlast_a_start_without_their_data_directories`, `test_the_images_outlast_an_admission_without_the_pool`
and `test_a_controller_that_exits_with_an_error_saves_its_image`.

## Two gaps in the final state

An independent test of the previous fix found both.

**Old data.** A [recovery without a destage](recovery-without-space.md) let a retained copy take writes in a later process, and kept
its epoch. An earlier final state of that cache was then trusted. That recovery has since been removed.
The exception also applied to the last process, if its exit mark was below its own record, as after a snapshot of its memory.
It now needs an earlier process.

**A needless loss.** A crash guard knows no map version, and a guard that is killed leaves no mark at all. A process that saved such a cache
without being admitted left it so, and the image became a loss at the second or even the first power-off. That process now completes the mark,
if its map lists the process that wrote last and no other program has changed the file.

Tests: `CacheAdmissionTest.ExitMarkBelowTheRecordOfTheSameProcessIsARollback`,
`test_the_images_of_crashed_controllers_outlast_two_power_failures` and `test_an_image_does_not_make_an_old_cache_trusted`.

## An image that was deleted too early

An independent test of the operator's tools booted one machine alone, and cut the power again. Its image was gone, and the data was lost.
The image stayed only while one of its slices had no home, and the first admission gives the homes to mirrors that the old map lists as up.
It now stays while the map lists any copy from before the start, which is exactly as long as an admission would trust it.

Test: `test_an_image_outlasts_an_admission_while_its_partner_is_listed_as_up`.
