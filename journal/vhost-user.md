# vhost-user-blk in the agent

## Problem

A guest's request over NBD crosses QEMU's block layer and a socket, and NBD cannot resize a disk. The target is twice NBD's rate per agent core.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Sessions | Threads and sessions of its own; or those of NBD | NBD's. A starting server closes its host's sessions by name, so a second one would close the first one's. |
| Descriptor passing | In `Connection`, for every reactor; or only a readiness watch | The watch. Messages are rare, so plain `recvmsg` serves them. Kicks use the same watch, and their eventfd is never read. |
| The in-flight table | The specification's example, with a list of the last batch; or one word per head | One word: free, taken, or used at an index. Each step is one store, and recovery needs no order, because unfinished requests have none. |
| Data | Requests that point into the guest; or copies | Copies. A write's checksum must match each repetition, and a read must not land after its connection has ended. |
| A truncated memory file | Require seals; `process_vm_readv`; or handle SIGBUS | SIGBUS. Files on hugetlbfs or tmpfs have no seals, and the call would cost more than a request. The handler maps zeros, and every use checks its flag. |
| A refused volume | Close the connection, as NBD does; or set it up and hold its requests | Hold. QEMU before 9.1 never reconnects after a close during its setup, and it freezes while it awaits a reply. Only a new QEMU reads the configuration, so that message fails instead. |
| Memory regions | `ADD_MEM_REG`, for more than 8; or whole tables | Tables. QEMU removes a region before it adds its successor, which would leave running queues unmapped. |

Two behaviors of QEMU 7.2 came from reading its source:

- It reads the capacity only when it creates the device. So the agent announces the size after each reconnection, or a resize during its restart would stay invisible.
- It completes a migration without a server, and the destination then continues at the used index. That is right only if requests finish in order.
  Finishing in order would put every read behind each flush, so the destination [refuses such a guest](#two-losses-after-a-migration).

An agent that restarts while the guest is paused still loses that QEMU for good, which a run under libvirt confirmed. No server can prevent that.

## Speed

[The results](earlier-figures.md#vhost-user-blk-against-nbd) are 1.8 to 2.0 times NBD's rate for 4 KiB requests, so the target is met only with one volume.
The first version had 1.65 with one volume and 1.8 with 32. With 32, its profile had 15% for waking the guest, 14% for copies, and 7.5% for cache misses in the ring
and its descriptors. Most of the rest is the path to the controllers, which NBD has too. The table has single runs of 3 s, in k ops/s.

| Change, by itself | 1 volume | 4 volumes, depth 32 | 32 volumes, twice | Verdict |
|---|---|---|---|---|
| None | 453 | 213 | 297, 348 | |
| Prefetch the ring at a kick, and the chains of all new requests | 492 | 235 | 366, 361 | Kept: ahead in all four pairs, by 4 to 23%, although repeated runs differ by up to 17%. |
| A busy thread delays an interrupt by up to 100 µs while the queue has unfinished requests | 430 | 220 | 328, 312 | Dropped |
| The same, by up to 300 µs | 397 | | 354, 345 | Dropped |

The delay was the obvious answer to the profile, and gained nothing consistent: in a closed loop, a later interrupt also delays the next requests. The commit
"Delay a guest's interrupts while the agent is busy" has it. One request at a time takes 71 to 75 µs, against 85 to 90 over NBD.
With `mixed`, whose requests have up to 1 MiB, the gain is 1.3. That load was not profiled.

## A migration that corrupted its guest

The guest test once ended with a corrupted list in the migrated kernel. Comparing both guests' memory before the destination starts showed the cause.

| Disk | Memory | Migrations with differing pages |
|---|---|---|
| A file, without symblock | 256 MiB | 12 of 24 |
| vhost-user-blk | 256 MiB | 7 of 24 |
| vhost-user-blk | 8 KiB more | 0 of 24 |

Without KVM, QEMU before 9.0 does not reset its TLBs when it clears dirty bits of an aligned block, so it misses the CPUs' own writes. The test now has the unaligned size,
and makes that comparison.

The comparison at first passed without any dirty log, probably because the guest's kernel clears each page just before a read. The guest now also repeats direct reads into one buffer.
Without the log, 7 of 12 migrations then differ, and with it none of 12.

## A repeated write takes effect twice

With 40 restarts of the agent under 992,000 requests to 4 MiB, no request failed, and the history checker reported 12 violations. Each was a write that waited across a restart:
a read saw it, an overlapping write replaced it, and its repetition replaced that one. Both writes were concurrent, and the repeated one was acknowledged last.
An NBD client's repetition does the same, but the NBD initiator reports an error instead of repeating. Applying it only once would need request IDs that outlast a session.
Excusing those violations in the test failed, because the same cause also shows as other kinds. The initiator now gives a repeated write new data, and records both attempts.
The same run, with 38 restarts and 829,000 requests, then had no violation. That only hid the bug, which [0.5.0 fixes](vhost-repeated-write.md).

That repetition replaces no later write: it ends before the guest sees its status, so every write that it replaces was concurrent with it.

## Two losses after a migration

The first version detected a migration without the source's agent by the ring's event index, which followed every published request. An independent test lost data in two ways.

| Trigger | Result |
|---|---|
| QEMU 7.2 and Linux. The guest adds a write after the agent's crash, migrates, and overwrites the block six times. The source's agent then starts. | The source's QEMU reconnects and starts its queues, although its guest has left. The block returns to the first write. No agent had taken it, so the event index showed nothing. |
| A scripted driver without event indices has an unfinished flush and a later, finished write. | The destination repeats the write, with whatever its buffer holds by then. |

| Option | Verdict |
|---|---|
| Refuse drivers without event indices | SeaBIOS is one, and the first loss remains. |
| Finish in order for those drivers | The first loss remains. |
| Refuse a returning source | Its messages equal those of a guest that still runs there. |
| Refuse every ring with requests and a new table | QEMU resumes the guest without waiting for the agent, so a normal migration could be refused. |
| Empty the ring at a stop, mark that in the ring, and refuse requests with a new table and without the mark | Chosen. It needs no event index. |

The mark stays while no agent starts the ring, which left [further cases](#a-source-that-returns).

The same test found that the guest test's comparison of memory caught a missing dirty log in only 3 of 8 runs: each new `dd` dirtied its buffer itself. A rate limit now keeps one `dd` running throughout the migration.
One run also failed because that reader was still running at the power-off.
Without symblock, it confirmed QEMU's bug: 7 of 8 migrations differed with the aligned size, and 0 of 8 with the unaligned one.

The history had recorded a repeated write's first attempt as unanswered, which allows it to take effect at any later time, and so hid the very loss that the check is for. That attempt now ends with the acknowledgement of its repetition.

## A source that returns

QEMU's `vhost_user_blk_connect` starts the queues whenever the driver has set the device up, whether the guest runs or not. So any QEMU that has lost its agent may later present writes that its guest has finished elsewhere.
A scripted front end replaced a later write in each of four ways. The guest adds a write without an agent, and migrates, after it has:

| | Why the mark in the ring did not help |
|---|---|
| Resumed, or arrived | Both copies of the ring have the mark. |
| Reset its device | No agent has started either copy. |
| Lost its agent while it ran | The destination is refused, but its guest is then restarted before the source ends. |

QEMU 7.2 with Linux showed the last one too: a block went from round 39 back to round 24. With the fix, it stayed.

The destination sees what it sees after a normal migration, so only the source can be refused.

| Option | Verdict |
|---|---|
| Refuse a marked or new ring with writes at a reconnection | It needs no cluster, but leaves the last case. |
| Refuse if any attachment is newer than the queue's last run | A destination attaches when QEMU starts, long before the source's last run. Two guests of a shared volume would also refuse each other after their agent's restart. |
| Put a generation number into the ring, which migrates | The used ring has no free field except the 16 bits of the event index. |
| Record each QEMU process's first write in the map, and what each queue has seen in its table | Chosen. A reconnection records nothing, and a guest that was seen while the queue ran is no successor. |

A source that passes the check may still be slower than its destination. So each probe repeats the check, and a challenge carries the destination's map version, as for [pinned names](../docs/nbd.md#pinned-names).

Only a reconnection inherits requests. A connection on which QEMU has read the configuration or stopped a queue starts its queues only for a running guest, so normal migrations, pauses and resets are never refused.

The cost is one map version before a QEMU process's first write, and [refusals of guests](../docs/vhost-user.md#refused-guests) that cannot be told from a source. Writes of NBD or library clients refuse nothing: the guest's write is concurrent with them.
