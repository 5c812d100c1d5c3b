# A handshake on a stale map opened the wrong volume

Found by an independent test of the clients.

## Symptom

A host and one controller were cut off together, and two volumes exchanged names. A new client of
that host got the former owner of the name, and overwrote it once the network was repaired.

A second case had the same root. A client connected while etcd was down, and its agent crashed
before etcd returned. Nothing reserved the name, so the client later reconnected to another volume.

## Cause

After 3 s without etcd, a handshake continued on the last known map and without its attachment. Any
controller's reply then counted as confirmation of that map, even an evicted controller's.

## Fix

A handshake ends only after its attachment is committed, and the name is looked up again in that
map. The code for unrecorded connections is gone.

Rejected by reasoning:

- Confirmation by every controller. It gives a current name, but still no reservation, so the
  second case stays.
- Read-only connections without etcd. A reader that reconnects to another volume, or to rolled-back
  data, also gets a wrong answer.

## Cost

No NBD connection opens while etcd has no quorum, which was already true of the library. Open
connections continue.

## Tests

`ReconnectionTest.HandshakeBesideAStaleControllerOpensTheCurrentVolume`,
`NegotiationTest.OnlyOpenConnectionsAreServedWithoutTheDatabase` and `test_handshake_waits_for_etcd`.
