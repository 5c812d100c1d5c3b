# Ordering the writes of a dropped NBD connection

## Problem

An NBD client that loses its connection repeats its unanswered write W on another one, gets the
acknowledgement, and writes the block again. The original W may still be waiting in the server, for
example in a retry back-off. To the cluster it is a different request, so completion records do not
stop it, and it overwrites the later write. `TransmissionTest.*WinsWithoutTheRule` shows this.

## Options

None of the rejected options was built, so there are no figures for them.

| Option | Outcome |
|---|---|
| One session per NBD connection, closed when it drops | Exact, but each connection costs two map changes and its own TCP connections to every shard, and none can be opened while etcd is down. |
| A range lock for every write, across the server's threads | Exact for started writes, but puts a shared cache line and a lookup on every write, and does nothing for writes that are still in the socket. |
| All connections of a volume on one thread | Limits a multi-connection client to one core. The export is also unknown when the socket is accepted. |
| Barriers at connect and at close (chosen) | The data path keeps two thread-local counters. The cost is about 4 ms before a new connection's first write, if the volume has other connections. |

## What the first version missed

These were found by reading the code, not by a test.

- It counted only started writes. A connection that has stopped reading because its reads are stuck
  has no started write, does not see the close, and starts its queued write when the reads finish.
  Pending input now counts as an unfinished write.
- Counting it always would let a client that merely leaves replies unread block every new
  connection. That case is exempt, because its close makes the pending send fail.
- A held write that already had its buffer could hold the memory that the older connection needed
  in order to finish. A held write now takes no memory.

## Across servers

0.1.0 ordered only the connections of one server. When a controller paused for 0.3 s and its client
moved to another, the abandoned write could win. `ReconnectionTest.*WinsWithoutTheRule` shows this.
The alternatives below were rejected by reasoning, and none was built.

| Question | Rejected | Chosen |
|---|---|---|
| Whom to ask | Every server: one paused controller or dead agent would delay all hosts. | The controllers that have a session of the same host, and the servers with an [attachment](nbd-attachments.md) of the volume. A host that uses only its agent asks nobody. |
| What has been received | The rule of 0.1.0, four ticks of 1 ms, which assumes that the socket is read in that time. | A byte position: `FIONREAD` plus the ring's undispatched completions. |
| Unaccepted connections | Draining the accept queue and every unfinished handshake at each barrier. | A write that arrives before the end of the handshake closes the connection. |
| Two new connections that wait for each other | Finishing the barrier before the handshake, which would block reads too. | The map version of the attachment orders them. Without etcd, the held input is revoked after 3 s. |
| A client that stalls with queued input | Exempting it, as above. Its writes could still start once it read its replies. | The same revocation. |

Each timeout only chooses between waiting and closing a connection or a session, and both are safe.
