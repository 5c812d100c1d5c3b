# Writes across slices exhausted the credit

**Found by** an independent test of the [space reservations](space-reservations.md). With etcd and one of two pool nodes
down, the 24th overwrite of the same 1 MiB across a slice boundary hung. Release 0.2.0 completed 500.

**Cause.** An intent takes credit for its payload and its parts, and each part takes credit again in its own home. The
end of the intent returned nothing, and only a reply of the pool shard refilled the credit.

**Fix.** The end of an intent returns its claims to the credit. The sum of held blocks and credit does not grow, so the
pool shard has that space reserved. Three cases are still left to the pool shard's reply:

- The amount above the credit limit. That limit is 0 while a demand is queued, so the demand cannot starve.
- A resumed intent, whose claims were never granted.
- An overdrawn account, whose waiting parts the reply wakes.

**Cost.** No message or format changes. Speed was not measured.

**Test.** `SpaceReservation.OverwritesAcrossSlicesDoNotExhaustTheCreditOfAnUnreachableShard`.
