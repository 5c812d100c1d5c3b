# Journal

Each entry records one design decision or one bug: the problem, the options with their measurements, and what failed. An entry describes the build
of its time. [The manual](../docs/README.md) describes the current one.

## Design and source

- [Design review](design-review.md)
- [CPU placement](cpu-placement.md)
- [What made the slowest 1% of the main job](hosts-on-their-own-cpus.md)
- [The headline rate on the way to 0.4.0](headline-rate.md)
- [Every run for the figures of 0.4.0](release-figures.md)
- [Figures of 0.2.0 and of early builds of 0.4.0](earlier-figures.md)
- [Large messages without intermediate copies](direct-transfers.md)
- [The event loop: batches, output buffers and polling](event-loop.md)
- [Assumptions about NBD, etcd, io_uring and file systems](external-specifications.md)
- [Fencing by map version](fencing-by-map-version.md)
- [Detecting one-definition-rule violations](one-definition-rule.md)
- [The controller's request path](request-path.md)
- [One connection per pair of shards](shared-connections.md)

## Order of writes

- [An ended process's write after a later grant](barrier-at-a-grant.md)
- [Completion records filled a small cache for good](cell-pages.md)
- [Completion records without watermarks](completion-records.md)
- [Hold and confirm](hold-and-confirm.md)
- [Relaying shard times to hosts](relayed-shard-times.md)
- [Refusals of unconfirmed writes multiply an overload](refusals-under-overload.md)
- [Volumes that share a session](request-id-windows.md)
- [The order of competing requests](request-order.md)
- [A killed library process overwrote its successor's data](writes-of-ended-processes.md)

## Writes across slices

- [An unlock overtook the part that it should undo](abandoned-parts.md)
- [Writes across slices exhausted the credit](intent-credit-leak.md)
- [A released lock returned from the pool](loaded-lock-deletion.md)
- [Locks filled a cache that was much smaller than the others](locks-in-the-smallest-cache.md)
- [A loss of caches leaked payloads](orphaned-payloads.md)
- [An accepted loss left a write partial outside the lost ranges](partial-write-after-accepted-loss.md)
- [Sending the parts of a write together](pipelined-parts.md)
- [Moves wait for the requests that they would restart](moves-and-slow-requests.md)
- [A write that spans slices starved](spanning-write-starvation.md)
- [With one pool node left, a move stopped writes across slices](unlock-with-one-pool-node.md)
- [Writes that span slices](writes-across-slices.md)

## Flush and destage

- [A battery-backed flush succeeded for destroyed writes](battery-backed-flush-while-offline.md)
- [A deleted volume kept the caches full](deleted-dirty-blocks.md)
- [Blocks were destaged after their age](destage-after-its-age.md)
- [Flushes starved destage by age](destage-starvation.md)
- [A high destage threshold stopped writes](destage-threshold-limit.md)
- [Destage, eviction and garbage collection under sustained load](destage.md)
- [Dirty marks, and hosts after a loss](dirty-marks.md)
- [The latency of FUA writes and flushes](durable-latency.md)
- [The path of a commit, and flushes beside plain requests](commit-path.md)
- [Why `vireo-databases` was slower than in 0.3.0](database-workload.md)
- [A flush that does not ask every shard](sole-writers.md)
- [Flushes made a takeover collapse](flush-collapse.md)
- [Destage on flush, or a journal](flush-journal.md)
- [Flush, FUA and the order of commits](flush.md)
- [A slow flush through a forwarder never completed](slow-forwarded-flush.md)
- [A slow pool let dirty data exceed the destage age](admission-by-pool-rate.md)
- [Sustained writes to a slow pool exceeded the destage age](overdue-passes-by-age.md)
- [Commits starved once flushes exceeded the disks' rate](commits-behind-flushes.md)
- [A merge skipped the replica that had taken a shutdown's destage](unconfirmed-shutdown-destage.md)

## NBD and other block protocols

- [A fence per volume after an agent's restart](fence-per-volume.md)
- [Importing a sparse image](importing-sparse-images.md)
- [Interruption marks and pinned export names](interruption-marks.md)
- [An abandoned NBD write replaced a later one](nbd-abandoned-writes.md)
- [No client could reconnect at a host's attachment limit](nbd-attachment-limit.md)
- [Keeping an NBD client on its volume](nbd-attachments.md)
- [A controller that was cut off closed a healthy agent's session](nbd-cut-off-relay.md)
- [An agent finished the writes of a killed NBD client after its successor's](nbd-ended-client.md)
- [A handshake missed changes, and refusals missed the log](nbd-handshake-changes.md)
- [An open NBD connection needed etcd because of a sibling that had ended](nbd-late-sibling-fence.md)
- [A host could reserve any volume name](nbd-name-reservation.md)
- [A client that closed its connection came back to another volume](nbd-name-reuse.md)
- [The order of NBD writes delayed or dropped unrelated ones](nbd-needless-waits.md)
- [Waiting FUA writes stopped a TCP connection's plain writes](nbd-probes-exhausted.md)
- [A reader's handshake disconnected a slow writer](nbd-reader-closes-writer.md)
- [A returning NBD client read rolled-back data](nbd-reconnection-after-loss.md)
- [An agent with a revoked key accepted connections](nbd-revoked-key.md)
- [An agent at its session limit made up to 160 map versions a second](nbd-session-limit.md)
- [One host's slow NBD writes stopped other hosts](nbd-slow-writer.md)
- [A handshake on a stale map opened the wrong volume](nbd-stale-handshake.md)
- [The stalls of several NBD clients added up](nbd-stalls-add-up.md)
- [Ordering the writes of a dropped NBD connection](nbd-write-order.md)
- [Each NBD connection is a writer](nbd-writers.md)
- [The NVMe/TCP target](nvme-target.md)
- [vhost-user-blk in the agent](vhost-user.md)
- [A half-open connection blocked the reconnection by an old name](old-name-of-half-open-connection.md)
- [NBD histories that no server can decide](undecidable-nbd-histories.md)
- [An agent's restart during a migration corrupted the guest](dirty-log-after-reconnection.md)
- [A running guest continued on another cluster's volume](guest-on-recreated-cluster.md)
- [An abandoned NBD write replaced a later, flushed one](nbd-order-through-the-map.md)
- [A pinned name opened another cluster's volume](pinned-name-of-another-cluster.md)
- [A restart of the agents refused clients at half of the attachment limit](reconnection-in-a-full-table.md)
- [A saved or migrated guest missed a loss, a rollback or another volume](saved-guest-identity.md)
- [A superseded connection's writes were still acknowledged](superseded-connection-still-wrote.md)
- [A migration's destination could never write](superseded-migration-destination.md)
- [A repeated vhost-user write took effect twice](vhost-repeated-write.md)
- [Connections from before `cluster upgrade` were not awaited](nbd-order-after-cluster-upgrade.md)
- [A slow NBD client lost its connection when a sibling opened](slow-nbd-client-was-closed.md)
- [A superseded connection's throttled writes succeeded](superseded-connection-throttled-writes.md)
- [A busy host's agent closed its own sessions](refused-reports-closed-sessions.md)
- [A new NBD connection waited for a sibling's throttled backlog](throttled-sibling-delayed-new-connection.md)

## Clients and the network

- [A broken path to one controller stalled a host for long](broken-host-paths.md)
- [Concurrent long trims evicted healthy controllers](concurrent-listings.md)
- [Receiving datagrams without io_uring](datagram-input.md)
- [Small requests as datagrams](datagram-transport.md)
- [A program that exited with open handles crashed](exit-during-handshake.md)
- [Trims and queries of holes](extent-listing.md)
- [Frame checksums](frame-checksums.md)
- [How a host decides to send a request again](host-failover.md)
- [An idle host stayed on an isolated controller](host-on-isolated-controller.md)
- [Large requests](large-requests.md)
- [Closing queues quickly leaked their sessions](leaked-sessions.md)
- [Mirror links on datagrams](mirror-datagrams.md)
- [Network faults with datagrams](network-faults.md)
- [Clients that did not get past silent endpoints](silent-endpoints.md)
- [A host on a slow link never connected](slow-first-map.md)
- [Large writes of many hosts waste a slow link](slow-link-large-writes.md)

## Overload and memory

- [A host could fill a controller's memory with barriers](barrier-relay-memory.md)
- [A blocked stderr stopped I/O](blocked-log.md)
- [Bounded admission](bounded-admission.md)
- [Overload that feeds itself](overload.md)
- [Congestion collapse of hosts](congestion-collapse.md)
- [A fenced host could get a controller evicted](control-port-flood.md)
- [Maps of unfinished handshakes escaped a host's memory limit](handshake-memory.md)
- [A controller's heap after many deletions](heap-after-deletions.md)
- [A light volume beside a heavy one](heavy-volumes.md)
- [Rate limits of volumes](volume-limits.md)
- [Weights, and why fair queues did not replace the credit rules](volume-weights.md)
- [A light volume's commits beside bulk load](commits-beside-bulk-load.md)
- [A long round trip, and a forwarder's full link](slow-paths.md)
- [Waiting writes kept a host's memory from its other requests](host-memory-eviction.md)
- [Long steps of shards and hosts](long-steps.md)
- [Steps that grew with the cache](steps-of-large-caches.md)
- [Running out of a local resource](resource-shortages.md)
- [Credits and the scheduler](scheduler.md)
- [A waiting record stopped other volumes' writes](waiting-record-holds-space.md)
- [Writes that waited for the pool stopped a host's other volumes](waiting-writes-and-credits.md)

## Failure detection

- [A long batch counted as a hung shard](busy-shard-evicted.md)
- [Closing a killed controller's sockets at once](crash-detection.md)
- [Cascades of evictions, and large failure domains](eviction-at-scale.md)
- [Deciding which node has failed](failure-detection.md)
- [Heartbeats that queued behind requests evicted a running controller](heartbeats-behind-requests.md)
- [A slow controller of a small, idle cluster was drained late or never](idle-slow-controller.md)
- [Load drained healthy controllers](load-drains-healthy-controller.md)
- [A slow link evicted healthy controllers](slow-link-evictions.md)
- [Detecting slow nodes](slow-nodes.md)
- [Two slow nodes hid each other](two-slow-nodes.md)
- [A duplicate replaced a healthy node](unreachable-predecessor.md)
- [A controller that was cut off kept its hosts, and answered from its old map](isolated-controller.md)
- [A stopped cluster resumed before its absent pool nodes were evicted](resumption-before-eviction.md)
- [A controller's pause during an outage of etcd ended another's NBD service](pause-without-etcd.md)

## Takeovers, placement and balancing

- [Dropping cached copies without blocking](dropping-copies.md)
- [One address, one failure domain](failure-domains.md)
- [Hot blocks](hot-blocks.md)
- [A hot spot that floods its home](hot-spot-at-scale.md)
- [A kill during a read miss kept a slice offline](kill-during-a-read-miss.md)
- [Skews that no placement balances](limits-of-placement.md)
- [Balancing the load](load-balancing.md)
- [The action for a domain conflict left a node that could not start](new-failure-domain-name.md)
- [Two partners per shard](partner-ring.md)
- [A balancer that moves only what pays](quiet-balancer.md)
- [What the slowest requests of a takeover wait for](short-takeover.md)
- [The backlog of a takeover](takeover-backlog.md)
- [Slice copies by list, on other threads](slice-copies.md)
- [Placing homes and mirrors](slice-placement.md)
- [A takeover stalled writes at the dirty block limit](takeover-at-dirty-limit.md)
- [The stall of a takeover with two partners](takeover-on-the-ring.md)
- [Why a crash stalled requests for 400 ms](takeover-overload.md)
- [The stall of a takeover under load](takeover-stall.md)
- [Controllers of unequal speed](unequal-controller-speed.md)

## The map and etcd

- [The deployment guide left the bootstrap file on machines without etcd](etcd-bootstrap-file.md)
- [The etcd client on the takeover path](etcd-client.md)
- [Checks before an etcd member's exit](etcd-exit-checks.md)
- [Restarting an etcd member](etcd-membership.md)
- [An etcd member with an old disk, while the others have no quorum](etcd-rollback.md)
- [An etcd leader that neither commits nor resigns](etcd-watchdog.md)
- [A returning node forked the map](forked-map.md)
- [Encoding and committing map changes](map-changes.md)
- [A map that its limits allowed, but that could not be read](map-size.md)
- [Dirty marks used up the map versions](map-version-rate.md)
- [Map versions that only etcd had](map-write-ahead.md)
- [Map versions that are lost with etcd](lost-map-versions.md)
- [A pool node aborted while no controller was up](reports-without-a-planner.md)
- [A reseed that ignored added nodes](reseed-of-added-nodes.md)
- [A stall in the removal of the map's log](stalled-log-removal.md)
- [A reseed cost intact dirty data, or failed beside an empty history](caches-after-a-reseed.md)
- [A reseed reused versions, IDs and keys](reseed-reused-identifiers.md)

## Pool storage and replicas

- [Pacing destage and collection against read misses](disk-pacing.md)
- [A drained pool node stayed unused after a crash](drained-node-as-replacement.md)
- [Free segments stayed allocated after a restart](free-segments-after-restart.md)
- [Read misses: one replica or both](hedged-misses.md)
- [A reply above 33 MiB aborted a pool node at every start](large-pool-replies.md)
- [Paging the pool's index](paged-index.md)
- [Random writes with an index far larger than its cache](random-pool-writes.md)
- [The pool's design](pool-log.md)
- [Pool placement and several disks](pool-placement.md)
- [A new disk stayed empty](reassigned-replacements.md)
- [Work for every slice at each tick and map version](repair-of-many-slices.md)
- [A restarted pool node could not return beside its replacement](returning-replicas.md)
- [Histories in the pool's index](snapshot-history.md)
- [One instant for a group of volumes](snapshot-cut.md)
- [A snapshot's blocks in the caches, their reads and their space](snapshot-blocks.md)
- [Schedules, and the rate of cuts](schedules.md)
- [Rolling a volume back, and listing changes](volume-rollback.md)
- [Clones](clones.md)
- [Replication to a second cluster](replication.md)
- [Stalled disks](stalled-disks.md)
- [Three pool replicas](three-replicas.md)
- [Undelete](undelete.md)
- [Interim homes: serving without an absent controller](interim-homes.md)
- [Two in-sync replicas differed after a load](write-added-during-a-load.md)

## Pool space

- [Deleting a volume may free no space on full file systems](deletion-on-full-file-systems.md)
- [An etcd member on a full file system exits and cannot start](etcd-on-a-full-file-system.md)
- [A plain write waits instead of failing beside a full file system](first-write-beside-full-file-system.md)
- [A full file system stopped a pool node's slices](full-file-system.md)
- [A full pool](full-pool.md)
- [A pool node on a full file system refused to start](hole-in-last-group.md)
- [Capacity after a failure, and replica sizes in the map](honest-space.md)
- [Small writes lowered the pool's capacity below its data](index-pages-shrink-capacity.md)
- [Reserved space that was never released](orphaned-credit.md)
- [Payloads filled the pool](payload-space.md)
- [A recovery that cannot destage keeps its slices offline](recovery-without-space.md)
- [A failed node's replacements filled the other nodes](replacement-space.md)
- [Acknowledged writes did not fit in the pool](space-reservations.md)
- [Tombstones deadlocked a full pool](tombstone-space.md)
- [A full shard could not undo an interrupted overwrite](undo-in-a-full-shard.md)
- [Balancing filled a new disk](uneven-replica-sizes.md)
- [usable_bytes ignored index pages](usable-bytes.md)
- [A write-through write hangs when all pool file systems fill together](write-through-on-full-file-systems.md)
- [A full third replica stopped writes, and two domains overstated `usable_bytes`](full-third-replica.md)
- [Sparse data had no limit on its memory](sparse-index-memory.md)
- [Trims between snapshots filled the log with index pages](trim-index-space.md)
- [Trims took the space of acknowledged writes](reserved-space-after-trims.md)

## Damage, rollbacks and losses

- [Damaged blocks in a cache](cache-damage.md)
- [Another flush consumed the error for a damaged write](consumed-flush-error.md)
- [An interrupted write hid a damaged block from the flush](damage-replaced-by-interrupted-write.md)
- [Damage that no copy of a block repairs](damaged-replicas.md)
- [The recovery from a lost index page dropped the only intact copy of a block](dropped-intact-copy.md)
- [A damaged extent list skipped data](extent-list-checksums.md)
- [A loss after chmod](final-cache-state.md)
- [One flipped bit of a slot's checksum lost an intact block](flipped-slot-checksum.md)
- [FUA writes failed for damage in other blocks](fua-after-unrelated-damage.md)
- [A write after a power failure made an idle volume lose data](idle-volume-false-loss.md)
- [Many lost index pages evicted a node in the middle of its recovery](many-lost-pages.md)
- [An interrupted overwrite destroyed the only intact copy](overwritten-blocks.md)
- [Damaged blocks in the pool, and the scrub schedule](pool-damage.md)
- [Losses and damage in the pool](pool-loss.md)
- [A pool read failed as a whole, and was repeated on the same replica](pool-read-fails-as-a-whole.md)
- [Evidence of old caches and disks](rollback-evidence.md)
- [A scrub never returned to a block that it could not repair](scrub-skips-damaged-block.md)
- [Connections shared one flush error](shared-flush-error.md)
- [One destroyed disk counted as a loss](sole-replica-loss.md)
- [An acknowledged write into a damaged block was never readable](spanning-write-over-damaged-block.md)
- [Rollbacks and damaged memory that no server can detect](undecidable-histories.md)
- [One unreadable sector failed its neighbors](unreadable-sector-spreads.md)
- [A zeroed tag made a dirty block vanish](zeroed-cache-tags.md)
- [A node that was given up kept serving the hosts on its side](dropped-witnesses.md)
- [A pool slot returned another block with the same checksum](equal-checksums-in-pool.md)
- [Blocks with equal checksums could replace each other in a frame or a cache image](equal-checksums-in-transit.md)
- [Replication ignored the pool losses of a clone's ancestors](losses-of-a-clones-ancestors.md)
- [A damaged last block of less than 4 KiB could never be replaced](partial-last-block.md)
- [A rollback destroyed a readable volume, and could not finish](rollback-to-an-unreadable-snapshot.md)
- [The correction of a cached block's checksum accepted damaged blocks](second-checksum-copy.md)
- [One damaged word in a packet lost a write or closed a queue](uncovered-frame-bytes.md)
- [Rollbacks and failovers that could not finish](unfinished-rollbacks.md)
- [A loss after chmod, without a final mark](cache-attributes.md)
- [One damaged field lost the only cache](cache-salvage.md)
- [A repeated write into a damaged block was acknowledged](duplicate-over-damaged-block.md)
- [A pool loss failed snapshots that a disk still had](surviving-snapshots.md)
- [Controllers in containers did not start after a power failure](container-machine-id.md)
- [The replacement of a node that was down at the upgrade was not checked](replacement-after-upgrade.md)

## Shutdown

- [One machine that did not boot kept every slice offline](absent-pool-node.md)
- [Shutdowns that cannot destage](cache-image.md)
- [Two pool nodes that shut down together](concurrent-pool-exits.md)
- [What SIGTERM does](planned-shutdown.md)
- [Two machines that did not boot took other machines' slices offline](replacement-on-absent-node.md)
- [A shutdown's destage started again at each failed connection](restarted-shutdown-destage.md)
- [A shutdown that began before a crash was detected](shutdown-after-a-crash.md)
- [Shutting down without etcd](shutdown-markers.md)
- [SIGTERM to evicted controllers](shutdown-of-evicted-controllers.md)
- [A stop that reported damaged data as stored](stop-reports-damage.md)
- [A stop that ended by itself](stop-with-down-controllers.md)

## Access control

- [Access control](access-control.md)
- [Named administrators and the audit log](administrators.md)
- [The management API](management-api.md)
- [The web console](console.md)
- [Bundles with another key_file](bundled-key-file.md)
- [One waiting write stopped every fence and every starting agent](fence-scope.md)
- [`cluster rekey` missed nodes behind a firewall](rekey-behind-a-firewall.md)
- [A revoked write used a later grant](writes-across-grants.md)
- [Old handles worked after the commands that invalidate them](old-handles.md)
- [The audit log omitted `--powered-off`](audit-powered-off.md)

## Commands and monitoring

- [A delayed command undid a newer fence](delayed-commands.md)
- [A deletion that checked an old size](deletion-after-a-resize.md)
- [`volume delete` destroyed data written after its check](deletion-race.md)
- [`pool drain` hid that a node's file system was full](drain-of-a-full-node.md)
- [The drain of a stopped pool node copied nothing](drain-of-a-stopped-node.md)
- [A stalled drain never timed out](drain-progress.md)
- [A drain overfilled the pool](drain-space-check.md)
- [The health was ok beside an unreadable block](health-beside-unrepairable-blocks.md)
- [Commands that report less than the manual says](incomplete-reports.md)
- [Metrics](metrics.md)
- [`recover` and `volume delete` missed attached hosts](missing-host-reports.md)
- [A host with many handles counted as attached to nothing](open-volume-report-size.md)
- [A removal destroyed the only copies](removal-of-only-copies.md)
- [What `status` and `top` know of requests](request-visibility.md)
- [One option for each risk](separate-guards.md)
- [One silent node made `status` fail](silent-node-blocks-queries.md)
- [No critical alert when all nodes were down](total-outage-alert.md)
- [Health stayed ok while reads of a damaged cached block failed](uncounted-failed-reads.md)
- [`volume list` aborted a controller](volume-list-abort.md)
- [Three protections ended early](early-end-of-protection.md)
- [A delayed command undid a later one](order-of-delayed-commands.md)
- [Four ways in which a replica or a rollback protected less than promised](replica-protection.md)
- [A command hit another object with the same name](reused-names.md)
- [A new volume took a lost volume's replica](reused-volume-origin.md)
- [Replication that stopped, or needed an option without a cause](stopped-replication.md)
- [The switch of a failback overwrote a volume that was still in service](switch-overwrites-a-live-volume.md)
- [The manual's recipes destroyed backups and volumes](unsafe-recipes.md)
- [Reads of clones stalled at the parent's home](stalled-clone-reads.md)
- [What the fixes of 0.5.0 cost](cost-of-the-0.5.0-fixes.md)
- [A repeated `recover` returned while old handles could still write](repeated-recover.md)
- [Other volumes' reports made a busy NBD server look silent](suppressed-progress-reports.md)

## Deployment, formats and upgrades

- [A host name that was refused, and a key that was printed](config-names-and-keys.md)
- [Nodes in containers, and under a service manager](containers-and-signals.md)
- [Deployment: one cluster file, and etcd's first start](deployment.md)
- [Files that were used without a check of their owner](file-ownership.md)
- [A first use by the manual](first-use.md)
- [Version 4 of the protocol and the map](format-4.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Protocol versions and the upgrade from 0.1.0](protocol-versions.md)
- [A refused node that had converted its files](release-probe.md)
- [A write that 0.2.0 left unfinished replaced a newer one](writes-of-an-earlier-release.md)
- [`up` refused existing clusters, and needed `/tmp`](absent-flag-stored-false.md)
- [Two spellings of a failure domain, and `1M`](name-spellings.md)

## Performance

- [fio through the agent, and unloaded latency](agent-rate.md)
- [The baseline](baseline.md)
- [What the fixes of 0.3.0 cost](cost-of-fixes.md)
- [Fault measurements of 0.1.0](fault-measurements.md)
- [The hosts' cost per operation](host-cost.md)
- [CPU time of an idle cluster](idle-cpu.md)
- [CPU per request, and batching on mirror links](request-cpu.md)
- [The user-space work of a small request](request-logic.md)
- [Where the time goes](where-the-time-goes.md)
- [Deep queues and saturation against 0.1.0](saturation-regressions.md)
- [Measuring scale, and the bottlenecks that remain](scale-measurements.md)
- [128 controllers with 0.4.0](scale-of-0.4.0.md)
- [What limits the rate at 1 ms](small-request-capacity.md)
- [The comparison with Vitastor](vitastor.md)

## Testing

- [The checkers excused more than the promises do](checker-exemptions.md)
- [Checking what survives an accepted loss](checking-accepted-losses.md)
- [The time that CI takes](ci-time.md)
- [An independent check of the promises](independent-check.md)
- [An independent check of 0.4.0 through every front end](independent-check-0.4.0.md)
- [The promise check excused too much after a loss](loss-check-exemptions.md)
- [Verifying every read under load](read-verification.md)
- [The failures of random seeds](seed-failures.md)
- [Known issues without a test](known-issue-review.md)
- [What the simulator found](simulator-findings.md)
- [Two upgrade tests failed when they ran at the same time](upgrade-tests-share-an-address.md)
