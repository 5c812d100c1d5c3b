# Keeping an NBD client on its volume

## Problem

An NBD client knows its volume only by name. In 0.1.0, `volume rename disk old`, `volume rename
restored disk` and a restart of the agent made a running QEMU overwrite `restored`. After a plain
rename QEMU hung, and no log said why. The server cannot tell a reconnecting client from a new one.

## Options

Only the chosen one was built.

| Option | Outcome |
|---|---|
| Never reuse a name | Needs no state about clients, but forbids restoring a volume under its old name. |
| Ask the servers for their connections at each rename | Misses the dangerous client: the one whose server is down. |
| Allow the rename, and refuse the export after a restart | The new volume becomes unusable at some later restart, long after the command that caused it. |
| Record each connection in the map, and refuse the command (chosen) | The error reaches the administrator who caused the conflict. Each connection costs a share of two map changes. |

A name cannot be reused while a client of its deleted volume is connected, which 0.1.0 allowed.

## Cost

600 Python threads each connected to its own volume and wrote one block, on a local cluster of three
controllers. Each figure is one run on a 32-core machine with a load average above 70, and this
version was built with `-O1`, so the times show only the order of magnitude.

| Through | 0.1.0 | With attachments | Map versions, dirty marks included |
|---|---|---|---|
| One agent | 0.45 s | 0.52 s | 28 |
| Three controllers' ports | 0.41 s | 0.48 s | 39 |

600 separate agents were not measured.

## Wrong guesses

- The first design let any new connection of the host replace an interrupted attachment. A
  `qemu-io` run would then release the name of a guest that has not reconnected yet. On a Unix
  socket the process ID now decides. TCP offers nothing comparable.
- Serving known volumes without etcd looked harmless. But an agent that is cut off from all
  controllers also times out, with a map of any age. Its requests now wait for one controller's
  reply, and the name is looked up again.
- `qemu-img convert` defaults to the cache mode `unsafe`, so the documented command seemed to need
  `-t writeback`. It left no dirty bytes without it.
- A client that had reconnected counted as new, so `recover` accepted a loss under it, and after a further
  reconnection it read rolled-back data. Refusing `recover` for every interrupted attachment would need a
  `volume detach` after each power failure of a site. The server refuses the returning process instead.
