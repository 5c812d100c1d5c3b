# Two upgrade tests failed when they ran at the same time

**Found by** a run of all tests, in which two tests of `test_upgrade.py` failed together.

**Cause.** Both start the same archive of a stopped 0.1.0 cluster, whose map has fixed addresses. One listens at a pool node's address and answers as
0.1.0 would. The other's node probed that address, got the refusal and exited, and the first test then waited for its own node.

**Fix.** Their fixture holds a lock on the archive, so they run one after the other. No assertion or limit has changed.
