# Design review

**Problem.** The code was written in parts, so logic could be repeated and files could have several
jobs. It was reviewed three times. The first two reviews traced a write and a takeover, which are now
tables in `docs/architecture.md`, removed unused paths and fixed several bugs. They covered parts of
`src/balancer`, `src/pool` and `src/io` only with a duplicate detector.

**Method.** In the third, a model that wrote none of the code read every source and header file in
`src/` at commit 4d5562a, without include lines and `const` qualifiers. It did not read build files,
`tools/` or the tests. A scan of identifiers found no function without a caller. There were no diary
comments and no leftover experiments.

## Changed

None of these changes behavior.

| Finding | Change |
|---|---|
| Three commands repeated the setup of a map change | `add_change_command` takes an action. |
| `ClusterConnection` retried reserved names, which only volume commands need | Moved to `cli/volume_commands`. |
| The read that tests etcd's quorum was repeated, as was the handling of its failure | `probe_quorum`, `post_to_quorum` |
| Four files collected the IDs of the nodes that are up | `list_up_node_ids` |
| Log rate limits, quorum sizes, loops over both roles, changed base slices and a session's map version were computed by hand | They use the existing helpers. |

## Bugs found by reading

Neither was reproduced or fixed in this review.

- `has_space_to_drain` sums capacities and, unlike `compute_usable_bytes`, ignores failure domains.
  With unequal domains, the automatic drain of a slow node can fill the smaller remaining one.
- A damaged cached block counts as replaced if one pool replica has a newer version. If that version
  is from an interrupted write or trim, and the replica is destroyed before the block is recovered,
  reads fail with EIO but no flush reports the damage. No read returns old data.
  [Fixed later](damage-replaced-by-interrupted-write.md).

## Cleanups left

Most are in files that were being changed at the same time.

| Kind | Where |
|---|---|
| Several jobs | `pool/home_requests`, `PoolStore`, `RequestRouter`, `FailureDetector`, `MessengerCore`, `balancer/move_planner` |
| Repeated | The `is_proposing_` flag in `control/`, the loop that splits I/O in `pool/`, three send loops in `PoolClient`, the 16-block limit in three layers, three free lists beside `ObjectPool` |
| Fields with two meanings | `watermark`, `outstanding_cost` and `kIoFua` of `IoRequest` |
| Names | `stamp` in `wire/` is a timestamp. `turn` in `pool/` and `io/` is a metaphor. A "marker" is either a shutdown marker or a split's empty record. |

## Left on purpose

- Probes that no test asserts stay, because `simulate --probes` shows which branches seeds reach.
- `bench` and the other commands each wrap `AdminClient`, one with results and one with exceptions.
  A common base would save about 15 lines and add a layer.
- The state file of `bench` has its own header, because it can exceed the 64 MiB limit of
  `node/stored_file`.
- `parse_size` is written by hand, because the size parser of CLI11 accepts no fractions.
