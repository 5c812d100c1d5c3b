# NBD histories that no server can decide

The property is that a write never replaces one that was submitted after its writer had ended, or had given it up. A server can only
enforce that from what it observes: the bytes on its sockets, their acknowledgements, the ends of the streams, and the times of all those.
Each case below has two histories with the same observations and opposite correct outcomes. Any algorithm, with any number of
messages between the nodes, is therefore wrong in one of them. The only assumption is that a network or a server can be slow.

## A write before `DISC`

Client A sends a write and `NBD_CMD_DISC`, closes its socket, and exits without a reply. Writer B writes the same block at time 2.
A's server is paused from time 0 to time 4, and then finds the write, `DISC` and the end of the stream.

| History | A writes and exits at | Correct outcome |
|---|---|---|
| 1 | 1. B is its successor, and starts after the exit. | The block has B's data. |
| 2 | 3, after B's write has returned. | NBD requires a server to finish the requests before `DISC`, so the block has A's data. |

The requests carry no time, and A can no longer be asked. Timestamps of the server's kernel do not help, because the delay can as well be in the network.

**Choice.** The write is dropped if it is challenged and the socket is closed. Executing it in history 1 destroys an acknowledged, perhaps flushed write.
Dropping it in history 2 loses a write that was never acknowledged, which P3 allows. Release 0.3.0 chose the other way.

The drop is as rare as the server can make it. A write is challenged only if another writer's write or a move of its slice may have come after the
connection's last evidence, and the handshake fetches fresh times from all shards. A client that only shuts down its output after `DISC` and reads its replies,
as libnbd does, still acknowledges probes, so all of its writes are executed.

## A write that is abandoned on an open connection

The server has two connections. It receives write B on the second at time 2, and write A on the first at time 4. The first stays open and
acknowledges everything.

| History | What the client did | Correct outcome |
|---|---|---|
| 1 | It sent A at time 1 through a proxy that stalled, closed its socket to the proxy, reconnected and sent B. | The block has B's data. |
| 2 | It has two connections, as `nbdcopy` does. It sent B, and after the reply it sent A. | The block has A's data. |

A probe reaches only the proxy's machine, and NBD has no message that a client must answer. The same holds without a proxy
for a client that gives up a request and leaves its socket open.

A write that the server's machine had received when the second connection opened is not part of this case: the new connection [waits for it](nbd-order-through-the-map.md).
Release 0.4.0 lacked that wait. No wait can cover a write that is still in the proxy or in the network.

**Choice.** History 2 is what NBD's multi-connection flag promises, so a plain export name executes A. A pinned name gives up that flag: it has one
writing connection, so history 2 cannot occur, and A is refused. A proxy that passes on the end of its client's stream before the write is challenged is covered with either name.

## A write that is repeated

A server receives write A on a connection and applies it. The connection ends before the reply reaches the client, as when the server crashes. Another host reads A,
and completes write B. A new connection then brings a write with the same range, data and cookie.

| History | What the client did | Correct outcome |
|---|---|---|
| 1 | It kept A pending, reconnected and sent it again. | A has taken effect already, so the block has B's data. |
| 2 | It failed A, or was restarted. After B had completed, its application wrote the same data again. | The block has A's data. |

A cookie only matches a reply to a request of one connection, and clients reuse it: QEMU derives it from the index of a request slot. NBD has no flag for a repetition.
A pinned name does not separate the histories: it names an attachment, which the client of history 2 keeps. Nor does it help to know that no reply was sent, which holds in both.
A server could fail the second write in both histories, but a failed write in history 2 is an I/O error without a fault, and needs a durable record of every unanswered write's data.

**Choice.** The write is applied. Dropping it in history 2 would lose an acknowledged write. Applying it in history 1 matters only if two writes of one block were unanswered at once.

The same two histories exist for NVMe, with a second path in place of the new connection. A command's ID belongs to its queue, and no field marks a retry.
vhost-user differs because its server [keeps state in the guest's process](vhost-repeated-write.md).

## Tests

`test_write_before_a_disconnect_request_replaces_none_of_a_new_queue` is history 1 of `DISC`, and
`test_challenged_write_before_a_disconnect_request_is_dropped_after_a_close` is history 2.
`test_write_that_a_proxy_delays_replaces_no_later_write` has the proxy.
`test_repeated_nbd_write_takes_effect_once` and `test_repeated_nvme_write_takes_effect_once` are history 1 of the repetition, and are expected to fail.
