# Checking what survives an accepted loss

## The problem

P7 says what a volume holds after a loss of caches, and no check looked there. The simulator paused its
workload, accepted the loss, read the lost blocks without recording the result, and rewrote them. The
only exception was a block whose last write had no mirror. The promise check skipped those reads except
for the same writes. So 0.1.0 passed both, while PostgreSQL lost 112 of 141 commits at its first loss.

## Options

| Option | Outcome |
|---|---|
| Keep the pause, and compare each block with its last flushed write | Not built. It cannot see requests that are pending at the acceptance, and two of the findings below are there. |
| Start a new history at each acceptance | Not built. It needs the order that the register check derives, to know which old values may survive. |
| Make the loss an operation of the history | Chosen. |

A loss counts as concurrent writes of every value that may survive it. The existing zone check then
requires that exactly one of them remains. A value may survive unless it precedes a durable write in every
linearization, and that order is transitive through reads. Two things first looked simpler and were wrong:

- A read after the loss must not prove that a write took effect on all its blocks, since a loss may keep
  only some.
- The first version made any later flush of the writer's session cover a lost write. The product fences
  volume handles, not sessions, so a reopened handle may flush. The simulator has a rule for old handles
  instead.

A unit test compares the accepted values with an exhaustive model of a cached and a stored value, in 500
sequential histories. It found one mistake: survivors were not marked as such, so a value that one loss had
dropped could return after the next.

Two scripts had relied on the checker not knowing about their loss. They kept passing, but no longer failed
without their rules, which is how that was noticed. They and a third now name the block that must survive.

The check is per sector, plus the test for torn blocks. It does not notice a block that has kept a later
write of some sectors and lost an earlier, unflushed write of others.

## What the random simulation catches

Losses follow a flush or FUA response in 70% of the injections, because a response that came too early is
visible only until the destage. Of 400 seeds, 153 accepted a loss of caches. Of 200 seeds, before dirty marks:

| Disabled rule | Failing seeds |
|---|---|
| `fua_awaits_pool` | 16 |
| `flush_destages` | 15 |
| `flush_fails_after_loss` | 3 |
| `flush_awaits_offline_ranges` | 2 |
| `flush_fua_duplicate` | 1 |
| `flush_awaits_inherited`, `confirm_flushes`, `flush_follows_slices` | 0 |

The last three depend on their scripts.

## Findings

| Found by | Fault |
|---|---|
| Acceptance under load | A flush that was pending at the acceptance was retried with the new map, and succeeded for a lost write. The frame's version cannot fence it; the version at which the volume was opened does. |
| The same, in 1 of 2,000 seeds | An intent from before the acceptance applied its remaining parts over newer writes, in a range that was not lost. |
| A script with one of two pool nodes down | A write across slices waited for its slice's commit version, and so for another volume's trim. |
| The same on real processes | The waiting trim held its session's watermark, and another volume of that agent stopped after 16,383 writes. |
| The promise check, with flipped bits while a controller was paused | A record that was damaged before its mirror had it was committed and acknowledged, and its block then returned `EIO`. |

## PostgreSQL

The record of commits must not come from the database, and must survive the load's own machine. pgbench's
transaction log has no row IDs and is buffered, so each transaction ends with a notice that carries its row's ID,
and pgbench's standard error is the record. The agent and nbdfuse are killed before the unmount, or the page
cache would write the lost data again. Two controls show that `fsync` is what saves the data: the check fails
on 0.1.0, and on a `battery-backed` volume.
