# A superseded connection's writes were still acknowledged

**Found by** an independent model-run test of the clients.

**Symptom.** After the newer connection of a pinned name had written, the older one, at another agent, wrote two other blocks without `EPERM`.

**Cause.** Only its own server refuses those writes, and an idle agent got the map up to 1 s late. A home challenges only writes that conflict.

**Fix.** The older connection's server reports in the map that it has finished its last write, and the newer one's first write waits for that.
The wait ends after 5 s [of silence](superseded-connection-throttled-writes.md), because the old host may be gone. A silent server can then still write blocks that nobody has rewritten, until it has the map.
If it is a [sibling's](nbd-order-through-the-map.md), it has usually lost its session by then.

**Rejected.** Closing the silent server's session on any host: one host could then end another's connections to all volumes. A check in the homes:
it adds work to every write, and a forwarded one has the forwarder's map version.

**Cost.** One more map version before that first write, and 5 s if the old host has failed and still has its session.

**Tests.** `NbdOrder.SupersededConnectionWritesNoOtherBlock` and `NbdOrder.IdleAgentReportsBeforeTheHandshakeEnds`.
