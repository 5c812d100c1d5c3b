# Waiting writes kept a host's memory from its other requests

**Found by** an independent test of the clients. With one pool node left, 48 queues of a host each had two FUA writes of 16 MiB waiting.
A request of 32 MiB from the same host to another volume got no reply in 30 s.

**Cause.** At a host's limit of 256 MiB, a shard closed whichever connection had just received input. The waiting writes kept their memory,
so no request that was larger than the rest ever arrived whole.

**Failed fix.** Closing the connections with the oldest input let that request pass. An independent test of it then sent 48 writes of 32 MiB
at 1 Gbit/s, without any fault. The connections kept closing each other, and 14 to 21 writes completed in 60 s, against all in 17 s before.
That is worse than the bug, so the change is undone, and the bug is open. Only connections whose requests have arrived whole should be candidates.

**Tests.** `AuthenticationTest.MemoryLimitKeepsTheEarlierFrames`. `IdleConnectionsLeaveMemoryForANewFrame` is expected to fail.
