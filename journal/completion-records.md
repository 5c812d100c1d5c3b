# Completion records without watermarks

## Problem

A table drops a completion record once its session's watermark passes it, and the watermark may come
from a write to any slice. So every copy of a slice's records included the watermark of every session
that the shard knew: at a clean, a slice copy, a load from the pool and a pool rebuild. Listing a
slice's records also scanned all sessions. `cluster stop` with 2,400 idle sessions stalled the
controllers until they were evicted.

## Options

| Option | Result |
|---|---|
| Watermarks only of the sessions that wrote to the slice | A long-lived session writes to every slice, so the product returns, and now in memory too. Not built. |
| Send each watermark once per connection, with a cursor | Four paths need a cursor, a shard's homes all start before the first is acknowledged, and active sessions change theirs between any two copies. Not built. |
| Copy no watermarks, and refuse frames that are older than the copy | Chosen. |

A watermark only stands in for records whose hosts have their answers. Those hosts never send the
request again, so the only danger is a frame that was already on its way. Every frame has a map version,
and one that is at least as new as the copy was sent when its record still existed. The price is one more
round trip for a host that has missed both the "in sync" and the swap of a move.

The first version had a forwarder check only the home's version. The forwarded frame gets the forwarder's
version, so after a swap it passed the new home's check. That was found by reading, and
`ForwarderRefusesADuplicateThatIsOlderThanTheMirror` shows it.

The argument requires that only a home ends a write. A host used to report `EIO` after three checksum
failures, and a delayed intact attempt could then be applied a second time. It now repeats the write.

Records were, until [flat arrays](takeover-overload.md#changes) replaced this, indexed by routing key only when a query needed them, since most are dropped by their
session's next write. A second index by volume, for clearing dirty marks, was written and removed: it
added an insertion per record to save a scan of 0.12 ms at 2,400 sessions. Adding a record took 18 to
32 ns both before and after, in four runs each.

## Measurements

`cluster stop` with 64 MiB written, 8 controllers, 3 pool nodes, 500 requests/s, and idle sessions that
had each written 32 blocks. One run each, on 5 cores of an overloaded shared machine, so the times are
rough: the first row's difference was not examined. "Before" is the release build of 0.1.0, and "after" a build with `-O1` and test hooks.

| Sessions | Stop, s | Disk writes, MiB | CPU of all nodes, s | Longest request, s | Evictions |
|---|---|---|---|---|---|
| 0 | 0.6 → 1.2 | 135 → 137 | 2.0 → 4.2 | 0.11 → 0.70 | 0 → 0 |
| 600 | 1.1 → 0.7 | 443 → 135 | 3.4 → 2.7 | 0.69 → 0.13 | 0 → 0 |
| 2,400 | 8.3 → 0.6 | 1,431 → 130 | 39.4 → 2.6 | 8.5 → 0.14 | 42 → 0 |

The table alone, with one record per session, listing all of 512 slices (`-O2`, CPU time):

| Sessions | Headers | Before, ms | After, with indexing, ms | After, already indexed, ms |
|---|---|---|---|---|
| 600 | 307,800 → 600 | 2.8 | 0.22 | 0.04 |
| 2,400 | 1,231,200 → 2,400 | 11.7 | 1.35 | 0.12 |
| 16,384 | 8,404,992 → 16,384 | 142 | 15 | 2.3 |

An idle session still leaves its last records on each shard that it wrote to. They travel with their own
slice at each clean or copy, even if the pool has them.

## Failed writes

A write that failed with `ENOSPC` left no record, so a script could deliver its first attempt over another host's
later write. A record at the failure itself would turn a lost error reply into a success without data, and an error
that only the home remembers would not survive a swap. Neither was built. The host asks for the record instead, once
it has the error, and only if it has sent more than one attempt. If that record needs the pool, the error waits for it.

Trims are not cancelled. They reserve no space, so only the flush after a trim's commit can fail with `ENOSPC`, and its record then exists.
A script that tried to get the error earlier, with a trim across slices beside a full file system, showed that the trim waits instead.

## Loads

A load from the pool needs space for all records of its slice, and is repeated until it has that. With caches that were made smaller after a stop, the slices
stayed offline until the sessions were closed. Copies have the same cause. `CacheMetadata.SlicesLoadAlthoughTheirCompletionRecordsExceedTheCaches` is expected to fail.
