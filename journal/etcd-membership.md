# Restarting an etcd member

## Problem

Raft assumes that a member remembers its log. A member that returns with an empty or an old disk
under its old ID can form a quorum with a lagging member, and a committed map version disappears.
The nodes then refuse etcd, so nothing is answered wrongly, but no takeover is possible until an
operator reseeds it.

## Options

1. **Replace the member only if its directory is empty.** An old directory looks like a current
   one, so this misses half of the problem.
2. **Replace the member at every start, if the others have a quorum.** Chosen. The member is down
   anyway, so removing it costs no availability, and the data is a few megabytes. It needs
   `--strict-reconfig-check=false`, because etcd otherwise refuses member changes for 5 s after any
   member has connected.

Without a quorum of the others, a member with data starts from it; otherwise a site could not
restart after a power failure. An old disk could still cause a rollback in that case; see
[etcd-rollback.md](etcd-rollback.md).

An empty member cannot tell a new cluster from one whose other members are down. etcd's own check
asks the peers and passes if none answers. So creating a cluster takes the explicit `--bootstrap`.

## Cost

From the start of a member until it served linearizable reads under its new ID: 290 to 390 ms in 20
restarts of one of three members on loopback.
