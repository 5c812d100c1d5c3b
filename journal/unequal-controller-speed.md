# Controllers of unequal speed

Measurements on separate machines missed P5 in busy time. The penalty of a slow shard was limited to 0.4 shares, on the guess that
more would give the other shards too many requests. But the balancer moves the mirrors' work first, and operations hardly change.

The balancer's simulation, with four of eight controllers three times slower, from 30 s on:

| Limit of the penalty | Operations | Busy time |
|---|---|---|
| 0.4 | 1.03 | 1.39 |
| 0.6 | 1.03 | 1.29 |
| 0.8 | 1.04 | 1.25 |
| 1.2 | 1.15 | 1.17 |
| 1, and above 0.4 only while operations stay below 1.15 (chosen) | 1.09 | 1.21 |

Above 0.4 the penalty decays four times as fast: 30 s after the speeds become equal, busy time is at 1.06.

**Test.** `UnequalSpeed.ControllersAreBalancedWhileHalfAreSlowAndAfterward`, whose first step failed before. It has not run on real unequal machines.

**Limit.** With reads alone and no work at mirrors, an operations ratio of 1.25 leaves the slow half 0.75 shares. Its busy time is then
2.25 against a mean of 1.75, or 1.29. So no placement meets both bounds for every difference in speed, and operations have priority.
They stayed at or below 1.17 with ten times slower controllers.
