# Checks before an etcd member's exit

Independent tests of the operator's tools and of the environment found four faults.

| Fault | Cause | Change |
|---|---|---|
| `check-stop` passed although the other two members could not reach each other. | Each answered reads through the leader. | It counts the links in the members' `etcd_network_active_peers` metric. |
| `prepare-exit` counted a hung member. | The kernel accepts connections for a paused process. | It uses the same count. |
| A member that died of SIGPIPE stayed down. | systemd calls that a clean exit. | `Restart=always` |
| A leader did not exit on SIGTERM while a follower hung. | etcd waits for its connections to that follower. | The unit sends SIGKILL, which costs one election. |

Outside the unit, [a watchdog](etcd-watchdog.md) ends that hang. The units' changes were checked only with `systemd-analyze verify`.

Test: `test_etcd_exit.py`.

## A stopped node counted as a power-off

An independent test of the operator's tools stopped one controller, and then rebooted another etcd machine. `prepare-exit` stopped
the cluster. To notice two machines that power off together, it took any node that had shut down as the start of its
machine's power-off. A timeout cannot tell the two apart, because a drain may take minutes.

`prepare-exit` now records its member's exit in etcd, and reads the other records in the same transaction. The second of two
machines sees the first, also if that has no nodes. A record names the process by its start time, so nothing has to delete it.
The member ID would not do: it survives a restart of all members. A command that is run without the exit leaves its member
uncounted until it restarts.

`test_prepare_exit_ignores_a_stopped_controller_beside_a_running_member` failed before.
`test_a_member_on_a_machine_that_shuts_down_does_not_count` asserted the bug, and now runs the command for two running members.

## A link that counted twice

An independent test of the operator's tools restarted the members of an etcd whose log had been compacted, which takes about an hour.
`check-stop` then refused for good, and `prepare-exit` stopped the cluster at one machine's reboot. The check looked for an
`etcd_network_active_peers` of exactly 1. A member that joins from a snapshot also reaches its peers through a second transport,
and then reports 2. Any positive value now counts. The second transport may stay active after the link breaks, but normally only the
member that joined later has one, and the check needs both ends.

Test: `QuorumCheck.PeerIsActiveWithAnyPositiveTransportCount`. A system test with 6,400 log entries was dropped: it took 86 s,
and passed without the fix, because only one of nine restarts gave a 2.
