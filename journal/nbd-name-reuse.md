# A client that closed its connection came back to another volume

The manual listed this as not covered, and an independent test of the clients showed it for a
[connection that was opened without etcd](nbd-stale-handshake.md).

Any close by the client erased its attachment, and so released the name. But QEMU and the kernel also
close a connection in order to reconnect. They send `NBD_CMD_DISC` only when they detach, so now only
that erases the attachment. After any other end it stays until the process has exited or, if that is
unknown, until `volume detach`. A connection that outlives the process that opened it makes its client unknown,
because the process that reconnects for it is another one.

The cost is a `volume detach` before the name of a killed TCP client's volume is reused. `bench` and
the test harness now send `NBD_CMD_DISC`.

The same test found that `volume detach` succeeded without effect if the client's agent was dead
too, since its session is still open. It now fails, and names `session close`.

Tests, in `test_nbd_returning_clients.py`: `test_tcp_client_that_only_closes_keeps_its_name_beside_other_clients`,
`test_running_unix_client_that_only_closes_keeps_its_name` and `test_detach_names_the_session_of_a_dead_agent`.

## Clients that share a process

Any new connection of a process counted as the reconnection of its interrupted one. Behind a proxy, one client's
`NBD_CMD_DISC` therefore released another's name. Now an attachment that has replaced another is only interrupted by
`NBD_CMD_DISC`. The cost: a QEMU that has reconnected keeps the name of an unplugged disk until it exits, or until `volume detach`,
and is refused after an accepted loss (`test_disconnection_of_a_client_that_has_reconnected_releases_its_name`, expected to fail).
Test: `test_second_client_of_a_process_leaves_the_name_of_the_first_reserved`.

A proxy that exits before its client still releases the name, and hides the client's age from the check after a loss. The agent sees the same
bytes, the same close and the same exit as from a killed client. The only safe rule is never to release a name without `volume detach`. Every
killed QEMU would then block the reuse of its name, and its successor after an accepted loss, so the manual requires a proxy that outlives
its clients instead. `test_client_keeps_its_name_through_the_exit_of_its_proxy` is expected to fail.

That rule was then tried, by treating no process as exited. The name survived the proxy's exit. But both cases of `test_exited_unix_client_releases_its_name`
failed, and the client still reconnected through a new proxy after an accepted loss, since that is another process. Refusing it would refuse every
crashed client's successor too. The attempt was dropped.
