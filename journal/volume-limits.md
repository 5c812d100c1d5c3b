# Rate limits of volumes

## Problem

A volume's requests go from any number of hosts to every controller, so no process sees its rate. Credits bound bytes in flight,
and cannot enforce one. The target was a rate within 5% of the limit over 10 s, with 1 and with 16 hosts.

## Options

Only the last was built. The others fail a requirement by construction, so they have no measurements.

| Option | Why not |
|---|---|
| Each home enforces a part of the limit | A sequential writer uses one home at a time. Waiting requests would hold credits, request IDs and the shard's memory, which other volumes need. |
| Sessions lease shares of the rate, and each has its own bucket | This was the plan. Every bucket rounds to whole requests: 16 hosts with 1 MiB requests at 20 MiB/s can be 16 of 200 off. A new session must wait until the others have given up a part, or exceed the limit. |
| One shard has the bucket, and sessions take batches of tokens from it | Chosen. The error is one batch, and the division by demand needs no code. |

## Decisions

- **A grant has a delay, and the shard has no queue.** It answers at once, with the time at which the bucket's balance is 0 again.
  Its state is two timestamps per volume, and one per active session, which keeps a session from reserving more than one turn.
- **The request for tokens is an ordinary operation of the router**, so it has its retries, datagrams and failure detection.
  It has its own flow, because the volume's reads may be waiting for the pool.
- **Rendezvous hashing chooses the shard.** The home of block 0 would change with each move, and lose the bucket.
  A host that cannot reach the first choice uses the second, which keeps a limit from turning a broken link into an outage.
- **A session does not keep a rate through a takeover.** It would need a second, estimated bucket. A crash makes it change servers at once,
  and a pause stops a share of its requests for as long anyway.
- **A new server's bucket is empty.** Otherwise each failover would grant a burst of up to an hour.
- **A session prefetches what it has used in 100 ms**, so below the limit a request waits for no round trip.
- **The map has a derived table of the limited volumes**, which is null without any. `Client::submit` then tests one pointer.

## What a waiting request must not delay

It waits before it gets a request ID, a credit or a connection. Three things remained, all in the front ends.

- An attachment ends once its requests have. Those of a broken connection are now cancelled. Those before `NBD_CMD_DISC` must take effect, so they
  start on credit, with one debt at a time.
- The prober commits to a FUA write's reply only if no other reply can serve as the probe. It counted a throttled request as such a reply.
- It holds a buffer, and eight volumes could fill an NVMe host's memory. A volume with waiting requests now gets no further buffer from the second half of a budget.
- Sixteen volumes with one request of 32 MiB each still filled an agent thread's memory, and stopped a volume without a limit. Volumes with rate limits now have a budget of their own, which doubles the worst case.
  A budget only for waiting requests would not bound them: a request has its buffer before it is known to wait.

## Accuracy

`performance.volume_limits`, with 3 controllers, the library and half writes, on four cores of a busy VM. Each row is one run of 10 s, as a ratio to the limit.

| Limit | Hosts | Mean | Lowest and highest second |
|---|---|---|---|
| 100 IOPS | 1 | 1.000 | 1.000, 1.000 |
| 100 IOPS | 16 | 0.996 | 0.970, 1.020 |
| 20,000 IOPS | 1 | 1.000 | 0.998, 1.002 |
| 20,000 IOPS | 16 | 1.000 | 0.947, 1.048 |
| 20 MiB/s of 1 MiB requests | 1 | 1.000 | 1.000, 1.000 |
| 20 MiB/s of 1 MiB requests | 16 | 1.000 | 1.000, 1.000 |

fio with four NBD connections and a limit of 2,000 IOPS got 1.024, 1.016 and 1.015 in three runs of 10 s from idle. Each destroyed another of the three controllers.

## What remains

- Homes do not check that a session obeys the limit.
- A lone session gets 20 ms of tokens at once, and sends them without pacing.
- Each throttled connection can still hold one request of any size, and those that were admitted before its limit was set. Many of them delay the other volumes with rate limits.
