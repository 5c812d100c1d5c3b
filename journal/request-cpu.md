# CPU per request, and batching on mirror links

## Problem

450,000 ops/s on 7 shards leave 15 µs per operation, with the kernel. At 200,000 ops/s over TCP, on a
loaded machine, a shard of 0.1.0 spent 7.1 µs in user space, and one with flushes and frame checksums
8.8 µs. The checksums' share of the samples had risen from 2.5 to 6.9%, and the copies' had fallen from
6.6 to 3.8%: the mirror now verifies each block, and so takes the copy's cache misses. The new index
of dirty blocks took 2.3%.

## Roofline

Measured with a small program on the same loaded 32-vCPU AMD EPYC VM:

| | In the CPU's cache | From memory |
|---|---|---|
| CRC32C of 4 KiB | 87 ns | 690 ns |
| Copy of 4 KiB | 40 ns | 290 ns, or 300 with non-temporal stores |
| CRC32C of a frame header, 20 to 128 bytes | 23 to 41 ns | |
| One dependent load | | 195 ns |

An operation of `vireo` needs 1.4 checksums of received blocks, 1.4 copies into cold slots, 0.3 checksums
of cold slots, one copy into an output buffer and about 4 dependent misses: 1.6 µs. Fusing a copy with a
checksum could save at most 40 ns, as could sending from the slot, so neither was built. Repeated hash
lookups hit the CPU's cache, and were left too. The cost is in the first access to each structure.

## Method

Commit 55ba449 switches each design every 50 ms, in all controllers at once, and logs each phase's
operations, TCP sends, latency inside the shard, and cycles in the shard's handlers. The figures are
medians over the phases of one run. The cluster has 8 controllers of one shard with two partners
each, and 600 hosts on 8 threads that send datagrams.

## Logic

At 300,000 ops/s the handlers took 4.6 µs per operation, of 25 µs for the whole shard. The standard
error of each difference is about 0.04 µs.

| Change | Gain by itself |
|---|---|
| Prefetch the session, the volume, the completion window and the logged request together | 0.13 µs |
| Prefetch the next free slot before the checksum | 0.08 µs |
| Prefetch the mirror's slice before the checksum | 0.07 µs |
| Prefetch a read's block while it is confirmed | 0.06 µs |
| A bitmap per 64 blocks in the dirty index, instead of an entry per block | From 1.7 to 0.5% of the samples in `add_block`, in different runs |
| One pass over a hash chain to replace a slot; shrinking the table of logged requests after a burst | Not measured by themselves |
| Rejected: commit versions in each barrier, so that the mirror commits while the record is in its CPU's cache | None: 4.58 against 4.56 µs |

The prefetches were expected to gain several times as much. The disassembly also showed that GCC 12
had deleted the loop that prefetches a home, so `prefetch_range` now has an empty `asm` statement.

## Holding and piggybacking

Sends are TCP sends per operation. The closed loop has 32 requests in flight per thread. The first
row ran as two separate modes, so its ranges show the noise.

| Mirror link | 300,000 ops/s: sends | Latency in the shard, µs | Closed loop: sends | k ops/s |
|---|---|---|---|---|
| One send per batch, with its records, confirmations and acknowledgements | 0.86-0.88 | 126-128 | 0.46-0.50 | 403-422 |
| Each acknowledgement at once, in its own send | 1.01 | 325 | 0.78 | 347 |
| Acknowledgements wait 50 µs for records | 0.72 | 134 | 0.43 | 397 |
| Confirmations wait 50 µs while a barrier is unacknowledged | 0.86 | 117 | 0.44 | 427 |
| Records do too | 0.72 | 119 | 0.33 | 426 |
| Records, confirmations and acknowledgements wait | 0.48 | 168 | 0.25 | 420 |
| Records and confirmations wait for the previous acknowledgement | 0.77 | 107 | 0.30 | 441 |

Separate acknowledgements lose, and delaying them gains nothing. The last row, Nagle's algorithm on
barriers, is the best, and by construction never delays an unloaded link. Its gain of 5 to 9% is
close to the noise of this one run, in which the hosts also had [long steps](long-steps.md). The
product now holds segments, after a [longer comparison](small-request-capacity.md).
