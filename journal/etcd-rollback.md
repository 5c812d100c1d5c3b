# An etcd member with an old disk, while the others have no quorum

## Problem

Members A and B commit a map version that C misses. A stops, and B returns with an old disk. B and C
form a quorum without that version. When A started, 0.1.0 saw a quorum and erased A, the only current
copy. The nodes refused etcd until an operator reseeded it. A system test with these steps showed it.

## Options

1. **Without a quorum, always wait for all members.** Needs no evidence, but a site with one dead
   machine would not restart after a power failure. Not built.
2. **Reseed from the nodes automatically.** Their stored maps can be 250 ms old, so this could discard
   versions that a stopped member still has. Not built.
3. **Distrust on evidence.** Chosen. A copy has another change time. A restore that skips unchanged files
   keeps our marker, but leaves etcd's database with a modification time that differs from its change time.
   `chown -R` or moving a local cluster makes every member suspect, so suspects compare their commit indexes
   once all members are present, and the newest start first.
4. **Compare before joining.** Chosen too, because a reverted block device leaves no evidence. The member
   reads its own map and writes it to a quorum that is behind.

Both read a stopped member's data with a private `etcd --force-new-cluster` on a copy, which avoids parsing
etcd's files. It serves at the peer URL, where a running member answers 404, so one request tells waiting,
running and absent members apart.

## What failed

The first version of option 4 trusted that reader's version. One run of its test then timed out: the nodes
were at version 18 and the quorum at 17, and A restored nothing. `--force-new-cluster` drops entries
above the recorded commit index, and etcd records a commit only with its next write. Appends are sequential,
so the reader should lack at most one version. The member now takes that one from any node, and keeps its
previous files. If no node runs at that moment, the recovery still needs `etcd reseed`.

A trial with five members then hung: two members joined at once, and one never served. Its log ended with a
timeout of a request to another member. A joining etcd listens, but answers its peers only after it has queried
them. Joins now take turns through a key in etcd.

## Cost

From the start of one of three members until it served linearizable reads, 10 restarts each on loopback,
with a load average of 76 on 32 cores, and before the query to the nodes was added:

| | Minimum | Median | Maximum |
|---|---|---|---|
| 0.1.0 | 0.35 s | 0.82 s | 1.02 s |
| With the comparison | 0.84 s | 0.93 s | 1.06 s |

## Address changes

0.1.0 found a member's old entry by its URL alone, so a new address added a fourth member. The entry is now
any one that does not run and belongs to no other member of the cluster file, and it is replaced only if the
others are a quorum afterward. Refusing every change would have been simpler, but a dead machine could then
never be replaced at another address.
