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

## Reverted snapshots, old member IDs and interrupted joins

A review of the known issues gave three cases tests, in `test_etcd_outages.py`. All three failed.

**A reverted member and a lagging one.** The files have no evidence, but the nodes do. Without a quorum, a member now compares
its map with theirs. It cannot tell a reverted disk from an ordinary lag, and waiting for all members would keep a site with
one dead machine down. So one running member that is not behind suffices, and lagging members start one at a time, or two
could elect each other. A lag of one version is no evidence, because the reader can hide one. The cost is a start of the
reader, up to 3 s for unreachable nodes, and about 2 s more for a lagging member. Two tests of the later restore needed that bad
quorum, and now hide the nodes while it forms.

**Two copies from before their last join.** The remaining member had removed their IDs, so their processes exited. It lists the new
IDs at its peer URL, and an etcd without data takes the listed one. A vote without a log is safe here: all members are
present, and the running ones know of a join that is newer than the newest waiting data. The other copy then joins as usual.
With five members this needs two running ones, since a single one may have missed a join.

An independent test of that change booted a reverted member first. It listed the *previous* IDs of both current members, which
detached their data. Now the list counts only if its members have had a quorum since their starts, and have no older map. So two
old copies still form no quorum if the third member has restarted too. Test: `test_a_reverted_member_that_starts_first_detaches_no_current_data`.

**A member fails between another's removal and addition: open.** Raft then has two voters, one of them dead, and can commit
nothing, not even the addition.

| Option | Why not |
|---|---|
| Add before removing | etcd refuses a second member with the same peer URL, and two of four voters are no quorum either. |
| Keep the ID if the data shows no rollback | A reverted member would vote with an old log at every start, which is worse than this window of two requests. |
| Restart the survivor with `--force-new-cluster` | It drops entries above the recorded commit index, which the dead member may have committed. It also needs a supervisor, and `run etcd` becomes etcd. |

## Sequence records after a restored map

An independent test of the etcd start read old data after a member had restored the map, but not the `node/NAME` records. That run
no longer repeats, because one disk without a record now waits for the other. Two gaps remained, and both showed with real processes.

| Gap | Change |
|---|---|
| The quorum lacked records that the joining member had, so two old disks were not detected. | A joining member writes each record that is newer than the quorum's, before the map. It does so at equal map versions too. |
| A reverted etcd had the *exact* record of an earlier stop. A disk from that moment then served alone. | A restore or a reseed clears that flag. A starting node reads its record again after it has refused etcd. |

Each write compares the old value, so a running node's newer record stays. Deleting all records at a reseed was rejected: an old
number is still a lower bound. The cost is two range reads per join, and a wait for absent pool nodes after a reseed.

No fix exists if etcd and both disks return to one moment and the map has not changed since: nothing has a trace of the later writes.

Tests: `test_etcd_records.py`.

## Reverted members without evidence

Two outages stay, and are expected to fail in `test_etcd_outages.py`. Neither loses data.

- A reverted member that reaches no node has the same files as one that only lagged. Refusing both would keep a site with one dead machine down.
- A member that has restarted without a quorum cannot show whether the IDs that it lists are newer or older than those of two waiting
  copies. Trusting it made current members discard their data.

## The repair of records replaced newer ones

An independent test of that repair started the pool nodes while a member joined. The member had read the map before their
admission, so it took their new records for empty ones, and restored their predecessors'. A later rollback of both disks then read old data.
Each replacement now requires the map version that the member has read, and the join starts again otherwise.

Test: `EtcdTest.RecordIsNotRepairedAfterANewMapVersion`.
