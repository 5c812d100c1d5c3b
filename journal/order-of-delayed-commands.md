# A delayed command undid a later one

An independent model-run test of access control held back requests until their commands had timed out. A delayed `snapshot release` ended a later hold, and the schedule deleted the snapshot.
A delayed `host grant --snapshots` undid the later grant without that option, and the host read erased data.

## Cause

Each protection had its own version field and its own check, or none. Holds had none, and a grant recorded only some restrictions.
By reading, `pool set`, a fence, a revocation, a drain, the balancer's pause, a rename, a deletion after an undeletion, and a creation after a deletion had the same gap.

## Fix

One rule covers them (`src/control/request_order.hpp`). A receipt has hashes of what its command set, and of the value. A request is refused if a receipt after its `base_version` has set the same thing to another value.
No request from before the oldest receipt is executed, so that history is complete. A command with more than 16 names records one key for their whole kind.
An independent model-run test showed that this failed 7 of 167 concurrent renames and deletions of unrelated volumes, so requests that check their volumes' IDs now get `ERESTART` for that key.

Commands such as a fence fetch no map, so their `base_version` can precede a command that has already returned. Their refusal is `ERESTART`, and a client that still waits sends a new envelope.
A client that has timed out does not. The others fail with `conflict`.

A version per object was the alternative. It needs a field for each protection and a tombstone for each deleted object, and the next operation would lack one again.

## Cost

A receipt grows by 7 to 90 bytes, and there are at most 1,024. Each such command scans them. The new fields need cluster version 5, so the older checks remain for version 4.

Tests: `RequestOrderTest`, `DelayedRequestTest.WaitingFenceFollowsAConcurrentUnfence`.
