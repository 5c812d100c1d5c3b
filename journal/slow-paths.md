# A long round trip, and a forwarder's full link

Both were known issues without a test. `SlowPath.*` now reproduces them in the simulator.

## A round trip of 2 s

The host completed no write in 60 s. The guess was that challenges timed out, but the write never reached a shard. A connection needs three round
trips: TCP's, the challenge and the proof. That is 6 s, and the handshake's timeout was 5 s. The connecting side now restarts it at the challenge, which proves that the node runs.
The accepting side keeps its 5 s, because its peer is not authenticated.

| Round trip | The first write of 4 KiB; of 1 MiB across slices |
|---|---|
| 1 s | 7.6 s; 9.7 s |
| 2 s, before | None in 60 s |
| 2 s | 21 s; 27 s |

Most of that time is the router's back-off, which must first grow beyond four round trips. From reading, the admin client has the same kind of limit:
it gives a connection at most 1 s, so that a silent controller costs little. That was [fixed later](silent-endpoints.md#nearly-all-controllers-silent-and-a-long-round-trip).

## A forwarder's full link

A forwarder refused every request while its link to the home was full. The next free bytes went to whichever request came first, and a large write tries least often.
In the test, 64 hosts keep both forwarders' links full with 64 KiB writes, and the home receives 16 MiB/s. Another host sends four writes of 1 MiB.

| Option | Their retries | Their latency | The others' writes per second |
|---|---|---|---|
| Refuse | 17 | 0.5 to 2.0 s | 189 to 266 |
| **One request of each connection waits for its turn** | 0 | 0.5 to 0.6 s | 194 to 259 |

The first attempt queued every request, since they already hold admitted memory. With a home of 8 MiB/s and 32 KiB writes, the wait exceeded the hosts' timeout for
a forwarder, and they sent duplicates. The others' writes fell to 66 to 222 per second, against 212 to 250 with refusals. With one request per connection they were 170 to 222 there,
because that link alone takes nearly the whole timeout.

The first reproduction failed for two reasons. All hosts retried in the same instant, which left the link free between those instants. And each large write followed the previous one at once,
which had just freed 1 MiB.
