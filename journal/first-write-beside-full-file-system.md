# A plain write waits instead of failing beside a full file system

An independent test of the pool filled the file system of one of two nodes. The first plain write of an NBD connection
then had no reply within 30 s, with nothing dirty and both replicas in sync. It should succeed or get `ENOSPC`.

This is open. The cause was not traced, and no fix was tried.
`test_the_first_writes_of_a_connection_get_replies` is expected to fail.
