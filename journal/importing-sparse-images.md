# Importing a sparse image

`qemu-img convert -n` zeroes the image's holes with one request at a time, each of at most the export's maximum block size, 1 MiB.
A trim always waits for the pool, so the cost follows the virtual size.

The guess was that advertising 32 MiB would divide that cost by 32. Two runs each, at `-O1`, on 3 controllers beside a load average of 70:

| Import | Maximum of 1 MiB | Maximum of 32 MiB |
|---|---|---|
| An empty image of 32 GiB | More than 100 s | More than 100 s |
| A dense image of 1 GiB | 4.5 s, 4.5 s | 7.4 s, 11.3 s |
| The empty image, with `--target-is-zero` | 0.04 s, 0.02 s | 0.04 s, 0.12 s |

A request of several extents is an atomic write across slices, which locks its parts in turn. With the larger maximum, QEMU's 2 MiB
data writes become such writes too. So the maximum stays, and the documented import skips the holes.

Zeroing a used volume through QEMU still costs one request per MiB. The next thing to try is to answer a trim from a pool read if its
range has no data.
