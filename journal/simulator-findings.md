# What the simulator found

## Problem

The protocol had been reviewed and had passed its scripted races. The question was what random
interleavings of the real code would add, and how to fix each finding.

## Findings

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 1 in 200 | Hang | The controller ignored the loss of both pool replicas. A resumed intent could also have written a lost payload's zeros into intact slices. | A pool loss counts like a cache loss, for every write policy. |
| Scripted | A reseed was refused | It answered from the last poll's verdict. | It reads etcd first. |
| 1 in 600 | Stale read after a cache rollback | The holder of the newer copy was not admitted for 570 ms. Nobody announces versions to such a node, so each retry after a back-off used a stale base. | Read etcd after the back-off. |
| 4 in 3,000 | A host hung | Its map listed only controllers that were down. | It also asks the configured endpoints. |
| 5 in 2,500 | Hang until a loss was accepted | A part waited for a lost intent's lock, and kept intact blocks locked. | Parts pass such locks. |
| 1 in 2,500 | A block hung after a restart | A lock grew after a merge. Its new version had never been in the pool, so the unlock skipped the pool, where the old version stayed. | A replaced lock counts as exposed. |
| 3 in 2,500 | A pool loss after one erased disk | Corrupt log metadata on the other replica survived a scrub, and showed at the restart. | A scrub ends with a checkpoint. |
| 1 in 8,000 | An acknowledged write was lost | See below. | |
| 1 in 12,000 | A block was partly zeros | A replica copied an interrupted write page by page, and was left with an intent but not its payload. | The pages are committed together. |
| 1 in 5,000 | Two slices never got a mirror | Records of a broken copy stream filled the target's cache. Only the next copy cleared them, and that waited for room. | A home whose copy cannot start clears the target. |
| 1 in 50,000 | An acknowledged write was overwritten after a loss had been accepted | A duplicate from before the loss arrived late, and its completion record was gone. | Writes older than the accepted loss are refused. |
| 1 in 40,000 | A trim hung | It crossed 48 slices, and its locks took the 80% of a 63-block cache that a home may use. | A full home coalesces a write's locks once their slices have merged. Letting locks use the mirror's share would only have moved the limit. |
| 1 in 4,000, after a timing change | A trim hung | The locks of three homes, each with room, filled their common mirror. | A closed window also makes a home coalesce its locks. |
| 1 in 100,000 | Blocks hung after a loss and a restart | The surviving replica had missed their unlocks. | A home ignores locks that are older than the loss. |
| 2 in 48,000 | Slices stayed offline during one broken link | The newest retained copy could not reach a pool replica, and was evicted again and again. Each readmission restarted the wait for more copies. | Readmissions no longer restart it. |
| Scripted | A repeated write; zeros in intact blocks | See "Half of a write in an unfinished copy". | |
| 1 in 2,000 | 1,800 map versions on an idle cluster | Count balancing separated the pieces of a merge. | In the balancer. |

Splits and merges had never run before. Their own logic had no fault; the two lock bugs needed them.

## An interrupted write on a sole replica

A write-through reached one of two pool nodes while the other lost power. With no third node, a new
home loaded the completion record from that replica alone. Its disk was then destroyed. The map
declared no loss, because every acknowledged write is on two replicas, and the host's retry was
acknowledged as a duplicate. A read could have seen the write and later missed it, too.

| Option | Result |
|---|---|
| Load only from two replicas | Not built. A cluster with one of two pool nodes could not be read after a restart. |
| Return the unconfirmed blocks to the home | Not built. Split slices raise no version floor, so the set is unbounded. |
| Mark the base slice before loading, so that one destroyed disk is a loss | First attempt: 34 of 1,600 seeds reported a loss after one disk, partly because the checker did not recognize the mark. |
| The same, but wait while a second replica is catching up | 3 of 2,000 seeds still lost data needlessly: the mark was set while no replica was in sync. |
| The same, but only after the in-sync replica has answered | Chosen. |

The price is an `EIO` that an operator must accept, although the retained replica has every write
that was acknowledged by both.

## Half of a write in an unfinished copy

A rebuild committed batches in block order, and the completion records last. If its source held an
interrupted write and was then destroyed, the merge kept data without its completion record, or an
intent without its payload. No random seed had found this.

| Option | Result |
|---|---|
| Declare a loss when the source of a copy is destroyed | Not built. The retained replica has every acknowledged write. |
| Keep copied blocks provisional until the last commit | Not built. It needs a flag per block in the log and the index. |
| Copy the newest write of each slice atomically | Not built. A restarted replica does not know where that write begins. |
| Copy an extent with its auxiliary extents and completion records | Chosen. Every dependency of an uncommitted record lies within that group. |

The retained replica can hold the interrupted write instead. A new home loaded from the source and the
finished copy, and showed the write as absent. The source was destroyed before the map listed the copy
as in sync, and the merge revived the write after its session had closed. The home now waits for that
map change, which the copy proposes at once.

Independently, a payload block that the pool lacks now declares a loss. The first attempt still
returned zeros, because the read had cached the absent block as a clean one.

## Wrong tests

- "One fault never stalls I/O" ran with background delays above the failure timeout, which were a
  second fault. Those seeds now have short delays.
- In 1 of 30,000 seeds a single fault began while the eviction for the previous one was still being
  committed, which left no replica in sync. The injector now waits a failure timeout between them.
- Two seeds in 5,000 filled the 16 MiB pool, and `ENOSPC` was correct. The workload's range now
  follows the pool's size.
- Nine of 53 scripts failed or did not need their rule, because a held stream also carried the
  confirmation, or the failure detector acted first. A script that passes without its rule tests nothing.

## Speed

The profile is flat: 26% in the kernel, mostly page faults, about 15% in the allocator, and no
function above 5%. Running up to 32 seeds per process cut the kernel's share from 28% to 17% of the
CPU time, which is about 0.18 s per seed.

| Allocator, on a busy machine | CPU time of the same seeds |
|---|---|
| glibc | 100% |
| glibc with huge pages and a larger thread cache | 95% |
| tcmalloc | 96% |
| jemalloc | 67% |
| jemalloc with huge pages, never returning memory | 57% |

## A merge that lost a copy

Seed 56608 at 475d4f7 declared a slice lost although one of its two caches was intact. A merge gave
each copy the newer `since_epoch` of its two pieces. The holder was killed before it adopted the
merge, and at its restart one piece had no write as new as that epoch, so the copy counted as stale
and was discarded. It takes a crash within one map change and the destruction of the other cache, and
about 300,000 earlier seeds had not met it. A merge now keeps the older epoch. That is safe, because
the holder has adopted the newer one, or it would not be in sync for that piece.

## Three seeds of 100,000 at 3c81847

- **99945: a part of a trim was visible early.** Its lock waited in the log behind another trim, and
  both trims went to the pool. A recovering home then dropped the uncommitted lock. A record that goes
  to the pool now raises `shared_version` first.
- **13121 and 58739: a pool shard stopped with a tenth of its file live.** A slow disk let the writes
  during one checkpoint fill the file, and they counted as already released by it. The first guess, a
  pool that was simply full, was wrong. Forcing a checkpoint in the stuck state ended both hangs. Only
  these seeds cover the fix; it has no script.

## Two seeds of 60,000 at cf7893c

- **331596: a write was applied twice.** A write waited in the log for a cut-off pool node, and its retry got an
  empty record with the same request ID. A swap truncated only that record, which removed the ID from
  the shard's set of logged requests. After a swap back, another retry counted as new, and overwrote a
  later write. The set is now a count per request. The bug was older than that day's changes, and more
  than 400,000 seeds had missed it.
- **358648: `EIO` with one corrupt disk.** The first guess was that the other node had lost a destaged
  block at its restart. In fact a write-through had reached only that node, and replaced its intact copy.
  The home and the node then crashed, and the node undid the write when it returned. Keeping the write
  would have shown a part of it, and the pool does not index overwritten versions. So the error is what
  P6 requires, and the fault now allows it for blocks that are in flight at such crashes.

## Seeds with flushes, exact checks after a loss, and datagrams

| Finding | Fix |
|---|---|
| A rolled-back cache had a record that crossed a later split, and its commit changed the neighboring slice. An assertion of the dirty index caught it. | A split drops such a record. |
| A trim that waited for a stalled disk took effect after a loss was accepted and a host had read the block. | Reads wait for records from before the acceptance. |
| A flush got `ENOSPC` from a small pool with a slow disk, which counted each uncommitted overwrite as a new block. | The pool has the home retry if only those keep a write from fitting. |
| After a pool loss, the surviving replica's version floor rejected an old record that its new partner accepted, so reads alternated between them. | A floor from before a loss rejects nothing. |
| A merge during a shutdown voided the marker of one half after the pool nodes had exited. | Merges wait until caching resumes. |
| A marker made a slice clean while its home and mirror were cut off together, and they served a stale read. | The decision waits until one of them has reported or is dropped. |

`cache-damage.md` has four more.

## A part in a lost range

Seed 1928588 at d313295 failed with `lost_write`. A resumed intent wrote a part into a lost range before the
acceptance, and only the caches had it. Hosts read it after the acceptance, and a second loss took it. The trace has
successful flushes in between, which first looked like a broken P7, but the volume was `battery-backed`. So no
promise was broken. The checker is stricter than P7 here: it takes a value that survives a loss of caches to be on disk.

| Option | Result |
|---|---|
| Let the checker allow it | Not built. It would miss every other way in which `recover` could bring cached data online. |
| Skip parts in lost ranges | Not built. The write would be partial in intact ranges before any operator has accepted that. |
| Write such parts through to the pool | Chosen. Parts are the only writes that a lost range takes. |

## Both copies of an index page

Three of 100,000 seeds (15029771, 15047545, 15068533) timed out after the disk fault had damaged both copies of one index page. The node was evicted
and logged that its data must be moved away, as designed, but the simulated operator never did that. The commit "Let the simulated
operator replace a disk with a destroyed index page" did so if the injected damage covered both copies and the node stayed
evicted, and the three seeds then passed. Erasing the disk automatically was rejected, because
it may hold the only replica of other data. Rebuilding just that extent would avoid the eviction, and is not built.

An independent review found that condition still too loose. It counts both slots that a damaged disk block overlaps,
although only one has the flipped bit, and it counts obsolete pages. It should require that the page is still referenced
and that both copies fail validation. Until then, these seeds do not rule out a failed fallback to an intact copy.
The operator step is therefore reverted, and the three seeds failed until [the extent was rebuilt](damaged-replicas.md).

## Two checks that no longer matched the system

- Seed 1642 lost data in a shutdown of every node. The database stopped between a pool node's exit and the confirmation of the sole
  replica, so nothing could be destaged. Real controllers save cache images then, so the simulator kept the caches that held such a replica's dirty slices.
  It erases them again since [the destage was fixed](absent-pool-node.md).
- `controller.lock_replaced` ran in none of 1,020 seeds once parts were staged, because a staged part keeps its lock.
  `Random.ReachesTheRareBranches` lists only branches of 2% of the seeds, and timed out. A scripted scenario disables the rule
  `expose_replaced_lock`, and requires a failure.

## A fault that outlasted its end

Seed 1000020947 reported the eviction of a healthy controller while slices moved. The fault before had flipped a bit in the next send of each
of that controller's streams. Two streams were idle, and were damaged 0.5 s after that fault's end. One of those frames was the controller's
request for a newer map, its new connections waited for that map, and it was evicted after 40 ms. The check allows that for a machine with a damaged
link, but by then counted this one as healthy. Single faults now cancel their pending flips before the next one starts.
