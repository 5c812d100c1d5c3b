# An unlock overtook the part that it should undo

**Found by** following a lead from reading: a refused write across slices keeps its intent ID when its host repeats it, so an
old unlock might release the new attempt's lock.

**The clue.** A coordinator starts the next attempt only after every unlock is answered. An unanswered one remains only if the epoch has changed,
which changes the ID; if the connection has broken, and the participant drops an older connection's requests; or if the coordinator's home
has restarted within its epoch, after its mirror's connection broke. In the last case the old unlock and the new one share a connection.

**Symptom.** That connection's requests did not start in order. In a scenario, a write and every later request for its blocks waited forever.

**Cause.** The participant's scheduler defers large parts, but never an unlock. The restarted home's unlock overtook the abandoned part,
which then took a lock that no coordinator knew of. A next attempt with the same ID adopts that lock, so it takes a new map version, or a host that has ended.

**Fix.** An unlock queues behind a deferred part of its intent.

**Cost.** An unlock searches its volume's deferred reads and parts.

**Test.** `AbandonedPart.UnlockDoesNotOvertakeADeferredPart`. It was not reproduced with real processes.

**Not reproduced.** An old unlock also waits if its home is inactive or its cache is more than 98% full, and is retried at every tick. It could outlast the new
unlock and the next attempt's part only if that cache fell below the 80% that a part needs within one tick.
