# How a host decides to send a request again

## Problem

A host must get past a dead, paused or cut-off home within the cluster's detection time. But a
healthy home under back-pressure may hold a write for minutes, and resending to it adds load when it
has least to spare.

## Options

The alternatives were rejected by reasoning, and were not measured.

| Option | Outcome |
|---|---|
| A timeout per request | Cannot tell back-pressure from failure. Every resend also takes credits again. |
| Wait for the map only | A broken link between one host and a healthy home never changes the map. |
| Ping the connection after silence (chosen) | Any input proves that the shard is alive, so a busy connection carries no pings. |

A ping is not enough. An evicted home that is cut off together with the host answers pings forever,
and knows no newer map. So a host with a late request also polls other controllers for the map. The
first version opened a new connection for that every 200 ms, which would be 3,000 connections per
second from 600 hosts under back-pressure. A host that has working connections to two controllers
now pings over those, and opens a new one only every 3.2 s.

A silent connection is closed, not kept. That frees its credits, and a new connection does not
inherit TCP's retransmission back-off when the partition ends.

Time is counted in timer ticks, not read from a clock. A host that was itself paused misses ticks,
so it does not conclude on resuming that every shard is silent.
