# A controller's heap after many deletions

A test had suggested 270 bytes of growth per deleted volume. To check, a cluster with 2 controllers created and deleted empty volumes, 2,000 at a time.

| Volumes deleted | A controller's anonymous resident memory |
|---|---|
| 2,000 | 124.4 MiB |
| 14,000 | 128.7 MiB, or 380 bytes per volume |
| About 85,000 | 132.9 MiB |

Resident memory was the wrong measure. Over the next 20,000 volumes, the bytes that `malloc_stats` reports in use grew by 3 per volume in that
controller, and by 1 in a pool node. The early growth fits the map's history of up to 2 MiB and the allocator's free lists, but was not attributed.

From reading, three tables do keep an entry for a deleted volume that had requests. They were not measured:

| Table | Entry for | Freed |
|---|---|---|
| `DurableWriter::exposed_versions_` | Each home that stored a lock or payload of the volume | At the slice's next epoch |
| The client's `settled_versions_` | Each session that used the volume | With the session |
| The client's `reported_damage_` | Each handle that reported damage | With the session |
