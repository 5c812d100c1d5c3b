# Interruption marks and pinned export names

## Problem

An NBD client that reconnects repeats its unanswered writes, and looks exactly like a new client. Release 0.3.0 told them apart by the process ID
of a Unix socket's peer. [Each correction](writes-across-grants.md#a-reconnection-after-a-fence) of that guess opened another case.
On real processes, QEMU repeated a write from before a `rekey` over a later one. So did a client outside the agent's PID namespace after a fence, and any client
if the other writer was an administrator. The exit of a proxy released the names of clients that were still running.

## Options

Only the last two were built.

| Option | Outcome |
|---|---|
| More rules for process IDs | TCP and proxies have no usable process, and a restarted container reuses both the ID and the namespace. |
| Record whether a write was unanswered | The server that knows may be the one that crashed, and the write may still be in the client. |
| Only pinned names | Needs no trust in the operator, but breaks every URI, and each fence changes the name. |
| Every client is unknown, and leaves a mark | Keeps the URIs. It costs one `--detach` after a fence, a loss or a name's reuse. |
| Pinned names beside the plain ones | For virtual machines and proxies. |

## Decisions

- **The refusal is computed, not stored.** A writable mark is outdated if it is older than the grant, the host's key or its last fence. Raising each grant's
  `min_open_version` would do the same for new events. But a host that 0.3.0 had fenced or rekeyed would stay unprotected, and the map already has all three versions.
  So stored attachments need no conversion.
- **An open connection counts like a mark.** Its client may have given it up behind a paused server. The cost: after a revocation and a new grant, the old connection must
  disconnect before a new one opens. 0.3.0 allowed both at once.
- **Marks merge into the one that ended last,** which keeps the oldest version. A request names the marks that it erases by their IDs, so a delayed one finds its mark
  gone and erases no newer interruption. That replaced a check of its own.
- **A deleted host's marks refuse only later grants.** In 0.3.0 they counted for every host. With the stricter rule, deleting a failed machine's host would then have refused
  its successor's guests at their next reconnection.
- **`host delete --detach` keeps the mark of a connection that it ends.** The option is also the only way past the guard, so it does not show that this client is stopped.
- **A pinned name is checked once, against the map that has its attachment.** Every later fence or `rekey` closes the session, and a later grant is newer than the handle,
  so homes need no new check.
- **A superseded connection gets `EPERM`, and stays open.** After a close, QEMU would reconnect, become the newest writer and repeat the write.
  The flag is on the older attachment, so it outlasts the newer connection. The newer one's first write waits until its client library has adopted that map version,
  which the write then takes to the home, and the home's challenge to the older server. Without an older connection it needs no map change.
- **A front end handles a challenge only after adopting its map version.** That was assumed at first, but clients answered challenges at once, to save a round trip after a takeover.
  The superseded connection's server then confirmed by its old map, and the delayed write replaced the later one in 3 of 12 runs on real processes. The library still answers at once.
- **`volume attach` commits a map version,** or two calls on an idle cluster would print one name for two clients. Concurrent calls can still share a version.

A mark of a client that has reconnected and sent `DISC` stays: its two connections may have been two clients. Two expected failures asked for its release.
They now use a pinned name, which leaves nothing.

## A grant beside a revocation

A delayed grant must not undo a newer revocation. A volume recorded only its last one, and the one before became a restriction of its whole host, which refused
unrelated grants. Each volume now lists its revocations until their receipts expire. The first attempt listed them per host, and its two bytes for each of 600 hosts
broke the test that keeps hosts and grants below 32 KiB.

## Tests

`test_nbd_later_grant.py` runs QEMU with a pending write through a `rekey`, a fence, a revocation and a host's replacement, by both kinds of name.
`test_nbd_pinned_names.py`, `test_nbd_returning_clients.py`, `test_host_commands.py` and `AttachmentTest` cover the rest.
