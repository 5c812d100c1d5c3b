# An agent finished the writes of a killed NBD client after its successor's

**Found by** an independent test of the clients. A process with an NBD connection was killed while its agent was paused, or, without any
fault, during long `WRITE_ZEROES` requests. A new library queue or another host then wrote and flushed the blocks, and all 32 writes were replaced.

**Cause.** The [rule for ended processes](writes-of-ended-processes.md) took the agent for the writer. The agent is still running, so it repeated
refused writes, sent waiting ones with a newer `shard_time`, and went on with a long trim. The [rules for siblings](nbd-abandoned-writes.md) order only NBD
connections of one host.

**Fix.** Before each attempt of a write or a trim, the client asks its handler whether the request is abandoned. For NBD it is if the connection has ended
or its socket reports a hangup, without `DISC`. The attempt then has no `shard_time`, so the home refuses it, and the next one cancels the write.
That round trip lets the server read a `DISC` that follows the write. The cancellation also stops earlier attempts, on which the siblings rely.

The first version cancelled after any refusal. An independent test of the fix showed that an ordinary refusal then cancelled 19 of 200 writes whose `DISC` was
still unread. `test_refused_write_before_a_disconnect_request_is_executed_after_a_close` covers that.

Asking only after a refusal would not be enough: one refusal renews the time for every write that waits for credit.

**Cost.** Two or three system calls per write. With fio's 4 KiB writes at depth 32 through an agent, on six shared cores and built with `-O1`,
alternating runs gave 45,100, 40,400 and 30,300 ops/s before, and 39,200, 35,700 and 28,000 after. One check per batch would be cheaper,
but a reply that is read after the check can be newer than the client's end.

**What remains.** The protocol requires that the writes before `DISC` are executed, even if the client exits without waiting for them.
`test_write_before_a_disconnect_request_replaces_none_of_a_new_queue` is expected to fail. Over TCP, the server learns of the client's end only
when it reads the end of the stream or gets a reset. Closing that gap would need a round trip to the client for every write.

**Test.** `test_writes_of_an_ended_client_replace_none_of_a_new_queue` fails without the fix.

**Also open.** The test of this fix found that a connection with an idle sibling loses 3 to 20 of 32 unacknowledged writes before its `DISC`, if its client closes
without waiting for the replies. Earlier builds of 0.3.0 do too. From reading, `WriteGate::close` drops the writes that still wait for their announcement. No fix was tried.
`test_writes_before_a_disconnect_request_are_executed_beside_an_idle_sibling` is expected to fail.
