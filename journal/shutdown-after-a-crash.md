# A shutdown that began before a crash was detected

[Random seeds](seed-failures.md#shutdowns-before-a-crash-is-detected) found two cases with one cause. A node evicted itself because the map
listed a second copy on a node that had crashed. After that node's eviction, nothing could destage, and only cache images kept the data.

| Option | Outcome |
|---|---|
| A node that has left joins again | Controllers do that already, and the pool exited first. Pool nodes would need it too. Not built. |
| The pool waits for slices without a home | Controllers that exit after storing their markers leave such slices too, so it would often wait for its timeout. Not built. |
| Ping every node before the eviction | A site's shutdown would take a number of messages that is quadratic in its size. Not built. |
| Each partner must answer a heartbeat first | Chosen. |

A partner shares a slice or a base slice with the leaving node. A drained controller has none. The failure detector monitors a silent partner, so it is evicted
within the failure timeout, and the step is then planned again. The wait for the answers overlaps the existing 500 ms before an eviction.

The simulator's shutdown seeds no longer keep any cache. With that stricter check, 1,500 seeds from 2000300000 passed. The six seeds of the earlier run were not listed, and later commits change what a seed does, so they were not repeated.

A partner can still crash after the node has left. That is a second fault, and the images remain for it.

## Preallocated images

An image was written only at the exit, so a full file system showed when it was too late. A controller now allocates two reserve files at its start, as for its map,
and the image is a hard link to one. Two are needed because the previous image stays until the next is complete.

A start without that space fails, which loses nothing. `init` cannot check it, because it runs on another machine. Controllers at loopback addresses
allocate nothing by default, or a local cluster would take 1 GiB of disk for each. A new key that `up` writes would have missed the existing local clusters.

Tests: `UndetectedCrashShutdown.DestagesAfterTheCrashOfAReplica` and `DestagesAfterTheCrashOfAHome`, `test_cache_images_are_saved_on_full_file_systems`
and `test_a_controller_does_not_start_without_space_for_its_cache_images`.
