# Writes that waited for the pool stopped a host's other volumes

This was a known gap of the [request ID windows](request-id-windows.md). With one pool node left, two FUA
writes of 32 MiB held all 64 MiB of a connection. Other volumes' large writes to that shard then waited
too, although they needed no pool.

A home now answers `kRetry` to such a write if its connection's unanswered requests exceed 32 MiB. The
host repeats it with the next map version, or after 2 s.

The cost is that the returned writes cross the network every 2 s until the pool can take them. A
forwarder's budget per home is still shared by all volumes.

Test: `HeldResources.WritesThatWaitForThePoolLeaveCreditForOtherVolumes`.
