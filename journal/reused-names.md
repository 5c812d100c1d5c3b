# A command hit another object with the same name

Independent model-run tests of partitions and of the console found these.

| Case | Cause |
|---|---|
| A waiting `snapshot delete` or `volume rollback` hit another volume of the group, which had taken the name. | The request had only the snapshot's ID, which a group shares. |
| **Purge** on an old page destroyed a newer deleted volume. **Fence**, **Revoke**, **Grant** and two deletions acted on a newer object too. | The API took only names. The other actions compared IDs in a separate request, which left a race. |
| A change of the health reloaded a page with the object that had the name by then. | The page knew only the name. |
| **Set limits** erased a limit that someone else had set. | It sent every field. |

## Fix

`AdminRequest::expected_objects` lists names with the IDs that the sender has seen, and the controller compares them in the map change itself. Snapshot requests, clones, fences, revocations and the deletions of hosts and administrators
fill it. The API takes the IDs as optional parameters, and the console always sends them. The API also compares them before any guard, which covers controllers of 0.4.0, apart from that race.

`volume purge` refuses a name that several deleted volumes have, unless `--id` or `--all` is given. A page stays with its first object, and **Set limits** sends only changed fields.

Routes by ID were the alternative, but would double the API. A host's request for a snapshot group that nearly fills its frame omits the IDs, so that no group becomes too large.

Cost: one more read of etcd for an API call with an expected ID.

Tests: `RequestOrderTest.SnapshotRequestKeepsAnotherVolumeOfItsGroup`, `DelayedRequestTest.FenceAndRevocationKeepANewerHostAndVolume`, `test_reused_names.py`, and in `test_console.py`
`test_row_actions_and_fence_keep_an_object_that_has_taken_the_name` and `test_page_keeps_its_volume_and_the_limits_that_others_have_set`.
