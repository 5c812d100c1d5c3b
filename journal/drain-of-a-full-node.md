# `pool drain` hid that a node's file system was full

An independent test of the pool filled one file system of three, drained that node and killed all nodes. Slices stayed offline
afterward, although two nodes had space.

The rules that [bypass a full node](full-file-system.md) test its drain reason. An administrator's drain replaced that reason,
and a draining node never set it.

`DrainReason::kAdministratorAndFull` now records both, in either order. It becomes `kAdministrator` at a restart or once the errors
have ended. A node that is drained as slow also becomes drained as full. A separate flag would have changed the map's layout.

Cost: a node that is already draining waits as long as any other before its replicas become retained, 3.5 failure timeouts.

Tests, in `FullFileSystem`: `ReplicaThatAnAdministratorDrainsIsBypassedToo` and `DrainOfAnAdministratorOutlastsTheShortage`.
