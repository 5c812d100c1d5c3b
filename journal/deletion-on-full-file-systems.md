# Deleting a volume may free no space on full file systems

An independent test reported it, and a first attempt in the simulator did not reproduce it. Two pool nodes of 256 MiB, each on a full tmpfs, do:

| Deleted volume | Result |
|---|---|
| 100 MiB, with no request waiting | The space returned. |
| 100 MiB, with a write waiting | Writes succeeded after about a minute. |
| 8 MiB | No space returned within 20 s when idle, and no write succeeded within 100 s. |

From reading the code, there are two causes:

- The log's next slot is fixed and lies in a hole, so free segments help only once they have returned to the file system. That takes
  10 failure timeouts, and 120 while hosts send requests.
- Only a checkpoint releases the segments that were written since the last one. A deletion starts none, and it would need space.

This is open, and no fix was tried. Returning segments at once after `ENOSPC` would shorten only the first wait, and would
give them to whatever has filled the file system. The second needs allocated space for a checkpoint.

`test_deleting_a_volume_frees_space[after_the_checkpoint]` is expected to fail.
