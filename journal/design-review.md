# Design review

**Problem.** The code was written in parts. A reader who wrote none of it followed one write and one
takeover, and then read the rest of `src/` and `tools/`. The two paths are now tables in
`docs/architecture.md`.

## Changed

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

## Left as it is

- A duplicate detector listed 65 pairs. Three were shared logic. The others are lists of constants or
  fields, and test scripts, which have only their shape in common.
- The longest functions have 55 to 74 lines. The longest is a `switch` with one case per admin
  operation.
- Every configuration key and option has a reader. More than half of the probes are asserted by no
  test. They stay, because `simulate --probes` shows with them which branches a seed range reaches.
- `bench` and the other commands each wrap `AdminClient` for blocking calls, one with results and one
  with exceptions. A common base would save about 15 lines and add a layer.
