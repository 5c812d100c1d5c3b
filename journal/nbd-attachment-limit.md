# No client could reconnect at a host's attachment limit

Found by an independent test of the clients. With exactly 4,096 connections, a restart of the agent
left 4,096 interrupted attachments, and the limit refused the connections that would replace them.

The limit now counts open attachments, and a host may have twice as many in total. The cluster's
limit still counts both kinds, because it bounds the size of the map.

Test: `AttachmentTest.HostCannotExceedItsLimit`.
