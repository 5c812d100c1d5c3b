# A merge skipped the replica that had taken a shutdown's destage

[A random seed](seed-failures.md) found it. One pool node shut down, and etcd stopped before the other had confirmed that it served alone. The controllers then destaged to that one.
At the next start, the first node became in sync without it, so the dirty data was only in the cache images.

A node that shuts down has just probed its partners. Its own eviction now confirms their replicas, in the base slices that may be dirty. A confirmation only makes a merge wait.

It saves a map version. If the remaining node then stays off, those base slices wait for it, as they did once it had confirmed itself.

After a crash of the first node, or in a base slice that becomes dirty only after the eviction, the cache images remain the only protection.

Test: `Shutdown.DestageToAnUnconfirmedReplicaCountsIfThatStartsLast`.
