# A migration's destination could never write

**Found by** an independent model-run review.

**Symptom.** Two QEMU processes shared a pinned name. The source's agent restarted after the destination had connected, and the source wrote.
After the migration, every write of the destination failed with `EPERM`.

**Cause.** The source's new connection superseded all older ones, including one that had never written.

**Fix.** A superseded connection without a successful write is closed instead of failing its write. QEMU reconnects, and is then the newest.
One that has written still gets `EPERM`, or two guests would take the volume from each other for ever.

**Rejected.** Superseding only connections that have written: the first write of one may be waiting in a proxy. Refusing the second handshake: that is the destination's.

**Cost.** One reconnection.

**Test.** `PinnedNameTest.SupersededConnectionThatHasNotWrittenIsClosed`.
