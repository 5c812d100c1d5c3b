# Assumptions about NBD, etcd, io_uring and file systems

## Problem

The simulator replaces etcd, the kernel and the disks with models, so it cannot find a wrong
assumption about them. The code was therefore read against these sources at commit `17c203c`.
A [second check](#second-check) covers later code.

| Subject | Source |
|---|---|
| NBD | `doc/proto.md` of NetworkBlockDevice/nbd at `d420410` |
| etcd | The v3.4 documentation: system limits, API guarantees, maintenance, runtime reconfiguration. The source at `v3.4.23`: `etcdserver/{v3_server,apply,quota}.go`, `embed/serve.go`. The 3.4 changelog, for faults fixed since. |
| io_uring | liburing 2.3's `io_uring_setup(2)`, `io_uring_enter(2)`, `io_uring_prep_{recv,accept,cancel}(3)`, `io_uring_register_buf_ring(3)`, `io_uring_queue_exit(3)`, and its issue tracker. The pages `io_uring_{provided_buffers,multishot,cancelation}(7)` at `d4aad7d0`. |
| Sockets | Debian 12's `tcp(7)` |
| Files | Debian 12's `fsync(2)`, `open(2)`, `write(2)`, `fallocate(2)`, `rename(2)` |

## Faults that were fixed

| Source says | The code did | Now | Test |
|---|---|---|---|
| etcd gives no bound on a request's latency. | It dropped the connection after 300 ms, handshake included. With 400 ms added to the handshake, or to each request, nothing committed in 40 s. | See below. | `SlowMemberTest.CommitsIf*` |
| The same. | A member without data gave the others 1 s per request, for ever. | After 5 s the timeout doubles, up to 8 s. | `SlowClusterTest.*` |
| A request that timed out may still execute. | A reseed was unconditional, so a delayed one could discard newer versions. | It compares the head. | `SlowMemberTest.DelayedReseed*` |
| The same, and 3.4.23 can answer a linearizable read with stale data after a pause (changelog). | A reseed decided on one read and compared the result of a second, so it could discard the versions between them. | It compares the head that it examined. | `EtcdTest.ReseedKeepsVersions*` |
| The same. | A snapshot that committed after its timeout was stored again every second, and never followed by a compaction. | An attempt detects its predecessor, and compacts whatever its outcome. | `EtcdTest.RepeatedSnapshot*`, `EtcdTest.SnapshotCompactsEven*` |
| At 2 GiB, etcd raises an alarm and refuses puts until an operator clears it. | Reads would have succeeded, so `status` would have shown nothing while no takeover could commit. | The quota is off. | None: it would need 2 GiB. |
| After `NBD_CMD_DISC` the server must finish outstanding requests. | A multishot receive delivered libnbd's half-close in the same batch, which closed the connection. A write before it failed with `ENOTCONN`. | A paused connection reports the end of the stream after it resumes. | `ConnectionTest.HalfCloseInTheBatch*`, `test_writes_before_a_disconnect_request_*` |
| No NBD chunk may exceed the advertised maximum payload. | It advertised 1 MiB, and answered a read of 32 MiB with one chunk. | One chunk per MiB, and `EOVERFLOW` for a longer read with `DF`. | `TransmissionTest.NoChunkExceeds*` |
| `NBD_OPT_GO` must repeat the answer to an `NBD_OPT_INFO` directly before it. | A resize between them changed the size. | It repeats the size and the flags. | `test_go_repeats_the_size_*` |
| An unknown NBD option gets `NBD_REP_ERR_UNSUP`. | One above 64 KiB got `NBD_REP_ERR_TOO_BIG`. | Its length does not matter. | `NegotiationTest.RefusedOptions*` |
| A write that runs out of space may be short, or fail with `EDQUOT` or `EFBIG`. | These counted as a failed disk, not as a full one. | The remainder is written, and both errors count as `ENOSPC`. | `FileTest.ReportsAWriteThatALimit*` |
| `fsync` does not cover a directory's entry in its parent. | Only the last component of a new `data_dir` was synced. | Every new component is. | `DirectorySyncTest.*` |
| An administrator can forbid `reno` for unprivileged processes. | Every process aborted at its first TCP socket. | The socket keeps the default algorithm. | `test_a_restricted_congestion_control_*` |
| A cancelled operation that has started may end with `EINTR`. | That would have closed the connection. | It counts as a cancellation. | None: it could not be provoked. |

## Timeouts for slow etcd members

| Option | Result |
|---|---|
| A longer timeout, or a separate one for the handshake | Not tried. A paused member accepts TCP connections, so every failover from it would wait that long. |
| Doubling after each timeout | Not tried. An election or an outage causes timeouts too, and the next request to the dead member would wait longer. |
| Letting the request continue in the background | Not tried. An eviction could be sent long after its node had recovered. |
| A background probe on a new connection, and a timeout that follows replies | Chosen. Both slow cases commit, in tests of 1.1 s and 3.9 s. |

The timeout is three times the fastest of the last N + 1 replies from N members, and at least
300 ms. Silence adds no reply, and one outage delays at most N probes. The probes also keep a
connection to each member open, which all workers share.

Failover did not become slower. These are the durations of `volume create` right after SIGSTOP to
one of three members, 12 runs each, on loopback on a busy 32-vCPU VM:

| Paused | Before: median (range) | After |
|---|---|---|
| The leader | 683 ms (499 to 934) | 635 ms (480 to 1,077) |
| A follower | 42 ms (29 to 547) | 28 ms (23 to 559) |

## What agrees

- **NBD.** Magic numbers, flags and option replies; the limits on strings; block sizes; `FUA` on every
  command; structured replies to every read, errors included; block status and `REQ_ONE`; error values.
- **etcd.** `--max-request-bytes` exceeds the largest value. A read-only transaction is linearizable
  unless all its ranges are serializable, and the serializable download names a revision, so a member
  that is behind or has compacted it returns an error. An append is never resent. etcd reuses
  compacted space without defragmentation. A member is removed before it is added, while the others
  have a quorum. No watch or lease is used.
- **io_uring.** Each multishot operation is restarted when `IORING_CQE_F_MORE` is missing, also after
  `ENOBUFS`. A socket has one send in flight, and continues a short one. Targets outlive their
  operations whatever a cancellation returns. `EBUSY` leads to reaping, and `EBADR`, a lost completion,
  ends the process. Closing a ring waits for nothing, so files first wait for their operations, sockets
  are shut down, and the buffer ring is unregistered. A buffer returns to the ring only after a
  completion has named it. A worker looks up the descriptor of an `IOSQE_ASYNC` send late, and the
  descriptor stays open until that send has completed. All 44 tests of `io_test` passed three times in
  an emulated guest with Debian's kernel 6.1.0-61 and ext4, single-shot receives and offloaded sends
  included.
- **Files.** A replaced file is synced, renamed, and its directory synced. The pool calls `fdatasync`
  after its direct writes have completed, never retries a failed one, treats a short read as an
  error, and starts each group in a new 4 KiB block. It does not rely on the success or the durability
  of a hole punch.

## Real file systems

Each case ran on loop devices under Linux 7.3, with real processes. In the completed runs, every
acknowledged write was read back.

| Case | ext4 | XFS |
|---|---|---|
| The file system of all nodes is shut down without a journal flush under write-through load, and the caches are deleted. 5 times each. | 500 writes, none lost | 813 writes, none lost |
| Both pool nodes' file systems fill, and space is freed later. | New writes get `ENOSPC`. An accepted write-through write waits. | The same |
| The loop device of one pool node runs out of backing space. | The node is evicted, and one write waits 10 s with a `failure_timeout` of 2 s. It rejoins after a remount. | XFS reports `ENOSPC`, so the node counts as full and stays. The accepted write was still waiting when the run gave up after 120 s. |

A shutdown drops unsynced metadata, but not the completed direct writes that a disk's volatile cache
would lose. Only the simulator covers those.

## Stored formats

Version 99 was written into each file of a real cluster: the cache, a shard's log, `layout`, `map`,
the three TOML files, etcd's `head` and a delta, and the state and history files of `bench`. Each
was refused with a message that names the version.

| Finding | Now |
|---|---|
| `etcd reseed` took a delta of an unknown version for a fork, and replaced it. | It refuses (`test_reseeding_refuses_a_delta_*`). |
| The map stores a replica digest, and client files hold derived keys. A change of either function would have passed every test, and then reported a loss or locked out every host. | Both are documented, and the fixture pins them. |
| The fixture had no TOML file, and no test spelled out all of etcd's keys. | Both are covered. |
| A shard file was extended to the configured size before its version was read. A later format with a smaller file would have been refused, but also damaged. | Only an empty file is extended. |
| A cache was mapped before its version was read, which changed the time stamp that vouches for its copies. With another size, the message advised deleting it and named no version. | The version is read first. |
| Nothing pinned what joins the files: their names and sizes, the storage ID as an XOR, the split of a write version, or etcd's certificate authority. | A second fixture holds a whole cluster (`test_stored_formats.py`). |
| The document omitted the base slice index, the order of a bitmap's bits, the cache file's size and the authority's key. | It has them. |

A reader written from the tables of `docs/stored-formats.md` decoded a cluster that was killed after
2,500 random writes and trims: six pool logs with checkpoints, three caches, the saved maps, 125
deltas and a snapshot in etcd, and the keys. It rebuilt all 12,288 blocks of the volume correctly,
once from the homes and the first replicas, and once from the mirrors and the second ones.

## Remaining differences

- NBD requires non-volatile storage after `FLUSH` and `FUA`. That holds only for `write-through`
  volumes. For the others, two copies in RAM count as saved, which is the product's design.
- NBD requires that `NO_HOLE` reserves space, and that a write to an allocated block cannot fail with
  `ENOSPC`. A log needs new space for every write.
- NBD recommends that a server which shuts down first answers its outstanding requests. This one
  closes the connections, and a client that reconnects repeats them.
- A client that closes a Unix socket completely after `NBD_CMD_DISC` loses requests that had not
  started. They were never acknowledged, and running them could break the
  [order after a reconnection](nbd-write-order.md).
- A snapshot is stored only while its version is the newest. A map that never stops changing for the
  duration of one upload would let etcd grow. With 24 clients that created and deleted volumes for 32 s,
  at about 55 versions a second, etcd held at most 426 deltas in eight samples.
- liburing's tracker reports three kernel faults, none of which was reproduced here. After an overflow
  of the completion queue, a multishot accept could return an invalid descriptor (1062; the stable
  kernels have had a fix for that overflow since February 2024). A multishot receive on a Unix socket
  can miss the end of the stream (1549), and its cancellation can miss it (1375).

## Second check

This covers the datagram transport, direct transfers, durable writes, and the changes to NBD's commands and
negotiation. The sources are Debian 12's `udp(7)`, `socket(7)`, `arp(7)`, `ipv6(7)`, `sendmmsg(2)`,
`pwritev2(2)` and `io_uring_recvmsg_out(3)`, and excerpts of Linux's `net/ipv4/udp.c` and
`fs/iomap/direct-io.c`. The NBD changes were compared with the list above, not with the specification again.
No assumption that loses data or returns a wrong answer was found.

| Subject | Why it holds |
|---|---|
| `UDP_SEGMENT` | The kernel refuses a segment above the MTU and, in the versions read, a route with IPsec or without checksum offload. Every probe uses the option, so such a path gets a smaller size class or TCP. |
| `UDP_GRO` | The segment size comes from the only control message. A truncated packet fails its length check and counts as lost. |
| Send errors | `sendmmsg` drops the error of any message but the first, so the loop resumes there and skips a message only after its own failure. |
| ICMP | `udp(7)` says that unconnected sockets get asynchronous errors. Under Linux 7.3 a closed port caused none. One would cost a send or restart a receive. |
| Steering | Closing a socket renumbers its `SO_REUSEPORT` group. Every socket accepts every kind of packet, so that changes only priorities. |
| Source addresses | A shard binds its own address, and replies to the source of the newest probe. A packet's MAC identifies its channel. |
| Direct transfers | `sendmsg` and `recv` copy before they return, so the kernel never refers to a cache slot or a request's buffer. Each runs only while the ring has no operation in that direction. |
| `RWF_DSYNC` | It covers only its own range, and only a group of one write without a superblock uses it. The kernel omits the sync only for an overwrite without uncommitted metadata, so the zeros that precede it need none. |

Two differences remain. Both end in TCP.

- Datagrams that wait for address resolution count against their socket's send buffer, which all
  destinations share. In a network namespace under Linux 7.3, with `SO_SNDBUF` at the stock limit of
  212,992, sends to three unresolved addresses made those to a reachable one fail with `EAGAIN` for 3.1 s.
  That was one run of a standalone program, and was not reproduced with a cluster.
- A datagram address has no IPv6 scope ID, so a shard cannot bind a link-local address.

None of this code was run under Linux 6.1 for this check.
