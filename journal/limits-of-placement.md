# Skews that no placement balances

A review found that P5 was checked only at 6,000 requests per second, and only on skews that pass.

A block has one home. Below the rate from which [requests are combined](hot-blocks.md), a controller that is the home of blocks with
the fraction f of the requests has at least f × N times the mean of N controllers.

| Skew | N | Lower bound | Result |
|---|---|---|---|
| Zipf 1.2 over 65,536 blocks: the first has 19.8% | 8 | 1.58 | 1.60, simulated |
| Four blocks with 90% | 8 | 1.80 | 1.80, simulated |
| The same | 6 | 1.35 | 1.36 |
| Eight blocks with 90%: some controller has two | 6 | 1.35 | 1.35 |

So the placements are optimal, which `KnownImbalance` now requires, and P5 is still missed. Swapping a block's home every second
was not built: it lowers an average, while some controller is as overloaded at every instant.

`promise_check.balance --rate 40000`, with 6 controllers on 5 cores of a 32-vCPU VM, one run each:

| Skew | Start | After a crash | After the rejoin |
|---|---|---|---|
| `one-volume` | 1.03 | 1.01 | 1.04 |
| `hot-reads` | 1.07 | 1.13 | 1.06 |
| `log-and-hot-spot` | 1.03 | 1.01 | 1.02 |
| `small-appends` | 1.06 | 1.08 | 1.05 |
| `four-hot-blocks` | **1.36** | 1.17 | **1.36** |
| `eight-hot-blocks` | **1.35** | 1.13 | **1.36** |

## Small appends

A sequential stream is at one block at a time, so the same bound holds at each instant. It is balanced over a window only if it visits
enough homes in it, as in the table. 1,000 appends of 512 bytes per second stay in an extent for 2 s, which simulates to 2.38.

**Failed:** splitting any slice above one share after one round instead of three. `KnownImbalance.SmallAppendsAreBalanced` still missed the bound,
and `PolicyTest.ShortBurstIsNotSplit` failed. Split keys also come from observed requests, which lie behind a stream. Splitting the next
extent ahead of it was not built: it needs a split, moves and a merge every 2 s for a load that one shard serves easily.
