# A revoked write used a later grant

Found by an independent test of access control. A write waited in a paused agent while the volume's
grant moved to another host and back. It then replaced the other host's data.

## Cause

The home compared the grant only with the frame's map version. It refused the first attempt, but the
host repeated the write with its newer map.

## Fix

The version of the first attempt is not enough: an agent may adopt the new map before it reads the
write from its socket. Only the handle's `open_version` is known to precede every write. So a grant has a
`min_open_version`, set when it is created or made read-only, and older handles get `EACCES` for writes
and trims. A session that was opened later holds no older write, and is exempt.

A later independent test opened the handle under a read-only grant. Its delayed write passed once the grant became
writable. That change now sets `min_open_version` too (`HostTest.HandleOfAReadOnlyGrantCannotWriteUnderALaterGrant`).

## A reconnection after a fence

Another independent test of the clients fenced the host first. That closed QEMU's connection without an error for its write. After
the volume had moved away and back, QEMU reconnected, got a new `open_version`, and repeated the write over the other host's data.

The server now refuses a writable export to a known process that has a writable attachment from before the grant, if that one's session is closed.
Such a process needs `volume detach`, even if it had no write in flight. `test_reconnection_after_a_fence_cannot_use_a_later_grant` fails without that.

An independent test of this fix found two mistakes in it. It missed the attachments of a host that had been deleted and created again. It also counted
one that its client had closed long before, so an ordinary restart of the agent refused a process that had correctly opened the volume again.
`test_nbd_later_grant.py` has a test for each. A third stays: a restarted container can reuse both the process ID and the namespace's inode, and its new
client is then refused until `volume detach`. That is better than the lost write. It has no test, because the reuse of an inode cannot be forced.

The same test replayed a write after only a fence and an `unfence`, over that of a host with a `--shared` grant. `unfence` now renews `min_open_version` for every
volume that another host can write. Library handles are not affected, because they need a new queue anyway. `test_reconnection_after_a_fence_cannot_write_a_shared_volume`
fails without that. A writer that has no grant at the `unfence` is missed. Renewing every grant would cover it, but end every virtual machine of a host that was fenced by mistake.

A test of those corrections found two more. A reconnection replaced a dropped attachment instead of its own half of the time, and its own then refused the process
under a later grant. Dropped attachments now come last (`test_process_that_has_reconnected_opens_its_volumes_under_a_later_grant`). And an unknown client of the host that
opens the export marked the fenced attachment as dropped, which ended the refusal. It now leaves a known client's attachment alone
(`test_unknown_client_does_not_end_the_refusal_of_a_known_one`).

A last independent test found no new loss, but three more ways around the refusal, which earlier builds have too: an agent with another host name, a `rekey` instead of
a fence, and a `--shared` grant that follows the `unfence`. It also found two costs. The attachment that is no longer dropped makes new connections wait while a slice is
offline. And a process that reconnects 32 connections at once is refused under a later grant, because each replaces one of only 16 predecessors. None of these five has
a test or an attempted fix. Each correction of this check has opened another case, because attachments do not record whether a write was unanswered.

It stays open for unknown clients, and that case of the test is expected to fail. Refusing every client that may be the old one would also refuse
a host after its reboot, and so stop each move of a volume back to it. Counting attachments that their clients closed would refuse a process that correctly opens the
volume again after `EPERM`.

## Cost

After a revocation and a new grant, a library user must open the volume again, and an NBD client must
reconnect, before they can write. Reads work at once.

## Tests

`HostAccess.RepeatedWriteFromBeforeARevocationFailsAfterANewGrant`, and
`test_handles_from_before_a_revocation_cannot_use_a_later_grant`.
