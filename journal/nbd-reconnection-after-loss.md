# A returning NBD client read rolled-back data

Found by independent tests of the clients and of the environment. QEMU stayed running through an
accepted loss, reconnected, and read the state from before its acknowledged write without an error.
That happened over TCP, and on a Unix socket if the agent had its own PID namespace.

## Cause

A TCP client cannot be told from a restarted host, so the acceptance renewed its attachment instead
of refusing it. `SO_PEERCRED` gives process 0 for a peer outside the namespace, which counted as TCP.

## Fix

Nothing is renewed. Two clients are certainly the same, certainly different, or possibly the same
(`compare_clients`), and the last case is refused until `volume detach`. Related holes are closed too:

- A process ID counts only within the machine and namespace that recorded it.
- An attachment that is still open in the map counts, since its server may not have seen its end.
- An unknown client's connection no longer erases an interrupted attachment. One `qemu-io` run did
  that on behalf of a guest that had not returned yet. Such attachments merge into the oldest, so
  they do not accumulate.

The same tests found that `recover` did not refuse under a process that had reconnected twice. The
first reconnection erased the only record of its age. The successor now inherits it as `first_version`.

`host delete` erased the host's attachments, so QEMU returned unnoticed after the host was created
again. They now stay, and match the clients of any host
(`AttachmentTest.ClientOfADeletedHostMayReturnAsAnotherHosts`).

`recover` also missed a TCP client that had reconnected since the loss, because only a certain match passed its age on.
A possible match now does (`test_recover_refuses_under_a_tcp_client_that_has_reconnected`).

## Cost

After an accepted loss, a host whose TCP client or `nbd-client` ended without disconnecting needs
`volume detach`, even if it has rebooted.

## Tests

In `test_nbd_returning_clients.py`: `test_tcp_client_that_was_away_during_a_recovery_cannot_reconnect`,
`test_client_outside_the_agents_pid_namespace_cannot_reconnect_after_a_recovery` and
`test_recover_refuses_while_a_process_that_has_reconnected_twice_is_attached`.
