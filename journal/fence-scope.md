# One waiting write stopped every fence and every starting agent

Found by independent tests of the clients and of access control. One of two pool nodes failed while a
FUA write was in flight, and that write's session was then closed. From then on every `host fence`
timed out, and no agent that started served even a read. One offline slice stopped agents likewise.

## Cause

A shard reported one fenced map version, which stood still while any revoked write was unfinished.
An agent opened its session only after that version covered the close of its predecessor's.

## Fix

The version now advances, and comes with the sessions and volumes of the unfinished writes. A request
waits only for those in its scope (`control/fence_tracker.cpp`). The map forgets a closed session's
host, so each controller remembers the last 16,384. An unknown session counts as every host's.

An agent serves as soon as the close is committed. Only the writes of each volume wait, for that
volume's old writes. `volume detach` waits for them too, because it erases the record of that wait.
The cost is one more map change per NBD session, and one per volume whose client was interrupted.

## A new grant ended the wait

An independent test of the clients suspected this from the code, and a scenario confirmed it. A write counted as revoked only while its host
had no writable grant. A concurrent `host grant` therefore let `revoke` or `grant --read-only` return while a write across slices
was still being staged. A write that began before its host's current grant now counts as revoked
(`HostAccess.NewGrantDoesNotEndTheWaitOfARevocation`).

## What still waits

- A fence, and the writes of a restarted agent, wait for an offline slice: both of its copies may be cut off together with the host,
  and acknowledge its writes after the fence. Commit 6fac28c let a fence pass the slices without a block of the host's volumes.
  An independent test then created a host of the same name while `host delete` waited. The command returned, and the old host
  went on writing. Extents are hashed, so only small volumes had gained, and the commit is reverted.
- No connection opens without etcd, for [safety](nbd-stale-handshake.md). The agent now logs that.
  `test_agent_that_starts_without_etcd_serves_reads` is expected to fail.

## Tests

`test_waiting_write_of_a_closed_session_delays_only_its_own_volume_and_host`,
`test_agent_that_starts_while_other_slices_are_offline_serves_reads` and `FenceTrackerTest`.
