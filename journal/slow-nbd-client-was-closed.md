# A slow NBD client lost its connection when a sibling opened

**Found by** an independent model-run test of the NBD fixes.

**Symptom.** A client sent 16 MiB at 4 MiB/s while another connection opened, and the agent closed it for "a stalled write". 0.4.0 did not.

**Cause.** A [barrier](nbd-order-through-the-map.md) counted all time in which it needed input as a stall, even while bytes arrived.

**Fix.** Every 4 KiB of the commands before the barrier restart the 2 s. The total is limited to 20 s, below Linux's timeout of 30 s.

**Rejected.** A restart at every byte: clients that send single bytes would hold new connections, against `WaitsForSeveralSlowClientsDoNotAddUp`.

**Cost.** The new connection's first write waits for the rest of that payload. A payload that takes more than 20 s still counts as stalled.

**Tests.** `ConnectionOrderTest.ClientThatKeepsSendingIsNotStalled` and `WaitForAClientThatKeepsSendingIsBounded`.
