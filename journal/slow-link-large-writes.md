# Large writes of many hosts waste a slow link

**Found by** an independent test of the clients. 48 queues of 8 hosts each wrote 32 MiB over one link of 1 Gbit/s, which is 13 s of data.
1 to 15 writes completed in 60 s.

**Cause,** in the simulator only. There, 48 writes of 2 MiB go to two controllers whose links take 8 MiB/s each, including their
mirroring. One host needs 28 to 32 s in nine seeds, and 48 hosts 59 to 190 s in five. In one run, the hosts considered a shard silent 406 times,
sent 112 requests through the other controller, and sent each byte 3.3 times. Writes to the same blocks are also sent again after each
[refusal](writes-of-ended-processes.md): about four times if eight hosts write one range. Which of the two dominated on real processes is not known.

**Open.** No fix was tried. `WriteProgress.LargeWritesOfManyHostsUseTheRateOfASlowLink` is expected to fail.

## Overlapping writes across many slices

A write across slices visits them in turn, three times, and overlapping ones wait for its locks. 128 writes of the same 40 blocks take
under 4 s in two slices, and about 70 s if each block has its own, with up to 5 ms per message. One host with 128 similar writes also waits for over 30 s.
Seed 1000005814, which times out at 9d3f276, has such slices.

**Fixed** by [sending the parts together](pipelined-parts.md).
