# A fenced host could get a controller evicted

**Found by** an independent test of access control.

**Symptom.** A fenced host pipelined 1.2 million forbidden commands over 200 connections to one control
port. The other nodes evicted that controller as silent.

**Cause.** The control loop serves its sockets in turn, so each heartbeat waited for 200 connections of
the host. The existing rate limit covered only the requests that change the map.

**Fix.** All connections of a host to a control port share a rate of 4 MB/s, after a burst of 1 MB. Beyond
it, the loop stops reading them. Closing them was rejected, because an agent's barriers and a library's
reports can be frequent too, and must only be delayed.

**Cost.** A host's own control requests wait behind its flood.

**Test.** `ConnectionsShareOneInputRate` in `tests/unit/control/host_flood_test.cpp`.
