# An agent's restart during a migration corrupted the guest

**Found by** an independent model-run test of the connectors.

**Symptom.** A guest read with `O_DIRECT` during a live migration, and the source's agent was then restarted. On the destination, 6,652 to 11,776 of 16,384 blocks
had the buffer's previous contents, and the guest wrote them to its disk.

**Cause.** When the socket closes, QEMU clears `started` before `vhost_dev_stop`, so it skips the last read of the dirty log and frees it. Every page that the agent
had written since QEMU last read the log was never sent again.

**Fix.** There are two cases.

| The agent | Rule |
|---|---|
| Returns before the migration ends | QEMU enables logging before it sends the log only when it starts a device during a migration. The agent then sets the bit of every page of the guest's regions. Bits outside them would make QEMU mark the wrong memory. |
| Stays down | Only the destination can act. Bit 15 of the used ring's flags is set before the first request is published under logging, and cleared by a stop or by the end of logging. QEMU always sends the used ring after a disconnection. A destination refuses a ring with that bit. |

**Rejected:** refusing every started ring without the stop mark. That would also refuse an idle guest whose agent was down for the whole migration, whose memory is correct.

**Cost.** A migration during which the agent restarts copies the guest's memory once more. Each publication has one more comparison.

**What remains.** A refused guest keeps running without its disk, because a server cannot stop QEMU. A source with an agent of 0.4.0 that stays down sets no bit.

**Tests.** `tests/system/test_vhost_migration.py`.
