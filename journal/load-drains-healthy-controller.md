# Load drained healthy controllers

An independent test under load found controllers drained as slow for being the home of a log, and for
retransmissions without packet loss. A measurement had one drained beside a bulk writer.

| Cause | Fix |
|---|---|
| The exemption for hot spots counted operations. A few large writes fill a link, and add almost none. | It also compares the bytes received, and the bytes read. |
| A host retransmits each datagram request that has waited for 100 ms, as for cache space. That counted as loss. | A retransmission states its cause, and only one that follows the shard's loss report counts. |

**Failed:** one sum of both directions. The other volumes' reads diluted the writer's bytes to about 1.5 times the
median, and the bulk writer still caused a drain within 20 simulated seconds. With separate directions, three sizes of
writes and four seeds had none in 30 s each.

**Cost.** A controller with a delayed link is not drained while it has more than 1.5 times its peers' traffic: a closed loop
behind a delay has the rate and the latency of one behind a full link. Pauses can be told apart, so a control loop that loses
a tenth of its time gets no exemption for bytes. Hosts of 0.2.0 report every retransmission as a loss.

**Tests.** `LoadVerdict.LogDrainsNoController` and `BulkWriterDrainsNoController` failed before. `DatagramTest` counts
losses, and `DrainTest.ControllerWithMoreTrafficIsDrainedOnlyIfItPauses` covers the pauses.

`performance.slow_nodes --cache-size 512M --warmup 3` on a 32-vCPU VM, one run each, only with the fix:

| Pattern | Load | Verdict |
|---|---|---|
| `controller-5:50:50` | `vireo` at 100,000 ops/s, and `mixed` at 10,000 | Drained after 1.9 s in both |
| `controller-2:2%` | `vireo` at 100,000 ops/s | Drained after 1.9 s |
| `pool-2:80:20` | The same | Drained after 2.3 s |
| `none` | 20 s at saturation of `vireo`, of `mixed`, and of `log-hot-spot` with 256 KiB writes | None |

## Uniform packet loss

The simulator's single faults drained a healthy controller in 2 of 7,200 seeds (1000002389 and 3000000357 at 18e9b55). Both lost datagrams
on every link. Losses were counted per operation, so a peer whose hosts had changed to TCP seemed to have none.

The comparison now divides by the datagram requests. A peer without any is left out, and one without a loss counts as having one.
The minimum of 0.5% still refers to all operations. `LatencyReport` has one more field.

**Cost.** A lossy controller is not drained while fewer than two peers get datagrams, or while they get only a few per window.

**Test.** `DrainTest.LossDrainsNoControllerWhosePeersHostsHaveChangedToTcp` fails without the fix. 8,000 seeds from 1000000000 and 1,500
from 3000000000 then had no false drain. At the earlier rate, they would have had two or three, so that is weak evidence. Three of the five
slow windows of 3000000357 came from retransmissions to mirrors, which this does not change.
