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

## Cost

After a revocation and a new grant, a library user must open the volume again, and an NBD client must
reconnect, before they can write. Reads work at once.

## Tests

`HostAccess.RepeatedWriteFromBeforeARevocationFailsAfterANewGrant`, and
`test_handles_from_before_a_revocation_cannot_use_a_later_grant`.
