# An etcd member on a full file system exits and cannot start

An independent test put each machine's pool node and etcd member on one file system, and let the pool fill it. Two members
exited when their commits got `ENOSPC`. Each start then failed while it replaced its TLS files, so volumes could be neither deleted nor opened.
The cluster recovered with correct data once space was freed.

Keeping the old TLS files would only move the failure to etcd's next commit, and a margin that the pool
leaves free does not stop other writers. The deployment guide mounts a disk for each pool node, and says why etcd must not share it.

A deployed member now keeps a reserve of 512 MiB, and deletes it when it starts with less than 256 MiB available. Pool files are [preallocated](honest-space.md#preallocation), so they no longer grow.
The member still exits once, and a writer that keeps going takes the reserve too.

Test: `test_an_etcd_member_starts_on_a_full_file_system`.
