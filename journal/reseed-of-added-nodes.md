# A reseed that ignored added nodes

An independent test of the operator's tools ran `etcd reseed` with a cluster file from before an addition. It wrote
map version 30 while running nodes had 33.

It asked only the file's nodes. It now also asks each node of the newest map so far, until that map names no other one.
A member that restores its history uses the same function.

Test: `test_reseeding_asks_the_nodes_that_the_cluster_file_lacks`.
