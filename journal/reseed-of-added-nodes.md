# A reseed that ignored added nodes

An independent test of the operator's tools ran `etcd reseed` with a cluster file from before an addition. It wrote
map version 30 while running nodes had 33.

It asked only the file's nodes. It now also asks each node of the newest map so far, until that map names no other one.
A member that restores its history uses the same function.

Test: `test_reseeding_asks_the_nodes_that_the_cluster_file_lacks`.

## The same mistake in prepare-exit

An independent test of the operator's tools shut down the machines with etcd while only added machines' controllers ran. `prepare-exit`
found none of its file's controllers, and did not stop the cluster. It now also probes those that etcd's map lists as up.

Test: `test_prepare_exit_stops_the_controllers_that_the_cluster_file_lacks`.
