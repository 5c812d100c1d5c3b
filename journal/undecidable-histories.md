# Rollbacks and damaged memory that no server can detect

The known issues listed rollbacks and damaged memory beside real bugs. Each round had added evidence against them
([sequence numbers](rollback-evidence.md), [final marks](final-cache-state.md), [checksums](cache-damage.md)), and each left a remainder. This
entry shows that some remainder exists in every design, and says how much of ours is a choice. Only what is shown here
belongs in the [fault model](../docs/promises.md#fault-model).

Each proof gives two histories that leave all nodes in the same state. A node's answer depends only on that state and on
the later requests, so it is the same in both. In the first history the promises demand that answer, and in the second they forbid it.

## Rolled-back disks

Block B holds `old` on both of its disks. At time T, everything else that survives has the state E: etcd, the other disks and any caches.

| | History 1 | History 2 |
|---|---|---|
| At T | | Both disks are copied. |
| After T | Nothing is written. | A host writes `new` to B, and its flush completes. E does not change. |
| Then | The power fails, which ends the hosts and erases the caches. | The same, and both disks are replaced by their copies. |
| State | E, and the disks of T | E, and the disks of T |
| A read of B must | Return `old`: it is intact on two disks (P7). | Not return `old` (P6). |

Returning an error in both would make every power failure a loss of all data. The only escape is to deny "E does not change": record every flush
in a third place before it is acknowledged. That place is then one more copy, and the same proof applies to a rollback of all
three. The same holds if E did record the write and is itself lost, as when etcd is reseeded from the nodes.

So a design chooses only how many places must be rolled back together:

| A flush is recorded | What goes undetected | Cost |
|---|---|---|
| In etcd, before its acknowledgment | A rollback of both disks and etcd | The median write took 14 ms instead of 1.6 ms where [this is done](rollback-evidence.md#the-last-second), in a stopped cluster. No flush completes without etcd's quorum. |
| In the controllers' caches at once, and in etcd within about 1 s (chosen) | The same, and a rollback of both disks into that last second while those caches are lost or absent | 16 bytes per reply |

The last second is therefore a choice, and the rest is not. A disk whose write cache ignores flushes is the common way to get
History 2, and every storage system trusts a completed flush.

`etcd reseed` is the one moment at which the cluster knows that it has lost its record. A surviving cache still has the pool's last
sequence numbers. Without one, only the operator can tell the histories apart, so the command asks for `--accept-data-loss`.

## Restored memory

Take the same two histories, with the caches of B's home and mirror in place of its disks, and with a write that is acknowledged but not yet
destaged. In History 1 both controllers stop at T, and P1 demands `old`. In History 2 their memory is restored to T. A copy of a cache *file* betrays
itself by its change time. A snapshot of the machine restores that time too, and every other bit that the controller can read.

A clock does not help: the restored machine sees the same gap as one that was paused or suspended at T, which P1 must survive. Recording every cached write elsewhere
is a third cache copy, to which the proof applies again. As for disks, a snapshot from before the last record in etcd is detected.

## Damaged memory

Let V be any value that decides an answer, such as a volume's policy, a block's address or the result of a comparison.

| | History 1 | History 2 |
|---|---|---|
| Input | Yields V' | Yields V |
| The last check of V | Passes | Passes |
| Between that check and the use | | A bit flips, and V becomes V'. |
| The use must | Act on V' | Not act on V' |

From the flip on, the instructions that remain read the same values in both. Another check only moves "the last check", and the flip may
hit the check's own code or result. Software can shorten the window but cannot close it, short of executing every request on several machines and
voting in the host, whose memory then has the same window.

The long windows are covered: blocks keep one checksum from the host to the disk, and the cache's index has its own. The map and the
requests in a controller's heap are not. ECC memory checks each access, so `status` warns without it.

| Source of the warning | Result |
|---|---|
| SMBIOS | Rejected on paper. It needs root, and a hypervisor makes up its guest's tables. |
| A memory controller in the kernel's EDAC directory | Chosen. Anyone can read it. ECC without its driver also warns, and the text says so. |
| The same in a virtual machine | No warning. A guest cannot see its host's controller, so the line would be permanent and its remedy unknown. `has_ecc_memory` is null. |

The warning is no risk and does not lower the health, or alerts on `health` would fire for the machine's lifetime. The detection was tested
against a directory tree, and not on a machine with ECC.

## Tests

`UnrecordedRollback.ReturnsNoOldDataAfter*`, `ControllerMemory.RestoredSnapshotReturnsNoOldData` and `ControllerMemory.FlippedBitInTheMapChangesNoPolicy` run History 2 of each
proof, and expect its wrong answer.
