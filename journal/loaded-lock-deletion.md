# A released lock returned from the pool

**Found by** one of 60,000 random seeds of the simulator. It was not reproduced with real processes.

**Symptom.** In a healthy cluster, every request for one block waited forever, and with it the writes across slices of the same shard.
The block had the lock of a write that had ended two power cycles earlier.

**Cause.** A shutdown with one pool node stored the lock with its marker. After the power cycle a new home loaded the lock, and the coordinator released it.
The deletion of a lock skips the pool if no home can have written there since the write began, which the home derives from the map:
the slice has had one replica, and no marker is void. But the marker of an earlier home becomes void only when the new home's first mirror is in sync.
An unlock before that stayed in the caches, and the next load returned the lock without a coordinator. Staged data and intents use the same deletion.

**Fix.** A deletion goes to the pool if its write began before the home got its copy.

**Cost.** Such a deletion stays in the log until a second replica is up, as it already did once the mirror was in sync.

**Test.** `LoadedLock.DeletionBeforeTheFirstMirrorReachesThePool`.
