# Commands that report less than the manual says

**Found by** an independent test of the operator's tools. Both bugs are open, and no fix was tried.

## Some commands ignore `--json`

`etcd reseed`, `etcd check-stop` and `add` print plain text. `cluster stop`, `cluster resume`, `balancer pause`, `balancer resume`
and `remove` print nothing. `recover --all --accept-data-loss` prints `"accepted":true` even if nothing was lost.

**Test.** `test_command_prints_json` is expected to fail for `add`, `balancer pause` and `cluster stop`.

## A block that is damaged on both disks leaves the health `ok`

Its reads fail, but `status` lists it only as a risk, and no longer once the pool nodes have restarted. `recover` says that no range is lost,
and `pool scrub` counts the block once per replica.

**Cause.** `cli/cluster_risks.cpp` derives the risk from a counter of each running process, and gives it the health `ok`. That counter
also stays after the block is overwritten, so it cannot decide the health. A fix needs a stored count of the blocks that are damaged now.

**Tests.** `test_health_is_not_ok_while_a_block_is_unreadable` and `test_status_reports_an_unreadable_block_after_a_restart` are expected to fail.
