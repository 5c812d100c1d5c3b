# The NVMe/TCP target

**Problem.** A host needed the agent, whose restart fails its kernel devices. An unmodified Linux host should use native multipath through every controller.
But Linux repeats a write on another path at once, and nothing marks the repetition. In a prototype, a paused target restored old data over a later write in 6 of 6 trials.

## The fence

| Option | Verdict |
|---|---|
| The host waits before it retries (TP4129, TP8028) | Linux 6.12 has neither, and a paused process honors no quiesce time. |
| Evict the paused controller | Needs etcd, and misses a healthy controller whose host has given up. |
| Check the socket | Misses a delayed FIN. |
| An R2T for every write | Gives evidence only once, and none for Write Zeroes. |
| Each association is a writer of [hold and confirm](hold-and-confirm.md), and an event request is its probe | Chosen. [The protocol](../docs/protocol.md#nvme-associations) has the rules. |

`NvmeFailover.*` fails without the probe, and without the writer per association. The real-process test pauses a drained controller that is never evicted, and keeps
its sockets open. Linux cannot do that, so a small host in Python does. With the probe removed from the program, the old data replaced the new in the first round.

The specification masks a notice until the host has read its log page. Probes ignore the mask. Otherwise each would take two round trips, and
Linux without native multipath, which never reads the ANA log, would get only one.

## Decisions

| Question | Options | Choice |
|---|---|---|
| The specification's structures | Write them; SPDK; libnvme's header | libnvme's. It is packaged, needs no linking, and nvme-cli decodes with the same layouts. Only the PDUs and the command entry are ours. |
| When to validate a PDU | Once it is complete; in stages | In stages: 8 bytes, the header with its digest, the rest. So no size is trusted before its check, and a damaged size does not wait for bytes that never come. |
| An I/O queue fails | Close every queue; keep the admin queue | Keep it, for properties only. Linux closes its I/O queues first and then writes CC and polls CSTS. The association never becomes ready again. |
| No memory for a command | Pause the input; keep the command | Keep it, with its capsule. A pause would hold back the data of the writes that have memory, and the fence must never pause an admin queue. |
| Whose memory | An association's; a host's for one volume | The host's. While a slice is offline, Linux resets its path every 30 s, and each association would leave its own limit's worth behind. |
| A Connect that may work later | With or without Do Not Retry | Without, because Linux 6.12 would delete the path. An evicted controller's map may be old, so it refuses nobody for good. |
| When to wait for the host's session | At Connect; when it enables the controller | The latter, which follows authentication. So a stranger causes no map change. |
| What the map records | An attachment per connection, as for NBD; a namespace ID per grant | The ID. A reconnection then needs no etcd and leaves no mark. One function replaces every outdated ID after each admin request, by comparing versions. The guards count the ID as an attachment. |
| The counter of namespace IDs | Per host; per cluster | Per cluster. A host that is deleted and created again would otherwise get its old IDs for other volumes. |
| Controller IDs | Blocks of 256 on demand; one block of 1,024 | One block, chosen at the node's admission, which needs no request of its own. That limits NVMe to 63 controllers. |
| A range beyond the volume | Refuse it; fetch the map first | Fetch. The host may have learned of a resize through another path. |
| Bidirectional authentication | Require it; offer it | Offer it. `connect-all` of nvme-cli 2.3 has no option for the controller's secret, and the controller gains nothing from it. |

## Wrong guesses

- **Removing a namespace before adding its successor is enough.** Both have the volume's UUID, and Linux rejects the successor while *any* path has the old one. It does not scan
  again by itself, and no gateway knows the other paths. A new UUID would change the device's name, and differ between the hosts of a shared volume. Linux reads a namespace a second time
  only if it accepts it, so a gateway repeats its notice until it sees that, at intervals that double up to 16 s. Without that, Linux 6.1 logged "duplicate IDs" on all three paths and had no device after 20 s.
- **Closing the connection refuses a host quickly.** While Linux connects, it notices a close only when a command times out. One refused `nvme connect` took 3 minutes. The target now answers with a status.
- **A limit on connections without a Connect command protects the target.** It let one client keep every host out. The address with the most now loses its oldest.
- **A multiplicative hash orders the controllers.** 100 hosts started with only 14 of 20 controllers. It is now XXH3.

## A device outlasts its associations

At first an association counted as the user of a volume. An independent test showed three consequences: a flush that was repeated after a reconnection
succeeded although a write was damaged in every cache, `recover` missed a host that had reconnected after the loss, and deletions missed a host without a path.
Now the namespace ID is the user, from the map version that assigned it.

| When a damaged write stops failing flushes | Verdict |
|---|---|
| Never: each new association fails one | Every restart of a controller would make a file system read-only again. |
| After the next probe | The probe uses the admin queue, and says nothing about a response on an I/O queue. |
| When the host reuses the command's ID | Linux may never do so. |
| After 128 more commands on that queue, the advertised limit of outstanding ones | Chosen. The map records it, so it holds for all paths and through restarts. |

The same test found that a queue's limit on reads was shared by its volumes, so 4 MiB that waited for the pool stopped the others. The limit is now per volume, and a
completed read keeps its buffer until the output has space.

## Speed

`symblock bench` with `--nvme` and with `--nbd` to both of 2 controllers, each with one shard and one thread for the protocol. Two load threads had 128 requests each, on 4 volumes with 128 MiB in all.
Everything shared 8 cores of a busy machine, over loopback. Each figure is one run of 4 s.

| Workload | NBD, k ops/s | NVMe/TCP, k ops/s |
|---|---|---|
| `vireo` | 99, 126, 128, 105, 116, 109 | 121, 231, 240, 231, 242, 191 |
| `uniform` | 114, 128, 116 | 225, 205, 212 |
| `vireo` on 256 volumes | 109 | 211 |

The protocol's threads were busy or polling throughout, except in the first NVMe run, which used 38% of them. That did not recur, and its cause is unknown.
The ratio of 1.8 to 2.1 between the medians includes the initiators: libnbd has one connection per volume, and may itself have been the limit. Nothing was tuned. A read's data is still copied into the output, and a large write's through the PDU buffer.

With 4 controllers, runs of 24 s with a kill, a pause and a shutdown had no violation in 269,043 operations of `mixed`, `narrow-hot-spot` and `vireo-databases`.
A paused controller stops round-robin for the initiator's timeout, because its path soon has all requests.

The fuzz target, with I/O, challenges and authentication, ran about 38,000 inputs in 10 minutes under ASan and UBSan without a finding.

## Closing the connection of a host that is connecting

On an overloaded machine, an authenticated Linux 6.12 path once did not return within 90 s after its controller's pause.
While Linux connects, it notices a closed connection only when a command times out, after 60 s. The target closed connections in that phase for two reasons.

| Cause | Fix | Test in `NvmeTarget` |
|---|---|---|
| A resumed controller accepts the host's queued connection with its old map, and then learns of its eviction. | An association without I/O queues stays open, and answers each command with an error without DNR. | `AnEvictionFailsTheCommandsOfAConnectingHostWithoutDnr` |
| The keep-alive timeout of 3 s ran during authentication, whose key exchange is slow in an emulated guest. | Until the controller is enabled, the timeout is at least 10 s. | `TheKeepAliveTimeoutStartsWhenTheControllerIsEnabled` |

A Linux 6.12 guest confirmed the first cause. A controller was paused for 9 s, and in four of six rounds again for 2 s just after it had resumed.
Before the fix, the fourth round's path did not return within 90 s, and the guest logged the timeout of a fabrics command. With it, three rounds had an authentication fail with the new error,
and all six paths returned within 1.3 s. The second cause comes from reading the code.

A crash in that phase, or an eviction while the I/O queues connect, still costs Linux's timeout.

## Not done

Reservations, TLS, discovery on port 8009, and a target in the agent. Each host's session has its own connections to the shards, so requests of different hosts are not batched.
The balancer does not count a gateway's load.

## A history that no target can decide

Take a host that keeps sending event requests on path A, and these two histories of one block:

1. It sends write W on A, and the network delays it. The host abandons W, repeats it on path B, and then completes write X there. W arrives afterward.
2. It completes a write of W's data on B, and then X. It then submits W on A, which arrives at once.

A command has no submission time and no mark of a retry, so the targets receive the same bytes at the same times, and every probe is answered in both.
P2 requires X to remain in the first history, and W to replace it in the second. Failing W in both would fail a healthy host's writes.
So the fence needs a host that stops its event requests before it fails over, as Linux does.
