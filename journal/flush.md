# Flush, FUA and the order of commits

0.1.0 answered flush and FUA from RAM. After a loss of every cache, 399 of 400 flushed writes were
gone. A slice's records also committed strictly in order, so one that waited for the pool held up
every volume in the slice. With FUA in common use, that would have put disk latency on all writes.

## Who fans a flush out

[flush-collapse.md](flush-collapse.md) has since replaced the barriers and the choice of the coordinator.

| Option | Outcome |
|---|---|
| The client asks every shard | Not built. It needs coverage tracking, forwarding for unreachable shards and a connection to every shard in each host. |
| One controller shard asks the others | Chosen. For the client a flush is one ordinary request, so failover and forwarding apply unchanged. It costs one more hop. |

A reply does not list its ranges. The coordinator adopts the reply's map before it handles it, so
"my slices whose epoch is not newer than your request" is enough. When the map has not changed, a
reply takes constant time. Restarting the whole flush at each map change was rejected on paper: it
never finishes if slices move more often than a flush takes.

A shard with nothing dirty must still ask its mirrors, or a home that was replaced would vouch for
writes that its successor has cached. One barrier per link does that for all its slices.

Not built: letting a volume's only writer name its ranges. A client can know that it is the only writer
only if homes refuse to cache another's writes until that client has been told, which needs a second
two-step map change per volume. It was [built later](sole-writers.md).

## Finding a volume's dirty blocks

A slot header has no room for another list hook, and a list per volume in a side array would be updated
at every overwrite. Each copy instead has a B-tree of its dirty addresses, which changes only when a
block becomes dirty or clean, and the shard has one of (volume, slice) pairs. Mirrors keep them too,
so a takeover builds nothing.

## FUA

FUA sets the flag that write-through already used. The alternative, a cached write followed by a
flush of its range, would not delay the volume's later writes, but leaves the mirror's copy dirty.
It remains for one case: a repeated write that may have spanned slices.

## Commits per volume

The first version moved only the commit order to queues per volume. Review and the simulator found
four more ways in which one volume's wait reached another:

1. The mirror commits a prefix, so the other volume's overwrites each kept a slot there until its
   cache was full. Hence `kVolumeProgress`, sent only if the wait outlasts a tick.
2. An intent waited for the slice's commit version instead of its own volume's records.
3. Intents were resumed only once all inherited records had committed.
4. Waiting trims could take every intent of a shard. Such requests now wait outside the log.

Pool writes of one volume overlap only for aligned single-record requests. With a failed first write
and a successful second one, the pool could otherwise hold data without its lock, or half of an
unacknowledged write inside a merged block.

## What the simulator found in the flush itself

- A flush of a deleted volume was retried forever.
- A flush that was pending while a loss was accepted succeeded at its retry, since the retry had the
  new map version. Requests now carry the version at which their volume was opened.
- The flush after a repeated FUA write covered the whole volume, and so failed for a loss elsewhere.

## Power losses on separate machines

Commit 2114c69 ran on four storage machines and one host, with PostgreSQL on ext4 under pgbench. All five
lost power four times, which dropped unsynced disk writes, and the caches were erased. Each time `recover`
named only the database's volume, and not an idle one. After one `recover --all`, all 7,973 recorded
commits were present, and `pg_amcheck` and `e2fsck` were clean.
