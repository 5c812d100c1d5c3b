# A shutdown's destage started again at each failed connection

**Found by** random site shutdowns in the simulator, after the [destage to an unconfirmed replica](absent-pool-node.md#a-shutdown-before-the-confirmation) was added.

**Symptom.** Without etcd and with one pool node left, the last controller never exited once its mirror had. A scenario then showed
that a long destage to a confirmed replica did not complete either, and never had.

**Cause.** The home kept activating the mirror, which cannot be evicted without etcd, and restarted at each refused connection: at least every 100 ms.
That dropped the marker's attempt. Blocks that only one replica has taken stay dirty, so the next attempt began with all of them.

**Fix.** During a shutdown, a home activates a follower only on an established connection. A first fix did not count a destage to an unconfirmed
replica as progress. That ended the shutdown, but left a long destage incomplete, and is removed.

**Cost.** During a shutdown, an activation on a new connection starts up to one tick later.

**Tests.** `Shutdown.LongDestageToOneReplicaEndsAfterTheMirrorHasExited` and `EndsWithAnUnconfirmedReplicaAfterTheMirrorHasExited`.
