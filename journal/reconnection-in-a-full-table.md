# A restart of the agents refused clients at half of the attachment limit

**Found by** an independent model-run review.

**Symptom.** With 8,400 volumes open by plain names, one restart of each agent refused the last 416 clients.

**Cause.** A reconnection needed an entry beside its own mark, and the table has 16,384.

**Fix.** In a full table, a connection takes the entry of its mark, with the mark's open version. It becomes a mark again however it ends,
because the old one may have been another client's. A controller of 0.4.0 would erase it at `DISC`, so this needs cluster version 5.

**Rejected.** Not counting such connections, which doubles the table in a map of limited size. Always taking the mark's entry: `volume detach` cannot erase it while the connection is open.

**Cost.** A scan of the table per connection while it is full. Clients without a mark are still refused then.

**Test.** `AttachmentTest.ReconnectionTakesTheEntryOfItsMarkInAFullTable`.
