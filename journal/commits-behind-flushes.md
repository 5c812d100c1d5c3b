# Commits starved once flushes exceeded the disks' rate

**Found by** an independent model-run test at the limits. Beside 400 volumes that flush 55 MB/s to a disk of 45 MB/s, a volume
that commits one block made 0.4 commits per second, whatever its weight.

**Causes.**

1. Each shard kept 2,560 flushed blocks in flight, so the backlog waited in the pool, in arrival order, behind the fair queue.
2. Nothing slowed the writes of a volume whose flushes were behind, so each flush was larger than the last.
3. Once writes did wait, a flush waited behind them in its host, for the same flow's credit.

**Fix.** A window per pool shard follows the latency, a flush's weight grows with its age, volumes that flush are paced at the pool's rate,
and a flush overtakes waiting writes in the host ([the rules](../docs/protocol.md#the-pools-rate)).

## Each change by itself

In the simulator, 60 volumes demand twice the rate of three disks of 6 MiB/s. One run each, over 4 s.

| | Commits | Longest flush, s | Stored, MiB |
|---|---|---|---|
| All changes | 60 | 3.5 | 30 |
| Without the window | 1 | 5.2 | 35 |
| Without pacing | 9 | 6.8 | 33 |
| Without overtaking in the host | 57 | 6.0 | 29 |

## Tried

- Without an exemption, a one-block flush waited for one reply and then for its own: 8 commits in 4 s instead of 68.
- Without ageing, the longest flush took 3.8 s instead of 2.7.
- One guaranteed batch per round trip for each pool shard's queue did not shorten the longest flush, and cost a third of the commits.
- Taking the latency at the smallest window as the pool's own was not built: while the windows converge, one shard would adopt the others' queue as its base. That now needs 3 s at twice the target.

## Cost

While the pool is saturated, small windows make smaller groups: the simulated disks stored about 14% less. Writes of flushing volumes wait instead of their flushes.

## Result

In the original test, the one-block volume now makes 22 commits per second, with a median of 41 ms and at most 0.3 s. The other volumes get 90% of their writes.
Their flushes have a median of 0.26 s, but the longest takes 3.6 s, against a target of 2 s: `SlowPool.FinishesEachFlushWithin2SecondsAtTwiceItsRate` is an expected failure.
The test offers writes at a fixed rate, so its excess queues up, and single writes wait for 11 to 17 s. A snapshot is still starved by large writes to its volume.

**Test.** `SlowPool.StarvesNoCommitWhileFlushesExceedItsRate`, with a control for each cause.
