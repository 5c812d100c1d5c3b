# A hot spot that floods its home

Unsolved. Two changes to the balancer were tried and reverted.

## Problem

With 128 controllers the log is 9.6 shares. A closed loop of 1,024 requests per host machine puts
nearly all 131,000 requests, about 500 MB, in the sockets toward the log's home, whose machine
receives about 57 MB/s. Credits are per connection, so they bound nothing across 600 hosts. Relief
needs that same machine to report its load, commit a split, and copy the pieces.

| 128 controllers, saturation | ops/s | Busiest over the mean |
|---|---|---|
| After 15 s at 50,000 ops/s, in which the log is spread | 1,186,000 | 1.04 to 1.11 |
| From the first second | 177,000 over 45 s | 10 to 12 |
| The same with attempt 1 | 102,000 over 60 s | 10 to 13 |
| The same with attempt 2 | 143,000 over 60 s | 9 to 13 |

No run had a wrong answer. In the last two, 9 and 5 of the 128 processes gave up on requests that had
waited for more than 60 s, and their histories were not checked in time.

## Attempt 1: only the flooded home changes the map (868d912)

The guess: the home's round trip to etcd is longer than the interval between other nodes' commits, so
it loses every compare-and-swap. The balancer had made 2,400 moves since the previous run. So while a
shard had three shares, no other shard's slices moved.

The split did commit within 10 s, but then nothing moved for 50 s. Requests reach a flooded home in
bursts, one connection at a time, so pieces looked hot and cold in turn: 101 splits and 83 merges.
A shard that awaits a split takes part in no move, and this one always awaited one.

## Attempt 2: do not wait for splits (5c1361c)

While a shard had three shares, only slices above one share were split, none were merged, and its
pieces moved regardless. There were 2 splits, and 32 moves began at 10 s. None of the 32 completed
until the load ended, with no other map changes to conflict with. It also failed
`PolicyTest.ShortBurstIsNotSplit`.

## Next

Find the step at which those moves stop. The candidates are the handshake with the new copy's shard,
which has 5 s, the copy's acknowledgements behind the hosts' data, and the home's commit. Attempt 2 is
probably needed, and is not enough. The root is the flood: a shard should grant hosts credits from one
budget, so that the backlog waits in the hosts, where a new map can reroute it.
