# An etcd leader that neither commits nor resigns

## Problem

An independent test of the environment found two hangs.

- It dropped the large packets of the leader's machine. Heartbeats have their own connection and are small, so the leader
  stayed and answered reads. One large log entry blocked all later ones, so no takeover committed, while all members showed as `up`.
- With a follower paused, the leader closed its client port after SIGTERM and then never exited.

## Options

| Option | Result |
|---|---|
| Nodes probe with writes | It would show the fault, but not end it. |
| Transfer the leadership | Raft transfers it only to a member that has the whole log. |
| A supervisor as etcd's parent | Signals to the member's process ID, such as SIGSTOP, would miss etcd. |
| A child process that signals its parent | Chosen. |

If its member leads and the commit index stands still, the child deletes a missing key. If that times out twice while reads
succeed, it pauses the member for four election timeouts. The reads keep it from acting on a lost quorum or a starved machine. It kills a
member whose client port has been closed for ten election timeouts. It tests the port with `bind`, because a refused
connection can come from a firewall.

## Cost

One more process per member, and up to two empty commits per second on an idle leader. The faulty member can win a later
election, and is then paused again.

## Tests

`test_a_leader_that_loses_its_large_packets_is_replaced` and `test_the_leader_exits_on_sigterm_while_a_follower_hangs` failed before.

## A pause without a successor

A review of the watchdog noted that a leader also commits nothing while its only running follower receives a snapshot. No other member
can be elected then, so each pause only interrupts the transfer. The watchdog now pauses its member only if a quorum of the others
accept TCP connections. A request to them would not do, because its TLS handshake has large packets.

With all members up, one log entry that takes over 2 s to send can still cause one pause. Nothing at the leader tells it from a lost one.

Test: `test_a_leader_is_not_paused_if_no_other_can_be_elected`. It blocks large packets instead of slowing a snapshot.
