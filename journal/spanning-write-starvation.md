# A write that spans slices starved

**Found by** an independent test of the controller, beside aligned 1 MiB writes, and while its first slice kept moving.

**Cause.** Bulk records share a budget of unacknowledged blocks. After each acknowledgement, deferred host writes took it
before the blocked homes ran, which is where intents and parts wait. Separately, an intent starts again at each epoch.

**Fix.** Blocked homes run first, and arriving bulk writes are deferred until they have.

**Still open.** A write starves while `slice move` moves its first slice again before the write can finish. Keeping the
intent's position would not be enough, because the host also sends the whole write to each new home. A move would have to
wait for the home, and today a swap needs no consent.

**Cost.** One more pass over the runnable homes in a batch that has blocked ones.

**Tests.** `SpanningWrite.DoesNotStarveBesideAlignedBulkWrites`. `CompletesWhileItsSliceKeepsMoving` is expected to fail.
