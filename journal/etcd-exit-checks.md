# Checks before an etcd member's exit

Independent tests of the operator's tools and of the environment found four faults.

| Fault | Cause | Change |
|---|---|---|
| `check-stop` passed although the other two members could not reach each other. | Each answered reads through the leader. | It counts the links in the members' `etcd_network_active_peers` metric. |
| `prepare-exit` counted a hung member. | The kernel accepts connections for a paused process. | It uses the same count. |
| A member that died of SIGPIPE stayed down. | systemd calls that a clean exit. | `Restart=always` |
| A leader did not exit on SIGTERM while a follower hung. | etcd waits for its connections to that follower. | The unit sends SIGKILL, which costs one election. |

The last is inside etcd, so a SIGTERM outside the unit still hangs. The units' changes were checked only with `systemd-analyze verify`.

Test: `test_etcd_exit.py`.
