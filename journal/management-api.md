# The management API

## Problem

Automation had only the commands. The targets were 600 hosts with 3,000 granted volumes in 20 s, repeatably, and pages of 25,000 volumes in 200 ms.

## Design

| Question | Options |
|---|---|
| Authority | A privileged process that checks roles itself would be a second enforcement, and would audit under one name. Instead the token is the caller's key, and the process connects with it. |
| Threads | The guarded operations block, so they run on workers, and one Boost.Beast thread does all network I/O. A thread per connection would let slow clients hold the workers. |
| Maps | The connections share one map store, so a new token costs no download. But `fetch_map` falls back to the stored map after 3 s, which would have served it to any token while the controllers were down. So each request first waits for a controller's reply. A request that does only that takes 0.3 ms. |
| Certificate | etcd's authority has an Ed25519 key, which browsers refuse, and etcd accepts whatever it signs. The API has a P-256 authority of its own, also derived from the cluster key. |
| Configuration | An `[[api]]` table per machine would have to follow every change of machines. One `api_listen` key and a unit that is enabled by hand need nothing. |

## Measurements

`python3 -m performance.management_api` ran 8 controllers, 3 pool nodes and 3 etcd members on 8 cores, once for each figure, while compilers used the other cores and the same disk.
Each cell has the first run and its repetition, in seconds. One request per volume makes 4,200 requests, and one per host's five volumes makes 1,800.

| Build | 1 connection | 1 connection, five volumes per request | 8 connections |
|---|---|---|---|
| First version | 36.8, 32.6 | 16.7, 14.4 | 23.7, 22.2 |
| With both changes below | 35.6, 19.0 | 14.5, 9.7 | 7.2, 4.2 |

- Each worker chose a random controller, so concurrent changes conflicted in etcd, and eight connections gained little. Now all workers of a process start with the same one, which commits
  them together. Only this change affects a first run: 23.7 s to 7.2 s.
- A repeated creation was sent, refused and audited, at the cost of a map version. Now a read of 2 ms confirms it. Only this change affects one connection: 32.6 s to 19.0 s.

One connection with one volume per request misses the target. A creation takes 6.2 ms at the median, of which the API process uses 0.6 ms of CPU. The rest is etcd's commit and the
controller's write-ahead copy, one after the other.

A page of 1,000 of 25,000 volumes takes 18 ms, and at most 28 ms. The names are selected before any JSON is built.
