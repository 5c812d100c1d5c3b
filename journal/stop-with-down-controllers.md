# A stop that ended by itself

Independent tests of the operator's tools, and of separate machines, found it.

After `cluster stop` had exited with 0, one controller restarted and the other two paused until they were evicted.
Caching resumed, and a power failure lost every later write.

The planner resumed once every controller that was *up* had restarted. A controller that is down gives no evidence that
the power cycle is over, so now every controller in the map must have restarted. A stop that a shutdown made is
unaffected, because its `stop_version` is 0.

Ignoring controllers that were down before the stop was considered. The pause can come first, so that has the same hole.

Cost: while one controller stays away after a power cycle, writes go through to the pool until `cluster resume`.
An independent test showed that they then also wait if only one pool domain is left.

Test: `Shutdown.StopLastsWhileControllersThatHaveNotRestartedAreDown`, which also requires the failure without the rule.

## One controller that stays away

The stop now also ends once more than half of the controllers, more than half of the pool nodes, and every node that is up have
restarted. Pauses cannot produce that, and a power cycle without one machine does.

Test: `Shutdown.WriteNeedsOnePoolNodeAfterAPowerCycleWithoutOneController`.

An independent test showed that one of two pool nodes is no majority, so plain writes waited after such a power cycle. Half of the pool
nodes now suffice. The controllers still need a majority: half of them may be a single failure domain, which cannot cache anyway.

Test: `Shutdown.CachingResumesAfterAPowerCycleWithoutOneOfTwoPoolNodes`.
