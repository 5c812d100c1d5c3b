# Design review

**Problem.** The code was written in parts. A reader who wrote none of it followed one write and one
takeover, and then read the rest of `src/` and `tools/`. The two paths are now tables in
`docs/architecture.md`. A second reading before the release found that the code still matches those
tables, and left the data path unchanged. Only the duplicate detector covered half of
`src/balancer`, parts of `src/pool` and `src/io`, `tools/history` and most C++ tests.

## Changed after the first reading

| Finding | Change |
|---|---|
| Shard counters were listed three times and copied field by field | One template, `control/shard_counters.hpp`, gives the live counters and their sample. |
| `append_request` also merged partly written blocks | That is `EdgeBlocks`. |
| `up` and `init` each had the size options, and two commands a wait for admission | `cli/size_options`, `wait_for_admission` |
| etcd could be reseeded through a controller, but no command sent that request | Removed. The simulator tested that path, and now reseeds from outside, as the command does. |
| The reactor resolved names on a thread, polled foreign descriptors and could move between threads | Removed. Only their own tests used them. |
| Byte appends, bitmap ranks, `is_steady` and several other helpers existed in two or more files | One of each. |
| An agent whose key was replaced served nothing and logged nothing | It logs the reason. |
| The digest of a sole replica collected tombstones, even while a relocation was pending that only they would reject | It is now computed without changing the index. Found by reading; no seed had reached it. |

## Changed after the second reading

| Finding | Change |
|---|---|
| `down` and `start` read `cluster.toml` before they took the lock. After a concurrent `add`, `down` left the new node running. | Both read it under the lock. |
| `replace_file` wrote through `NAME.new`. An existing file of that name was lost, and a key file inherited its mode. | It creates `.NAME.tmp` exclusively. |
| Seven messages joined host and port by hand, which is ambiguous for IPv6 | `format_endpoint_text`, moved from `config/` to `io/` |
| `map/pool_placement` held queries, a planner and transitions | `pool_replicas` and `replica_planner` are separate. |
| `map/drain_transitions` also held the cluster's shutdown | `shutdown_transitions` |
| `node/process` held signals, storage locks and resource limits | `node/storage_lock`, `base/machine_resources` |
| Every role passed on a `ReadyCallback` that had one possible value | Roles call `notify_ready`. |
| The default thread count, the open-file limit, the port probe and `--cluster-file` each existed more than once | One of each. |
| Python tools and system tests repeated the `bench` progress reader, the verified load and host creation, and imported from a test module | `harness/bench.py`, `verified_load.py`, `library_host.py`, methods of `Cluster` |
| One function had no caller | Removed. |

## Left as it is

- A duplicate detector listed 72 pairs at the second reading. They are lists of constants or fields,
  and test scripts, which share their shape or a few steps. Reading found the repeats above.
- The longest function has 74 lines: a `switch` with one case per admin operation. The next has 61.
- Every configuration key and option has a reader. No test asserts 69 of the 117 probes. They stay,
  because `simulate --probes` shows with them which branches a seed range reaches.
- `bench` and the other commands each wrap `AdminClient` for blocking calls, one with results and one
  with exceptions. A common base would save about 15 lines and add a layer.
- The state file of `bench` has its own header, because it can exceed the 64 MiB limit of
  `node/stored_file`.
- `parse_size` is written by hand, because the size parser of CLI11 accepts no fractions.
