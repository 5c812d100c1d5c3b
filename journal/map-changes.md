# Encoding and committing map changes

## Problem

A takeover has 100 ms in all, and changes a quarter of the slices of an 8-controller cluster. Any
node may propose a change, etcd may time out with an unknown outcome, and so may an admin request.

## Deltas

A delta holds whole changed base slices and table entries, and versions share the rest. Logging the
operation ("evict node 3") would take a few bytes, but every process would have to run the same
planner bit for bit, across releases too. It was not built, because the state deltas are fast
enough. Best of 9 runs, one core of a busy 32-vCPU AMD EPYC VM, 3,000 volumes:

| Controllers x shards, slices | Eviction delta | Plan | Encode | Apply | Apply a one-slice delta | Snapshot |
|---|---|---|---|---|---|---|
| 8 x 4, 4,096 | 71 kB | 1.4 ms | 0.9 ms | 1.8 ms | 0.05 ms | 337 kB |
| 128 x 4, 8,192 | 10 kB | 2.9 ms | 0.2 ms | 2.0 ms | 0.11 ms | 667 kB |
| 128 x 16, 32,768 | 40 kB | 10.9 ms | 0.6 ms | 6.5 ms | 0.38 ms | 2.4 MB |

Creating 3,000 volumes takes 5 ms with the name index. Every delta copies the array of base slice
pointers, and a change to the nodes validates all slices again; both grow with the slice count, and
are the first things to change if 32,768 slices become common.

## Unknown outcomes

The compare-and-swap is on the version and its hash, so a forked etcd rejects it too. The hash also
resolves a timeout: the proposer reads the version, and it is its own or not. An error of a
transition is final only when its batch commits, since an earlier transition of the same batch may
have caused it.

## Admin requests

Making each operation idempotent by its own rule, such as storing a creation token in the volume,
handles a retry but not a delayed duplicate: a paused controller could create a volume again after
it was deleted, or stop a cluster that was resumed. Receipts in the map cover all operations with
one rule. Errors get receipts too, which stops a duplicate of a rejected request from succeeding
later, and means that no error is computed from a stale map. The cost is one map version per batch
of rejected requests.

## Sessions of crashed hosts

Closing a session is always safe, but fails the writes that its host has in flight, so it must be
rare. Renewing sessions in the map would cost a version per host and period. Instead the planner
keeps the renewal times in memory, and a new planner restarts them, which can only delay an expiry.
