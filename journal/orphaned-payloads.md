# A loss of caches leaked payloads

**Found by** an independent test of pool space. It erased the caches during 32 MiB writes, accepted the loss and trimmed
every volume. The pool did not become empty.

**Cause.** Payload blocks are destaged like data, but locks and intents are not. Only an intent, or the undo of its first
lock, deletes a payload.

**Fix.** The reply to `kPoolRecover` lists the stored payloads. The new home gives each one that has no intent or lock a
lock, which the usual undo removes together with the payload. A list in the home's memory would have been lost at the
next move, whereas a lock is copied with the slice.

**Cost.** Requests for the write's first block wait for that deletion.

**Test.** `SpaceReclamation.PayloadOfAnIntentThatWasLostWithTheCachesIsDeleted`.
