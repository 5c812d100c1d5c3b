# SIGTERM to evicted controllers

An independent test of data loss found it.

Two of three controllers had been evicted when all nodes got SIGTERM. They exited at once, and the power-off lost the
slices of which they had both copies.

An evicted node waited only for slices that had a home, and a node that was shutting down never asked for admission.
The other nodes waited only for copies on nodes that were up. Now an evicted controller waits for all its copies, and
joins again if one of their slices has no home. The nodes of a stopped cluster wait for those slices too.

That needs etcd and the pool. Without them, the [cache image](cache-image.md) keeps the data.

Cost: if both holders of a dirty slice are really dead, the site's shutdown waits 30 s for them.

Test: `Shutdown.EvictedControllersReturnToDestage`, which fails without either rule.

A later change of the start's timing made `DrainTest.PoolNodesOutlastTheShutdownOfManyControllers` fail. With slow commits,
four of 35 nodes lost every compare-and-swap for 30 s, and gave up as if etcd were down. Another node's commit now counts as progress.
