# One option for each risk

## The problem

A trial as a new administrator found two losses with exit status 0.

- Every volume in use holds data, so scripts always passed `volume delete --accept-data-loss`. That option also overrode the check for
  attachments, and one wrong name deleted a running database.
- After two pool disks were destroyed, `recover` printed what it prints after a power failure. Once accepted, 6,912 of 16,384 flushed blocks
  read as zeros, and nothing listed them any longer.

In both, an option that is routine for one risk silently covered a worse one. Each risk now has its own, and a refusal of `volume delete` names all that it lacks.

## Deletion

With only `--accept-data-loss`, the check for attachments still runs under the [seal](deletion-race.md). The seal's fence waits while a slice is offline, which
would have blocked the deletion of a damaged volume. Only the check for data needs that fence, so this case skips it.

A paused library process with a handle but no queue is invisible once its connection has ended. A session for every handle would show it, but
would cost a map version per handle and leak with each crash. Without a queue it has no request, data still needs its own option, and its next
request gets `ENODEV`, also if the name is reused. It is therefore no loss, and a test asserts those three facts.

## Keeping the ranges of a pool loss

| Option | Result |
|---|---|
| Byte ranges per volume | Rejected. Hashing scatters them, so their number grows with the volume's size, and the map goes to every host. |
| Key ranges per loss | Rejected. It needs a new table, and a limit at which the oldest loss is forgotten. |
| Derive them from each base slice's `pool_loss_version` | Chosen. A volume stores two numbers: the version after which losses affect it, and its size at the acceptance. |

That works because every pool loss affects every volume with a block in it. A loss of caches spares idle volumes and overwrites the
slice's version, so the same derivation would list false ranges. Those are printed at the acceptance only; they keep their flushed data.
A volume that grew between two pool losses lists the first one's slices in its new part too, which errs on the safe side.

## Growth

A factor alone would refuse 1 MiB to 1 GiB, which harms nobody, and a size alone would refuse 2 TiB to 4 TiB. The guard needs both: 100
times, which a wrong unit exceeds, and 1 TiB. Comparing with the pool's capacity was rejected, because thin volumes exceed it on purpose.

## Where the guards run

They were in the command line, so any other caller would have skipped them. They cannot all be in a map transition: attachments and allocated blocks are not in
the map. They are now functions of `management`, which return values and throw errors with a code. The code comes from the
error's errno value, so a transition's refusal needs no second classification.
