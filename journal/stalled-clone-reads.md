# Reads of clones stalled at the parent's home

Found by an independent model-run test of the core. Neither stall lost data or returned wrong data.

An inherited read never waits at the parent's home, because it would hold up its sender's reads of other slices. It returns to its host, which backs off for up to 320 ms.
Two waits that cost other requests at most a tick therefore cost a clone's read a whole retry, again and again.

| Symptom | Cause | Fix |
|---|---|---|
| With one pool node down, one read waited for a damaged block. A clone's reads of intact blocks in that slice then got no reply for 30 s. | The waiting read renewed the slice's pool back-off at each tick. Waiting requests run at the tick, but an inherited read arrives between ticks. | An inherited read ignores the back-off until it has tried each replica. |
| With 1 MiB of damaged clean blocks of the parent in a cache, a clone's read of them took 81 s. | Each attempt dropped one damaged block and then waited for the next run. | A read drops all of its damaged clean blocks, and fetches them in the same attempt. |

The first fix also lets an inherited read change replicas. Before, its failure count ended with each `kRetry`, so no retry avoided the replica that had failed.

A bounded wait at the parent's home was not built: it needs a timer for each request, and still holds the sender's window.
`status` still does not count a request as stalled while its host keeps repeating it.

## Cost

One comparison for each cached block of a read. An inherited read that keeps failing sends up to one more pool read than there are replicas per retry, instead of one.

## Tests

`Clone.WaitingReadOfTheParentDoesNotDelayOtherBlocks`, `DamagedCleanBlocksOfTheParentAreFetchedAtOnce` and `ReadUsesTheOtherReplicaIfOneCannotReadTheParent` in the simulator.
