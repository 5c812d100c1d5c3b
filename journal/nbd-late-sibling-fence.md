# An open NBD connection needed etcd because of a sibling that had ended

Found by an independent test of the fix for [abandoned writes](nbd-abandoned-writes.md). A controller
with a sibling connection crashed, the cluster became healthy, and etcd then stopped. The remaining
connection's first write since the crash hung.

A write waits until the writes of its siblings' closed sessions are final. That fence needs etcd and
every slice, and only a write started it. Now the server starts it for each of its writable volumes as
soon as a map shows the closed session.

It costs one map version per affected volume and session, even if no write follows. A write still waits
if etcd fails between the close of the session and the end of the fence.

Test: `ReconnectionTest.ClosedSiblingIsFencedBeforeTheNextWriteNeedsTheDatabase`.
