# The etcd client on the takeover path

## Problem

A takeover waits for one compare-and-swap. The whole stall may be 100 ms, or 2 s if etcd's leader
fails too. All figures are for three members of etcd 3.4.23 on loopback, on a 32-vCPU VM where
compilers were running.

## Size of a change

The guess was that an append costs one `fsync`. It does for small values, but the JSON gateway adds
about 0.1 ms per KB: medians of 30 were 3.5 ms for 1 KB, 12 ms for 64 KB, 34 ms for 256 KB and 110 ms
for 1 MB. Deltas are repetitive, so they are compressed with zlib at level 1. With 8 controllers, 3
pool nodes and 4,096 slices:

| Eviction of | Delta | Compressed | Append, median | Uncompressed, interpolated from above |
|---|---|---|---|---|
| a controller | 71 KB | 17 KB | 7.9 ms | 13 ms |
| a pool node | 198 KB | 48 KB | 12 ms | 27 ms |

gRPC would avoid the gateway, at the price of generated code and two large dependencies. It was not
tried.

## Failure of the leader

With a 50 ms heartbeat, a 500 ms election timeout and pre-vote, the time from the fault until a
64 KB append had committed was 449 to 1,368 ms after SIGKILL and 624 to 983 ms after SIGSTOP (10
runs each). etcd's default election timeout of 1 s would double the election's share.

## Other decisions

- libcurl resends a request when a kept-alive connection breaks. For a compare-and-swap that had
  committed, the second attempt reports a conflict. `CURLOPT_PREREQFUNCTION` aborts the second send,
  and also tells whether anything was sent: if not, the next member is tried in the same call, so a
  crashed member costs a takeover no timeout.
- A read is two transactions. The first is small and has the 300 ms timeout. The second downloads
  deltas at the same revision, and its timeout doubles after each expiry, because the gateway needs
  seconds to encode values of 10 MiB.
- Each snapshot compacts etcd up to the previous one. etcd's periodic compaction would bound the
  age of the history, but not its size.
- Four worker threads take requests from one queue, so a poll that waits for a silent member, or a
  snapshot upload, does not hold up an append.
- [Slow members](external-specifications.md#timeouts-for-slow-etcd-members) lengthen the timeout.
