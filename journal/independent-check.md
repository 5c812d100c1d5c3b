# An independent check of the promises

## Problem

The simulator, `bench`, the history checker and the fault campaign were written together with the
code that they test. They can share its assumptions about which faults occur and what counts as a
wrong answer. The check was therefore written from the documents, without reading `tools/history`
or `bench`'s verifier. It reuses only the harness and the campaign's means of injecting faults.
[docs/promises.md](../docs/promises.md) lists the promises and describes the tool.

## The checker

| Option | Verdict |
|---|---|
| Search for a linearization per block | Not built. It is exponential in the writes without a reply, and says nothing about a write's other blocks. |
| Compare each read with a model, with one writer per block | Not built. It cannot produce races between hosts. |
| Give each write one instant, and propagate what reads prove about it | Chosen. One order covers P2, P3, exactly-once and fences. |

It applies only necessary conditions, so it reports no false violation but can miss one. Zeros do
not name their trim, so a read of zeros that several trims could explain proves nothing. Reads
between the acceptance of a loss and the trim that follows it are not checked. `test_promises.py`
plants 18 violations, and runs a model disk with and without dropped sectors.

## Findings

All four were suspected from reading the code against the documents, and then reproduced on real
processes. The random runs found nothing else. The fixes are e540339, dd6b585, 022fcb8 and 5b706eb.

| | Promise | Violation | Why the tests missed it |
|---|---|---|---|
| 1 | P1, P6 | All controllers are killed, and one restarts with an older cache file 4 s before the others. After 2 s it recovered its slices, and the intact copies were dropped. Acknowledged writes read as zeros. | The simulator rolled a cache back only while the other copy was reachable. The campaign restarted a node after copying its cache, so the copy never had a current epoch. |
| 2 | A damaged block fails until it is overwritten | An unaligned write across slices began in a block that was damaged on both disks. It held its lock forever. The overwrite waited, and a restarted agent served nothing. | No test combined the two. |
| 3 | P1, P6 | The fix of 2 stores a block with a wrong checksum. A pool node that restarted took the last group with such a block for torn, and dropped it. After killing every node right after a destage, 128 acknowledged blocks had old data. Without the damaged block, 0 of 8 attempts lost any. | The window is the time until the next superblock, at most 200 ms. |
| 4 | P2 | After a loss in the pool was accepted, reads returned the controllers' clean blocks. The same 1,024 blocks read as zeros once the caches had been emptied. | This tool overwrites a volume after accepting its loss, so it misses this too. |

Suspicions that did not hold: a pool node that restarts first with an old disk waits for the other
replica, and a retained cache that is older than another one is completed by the pool.

## Runs

One machine with 32 cores and heavy load from other work. Each run also ends with the destruction of
caches and disks, which is not counted as a fault. Every run but the one that shows finding 1 passed.

| Code | Runs | Faults | Successful requests | Abandoned | Fences and revocations | Moves / splits / merges |
|---|---|---|---|---|---|---|
| 645fbce to 5b706eb | 34 | 746 | 4,261,517 | 33,012 | 866 | 18,495 / 278 / 121 |
| 72242a4, with all fixes | 3 | 131 | 579,071 | 5,528 | 143 | 3,184 / 58 / 35 |

The runs had 3 to 5 controllers of 1 or 2 shards, caches of 20 to 64 MiB, and failure timeouts of 100
to 500 ms. The reproductions of all four findings pass on 72242a4. Its runs were:

```sh
python3 -m promise_check --dir D --seed 501 --rounds 44 --cache-size 48M --shards 2 --slices 128 --rate 500
python3 -m promise_check --dir D --seed 602 --rounds 36 --overlap 4 --cache-size 24M --rate 500 \
  --destage-age 500ms --failure-timeout 200ms
python3 -m promise_check --dir D --seed 2 --rounds 4 --overlap 1 --etcd-members 1 \
  --kinds all_controllers_crash_rollback_first all_pool_nodes_crash_rollback_first
```

Not covered: separate machines, the loss of unsynced disk writes, a full pool, and P5.

## Changes to existing fault tests

| Commit | Change | Verdict |
|---|---|---|
| eb77ede | Scripted scenarios run 3 seeds instead of 4. | Weaker, but all 109 passed with 4. |
| eb77ede | A scenario ends without requiring health `ok`; a hang counts as the failure of a disabled rule; a reset drops all of a held stream. | Weaker. c64f5eb restores all three. |
| e68696a | The PostgreSQL test drains a controller, because the balancer left a restarted one empty. | Weaker: it avoided a P5 bug. The balancer was fixed and the change reverted. |
| 137a3b9 | The simulator allows a declared loss after one destroyed disk, if a new home had used it alone. | It follows a new rule, which turns old data into an error. |
| 9c2bce3 | `HomeOnAnOldMapCannotWriteBehindARebuild` repeats a read once after `kStale`. | As strict. The refusal of the write and the block's version are still asserted. |
| 97b022e | `CompletesBeforeTheCloseOfItsSessionReturns` writes after an early close, instead of asserting that there is none. | It fails without `control.close_barrier`, and c64f5eb restores the assertion. |
| 73f3144, a3052a4, fd3da5c, 4a8c980 | A shutdown message, an unmount retry, a new flag, and helper functions. | As strict. |
