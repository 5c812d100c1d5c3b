# A broken path to one controller stalled a host for long

Found by independent tests of the clients, the controllers and the environment.

| Fault | Before | After |
|---|---|---|
| The path drops packets above 1,500 bytes | A 32 MiB write never completed | One stall of 0.4 s |
| A controller with 8 shards is unreachable | Stalls of 35 s in total | One stall of 0.4 s |

## Cause

A small ping passed, marked the link as recovered, and so withdrew the forwarded attempt. And each
link of a node timed out by itself, and doubled the timeout of the next.

## Fix

A failed link recovers only by a ping with 12 KiB of padding, which the reply returns. When a link
times out, the node's other silent links fail with it. Its idle and new links must pass such a ping
before they are used.

## Cost

After one shard's timeout, requests for the node's idle shards are forwarded for a round trip.

## Tests

`HostPath.UnreachableControllerCostsOneTimeout` and `HostPath.LossOfLargePacketsCostsOneTimeout`.

## Repeated faults

A path that failed every few seconds doubled each stall, because the estimate only halved every 8 s. A timeout's increase is now undone after
three estimates with only fast replies. A congested link times out after two, so its estimate still grows (`CongestionDecayTest`).
