# A half-open connection blocked the reconnection by an old name

**Found by** an independent test of the clients. It renamed an attached volume, dropped the client's packets to its controller, and
reconnected to another. The old name was refused for 30 s in one run, and for the whole 130 s of another.

**Cause.** Only an interrupted attachment made its old name valid, and the old server had not noticed the interruption.

**Fix.** Every attachment of the host does. The name is reserved for that volume in both cases.

**Test.** `test_nbd_old_names.py`. A unit test had required the refusal beside an open connection, which a server cannot tell from a
half-open one. It now requires the refusal after the last attachment's end.

The test's last step failed in 1 of 8 runs under load. It opened the old name right after both `DISC`s, which a server
answers before the map has erased the attachment. That open reaches the right volume, so the test now waits for the erasure.
