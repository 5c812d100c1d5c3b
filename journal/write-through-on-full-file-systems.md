# A write-through write hangs when all pool file systems fill together

**Found by** an independent test of a deployment. Another file took most of each pool node's file system. The write that met the
full file systems got no reply instead of `ENOSPC`, while the nodes logged failed and successful commits in turn.

**Cause**, from reading. The space check passes, because the shards are below their capacity and their last commit succeeded. The write
then enters the slice's log. `RecordCommitter::finish_write` sends it again after every failure, including `kNoSpace`.

**Open.** Replying with `ENOSPC` there would be wrong: the record is ordered in the log, and a mirror or one pool replica may
have it, so it could appear later. A fix must either allocate the file's blocks before the space check grants them, or abort
a record on all copies. Neither was attempted.

**Test.** `test_the_write_that_fills_every_file_system_gets_enospc` is expected to fail. It is not strict, because a write that
arrives just after another commit has failed is refused in time.

**Also open.** In that state a volume can be deleted, but 90 s later the file systems were still full and the write still waited.
The build from before map changes waited for a stored copy returned no space either. The cause was not analysed.
