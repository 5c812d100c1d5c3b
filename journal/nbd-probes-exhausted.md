# Waiting FUA writes stopped a TCP connection's plain writes

Found by an independent test of the fix for [abandoned writes](nbd-abandoned-writes.md). With a pool
node down, a connection sent four FUA writes of blocks that a sibling had written. Its next plain
writes hung, and the server closed it when a third connection opened.

## Cause

A client check sends bytes of the next reply's magic number, so only four probes fit between two
replies. The FUA writes used all of them. The next check could send nothing, and counted its wait as
the client's stall.

## Fix

The last probe is reserved for a batch with a plain write. A batch that gets no probe is announced
again together with the writes queued behind it, so one check covers them all, and the plain write's
reply permits new probes. The stall timeout starts only with a check's first probe.

## Cost and remainder

A batch of only FUA writes has three probes, and then waits for any reply of its connection.

If plain writes wait too, as for an offline slice, they can use all probes. The next write that needs a
check, and the writes behind it, then wait for any reply, such as that of a read. Skipping the check
would let an abandoned write through. TCP keepalives were rejected by reasoning: a closed socket with
unsent data acknowledges them too.

## Tests

`WriteGateTest.*`. Its `WaitingPlainWritesDelayNoOtherWrite` is expected to fail.
