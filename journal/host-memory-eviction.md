# Waiting writes kept a host's memory from its other requests

**Found by** an independent test of the clients. With one pool node left, 48 queues of a host each had two FUA writes of 16 MiB waiting.
A request of 32 MiB from the same host to another volume got no reply in 30 s.

**Cause.** At a host's limit of 256 MiB, a shard closed whichever connection had just received input. The waiting writes kept their memory,
so no request that was larger than the rest ever arrived whole.

**Fix.** It closes the connections with the oldest input. Three writes and reads of 32 MiB then took 10.5 s in one run on four busy cores,
because the waiting writes are still sent again and again.

**Test.** `AuthenticationTest.MemoryLimitClosesTheConnectionWithTheOldestInput`.
