# A killed library process overwrote its successor's data

Found by an independent test for data loss. A process was killed with a write in flight. Its successor
wrote, flushed and read the block, and the old write then replaced it. The old write had waited either
in the kernel's TCP buffer, or in an intent whose mirror was paused.

## Cause

The agent closes its predecessor's sessions by name. Several library processes may share a client file,
so the library closed none, and a dead process's session stayed valid for 24 hours.

## Options

| Option | Verdict |
|---|---|
| Close the sessions whose process ID has exited | Not built. It fails across containers and machines. |
| Close the sessions that do not answer in time | Not built. A paused process would get errors. |
| Wait for the fence of `session close` | Not built. It would make an open queue depend on etcd and on other volumes. |
| Refuse the other sessions' older frames | Chosen. A running process repeats its writes, and a dead one cannot. |

The map version that opens a queue becomes the `barrier_version` of the other library sessions that may
write the same volumes. An intent that has already started must complete, so the new queue's first write
to each volume also waits for a barrier, which travels like a flush.

## Cost

- That first write takes one more round trip to every controller shard, and waits while any slice is offline.
- Other library processes repeat the writes that they have in flight. One that takes longer to reach its
  home than the interval between other processes' opens is repeated until they pause.
- The map change has one entry per affected session.

A queue that was open before the other process ended is not ordered after it, and neither is an NBD
connection. They need `session close`.

## Tests

`LibraryRestart.*`, and `test_write_of_an_exited_process_does_not_replace_that_of_its_successor`.
