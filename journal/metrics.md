# Metrics

## Problem

Prometheus needs latency histograms from shards that take no locks.

## Options

| Option | Verdict |
|---|---|
| prometheus-cpp's `Counter` and `Histogram` on the data path | Each update is a compare-and-swap loop on a shared `double`. Not built. |
| An exporter process that polls `status` | Reports nothing when the controllers cannot be reached, and has no view of the agents. Not built. |
| Per-thread counters that a `Collectable` reads at each scrape | Chosen. The library does HTTP, the text format and escaping. |

A request costs two plain increments. Its times are those of the event batches, which the reactor has
already read, so there is no clock call, and time within a batch is invisible. The arrival time fills
the padding of `ReplyTarget`.

There are no per-volume labels: 25,000 volumes on 128 controllers would be millions of series.
`symblock top` answers that question.

## The estimate in `status`

Sampling twice in the command would delay every `status` of a degraded cluster, which scripts poll.
Each node instead keeps its copy rate over the last 5 s, counted from when its copying began, and
`status` divides the missing bytes by the sum.

In one run, a pool node with about 750 MiB was killed and the rebuild ended after 3.9 s. The estimates
at 0.6, 1.1, 1.7 and 2.8 s were 5, 3, 2 and 1 s. The first reading, at 0.1 s, had no rate yet.
