# Running out of a local resource

A failed `socket` or `connect` reached the protocols as an ordinary close. Hosts retried without a
message. A node without descriptors looked like one end of a broken link, and on a tie that rule
evicts a controller rather than a pool node, whichever is at fault.

The event loop now reports the error where it occurs, so no protocol needs to. The state is per
process, as the limits are. Heartbeat replies carry it, also second-hand, because the healthy end cannot
connect to ask.

| Reaction | Result |
|---|---|
| Exit, or count the shortage as a stalled shard | Not built. Machines have equal limits, so too many hosts would remove every node, although existing connections work. |
| Ignore all observations of an exhausted node | Not built. With every node exhausted, no takeover would be possible. Only those about peers that it never reached are ignored. |
| Evict the exhausted end of a link that is really broken | Chosen. |
| Fail all of a library's requests | Not built. A write that was sent once has an unknown outcome, and a shortage may be brief. |
| Fail those that cannot have changed data | Chosen later, because a blocking write never returned to the thread that could have closed a descriptor. See below. |

Two tests started from wrong guesses. `ulimit -l 0` did not stop io_uring on the test machine's kernel,
so that test injects `ENOMEM`. With a data limit of 20 MB, GnuTLS fails to initialize and the process
aborts without symblock's message. That remains; the test uses 100 MB.

## A library without descriptors

Only `socket` fails with `EMFILE` or `ENFILE`, so an attempt on such a connection never left the process. The router counts these
attempts. Once a queue has had no connection for 10 s, each further failure of `socket` fails the waiting reads and flushes, and the writes
that have no other attempts. `EADDRNOTAVAIL` does not count, because it also occurs while a machine's address is being replaced.
An agent keeps waiting, because a guest would take the error for a failed disk.

A queue with one connection waited too: large requests use only the bulk connections, and a forwarder is asked at one shard index. While the
home's link lacks a descriptor, any working connection now carries the request, so an error means that no route works.

Tests: the four `test_a_library_without_*` cases in `test_resource_shortages.py`.
