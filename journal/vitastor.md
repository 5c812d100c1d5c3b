# The comparison with Vitastor

## Configuration

Vitastor 3.2.3, built from source with its default `-O3`, and its fio engine for fio 3.33. One etcd
member and the monitor; 8 OSDs, each pinned to one core, on preallocated 900 MiB files in tmpfs; one
pool with 2 replicas, 128 placement groups and the OSD as the failure domain. Commit is immediate and
`fsync` is off. Data and transport checksums, TLS and RDMA are off, which favors Vitastor: symblock
ran with its defaults, checksums and a pool on disk included, and was not pinned.

Each of 8 fio jobs has its own prefilled image of 256 MiB. Server CPU is the OSD processes' time, and
for symblock that of the controllers' and pool nodes' shards. The rate at 1 ms is the best queue
depth at which at most 1% of the requests take longer. Vitastor was tried with 1, 2, 3, 4 and 6, and
symblock with 8, 16, 24 and 32. symblock usually passed at 8 and just missed at 16, so its figure is a
lower bound; in the third run it missed at both.

## Tuning it

Single runs of 3 s with 8 jobs by 256, beside other work:

| Options | k ops/s | OSD CPU per op, µs |
|---|---|---|
| Defaults, with `data_io` cached | 207, 253 | 37, 31 |
| `data_io` direct | 238 | 33 |
| The older store, `meta_format` 2 | 177 | 44 |
| `max_write_iodepth` 1024 | 233 | 32 |
| That, and `min_flusher_count` 32 | 311 | 25 |
| That, and a journal of 128 MiB | 287 | 26 |
| `max_write_iodepth` 4096, `min_flusher_count` 128 | 275 | 28 |

The first run suggested an easy factor of 5. It was the busy machine: on the idle one the defaults
gave 254, 271 and 310, and the tuned configuration with the larger journal 280, 299 and 287.
symblock then had 1,080, 1,214 and 1,044.

[The figures of 0.2.0](earlier-figures.md#vitastor-and-ceph) have a later series with the tuned configuration,
on a day when the VM was a third slower for both. Its first three rounds ran c98b449 and the last two
3c81847, with short compiles beside them. It counts whole processes' CPU time, and tries symblock's
depths 6 to 24. One more round overlapped a fault test and was discarded: symblock had 550 and Vitastor
197. Two earlier single rounds of that day had 854 against 198, and 745 against 191.

## 0.2.0 and `baseline`

Deep queues, alternately for 3 s each, with `load_shapes --cases deep-queues` and the tuned configuration. A †
marks 2 to 3% steal time, which was not recorded for Vitastor.

| | k ops/s | Server CPU per op, µs |
|---|---|---|
| Vitastor | 292, 285, 275 | 27.0, 27.6, 28.6 |
| 0.2.0, with mirror links on datagrams | 881†, 1,025, 904 | 9.8†, 8.3, 9.5 |
| `baseline` | 972, 1,130, 970† | 8.6, 7.4, 8.5† |

That is 3.0 to 3.6 times Vitastor, against a target of 5, and 7 to 9% below `baseline`. In profiles with mirror links
on TCP, the busiest shard spent 11% in CRC32C against 2% in 0.1.0, which verified neither reads nor mirrored
blocks. Part of that is cache misses that `memmove` had before: its share fell from 13% to 4%. The kernel took 40%.
With 1 MiB reads, CRC32C took 14% of all shards' samples, and a request cost 460 µs instead of 394.

## What limits symblock

- **Deep queues.** Shards and host threads are both busy, at about 7 µs per operation. The ceiling
  needs 4.
- **The rate at 1 ms.** Batches are small there, so an operation costs a shard about 25 µs.
- **NBD.** fio is the limit with 8 jobs: 16 jobs get 1.6 to 1.9 times as much from the same ports.
- **The headline** is lowered by the first 2 s of traffic, with a p99 of 3 to 6 ms. Rebalancing gives
  8 to 10 ms. A guess that was not tested: both are slice moves, each of which its shards announce to
  600 hosts.

## pgbench

`performance.pgbench --cache-size 256M --scale 8 --clients 1 8` runs PostgreSQL 15 on ext4, a loop device and `nbdfuse`.
Vitastor had 3 OSDs on prewritten files on the pool's disk, 2 replicas, `fsync` on and `immediate_commit` none. Its NBD proxy
was changed to listen on a Unix socket, and passed with `--server`. All four systems took turns of 1 s, on a machine that
was busy with compilers.

| Transactions per second | 1 client | 8 clients |
|---|---|---|
| Vitastor | 296, 418, 225, 174 | 944, 867, 614, 858 |
| symblock before [these changes](durable-latency.md) | 214, 141, 126, 182 | 571, 476, 498, 484 |
| After them | 209, 164, 110, 115 | 581, 583, 356, 483 |
| With [the journal](flush-journal.md) | 196, 186, 135, 190 | 1,428, 631, 508, 622 |

That is 0.5 to 0.6 times Vitastor, against a target of 2. On an idle VM symblock had 583 and 1,390, and Vitastor was not
measured. There is no profile. A guess is that a flush waits for the slowest wakeup of all shards and their mirrors, but one
noisy run with 2 controllers instead of 8 had only 128 and 341.
