# A takeover stalled writes at the dirty block limit

**Found by** an independent load test. With a crash every 25 s, the longest stall was 7 to 9 s, against about 1 s with 0.1.0.

**Cause.** A survivor inherited dirty blocks, but not the failed controller's share of the limit, so all its writes
stopped until it had destaged the excess. Each destage reply retried the waiting writes of every home, an iteration
sent only 32 blocks, and each pass took up to 256 blocks of every home, far more than was needed.

**Fix.** With [reservations](space-reservations.md), inherited blocks bring their space and take no credit. A waiting
write is woken once, by its own grant. While writes wait, destage has no limit per iteration, and a pass takes a 16th of
a home's dirty blocks, only for the pool shards that ask for it. Dividing the old limit among the live controllers had
been tried: it left stalls of 4 s, and forgot the blocks of offline slices.

**Cost.** None known.

**Tests.** `SpaceReservation.TakeoverInheritsTheSpaceOfTheDirtyBlocks` and `DestageRepliesDoNotRetryEveryWaitingWrite`.
