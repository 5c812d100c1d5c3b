# What `status` and `top` know of requests

Health came from the map, so a full pool or a hung disk left it `ok` while hosts failed. Adding each
cause would miss the next one. Controllers therefore report the symptoms, and the health is the worst
of the listed risks. None of this was benchmarked; the options were compared by their work per request.

| Need | Rejected | Chosen |
|---|---|---|
| Requests that hang | The latency histogram sees a request only at its reply. A list by age costs a link and an unlink each. | Count each connection's unanswered requests at a cutoff, and advance the cutoff once they are answered. A reply tests one counter beside its credits. |
| Latency per volume | A histogram per volume and shard costs a hash lookup per reply, for up to 25,000 volumes. | The balancer's samples, about 4,096 per second and shard, also report their latency. |
| Metrics per volume | A series for every volume. | The 32 highest by operations, by bytes and by latency. |
| Used bytes per volume | Allocation queries take time in proportion to the volume's size. | The pool's index adds each extent's change to a hash table, which the shard hands over at its tick without waiting for the lock. |

`top` orders by the larger of a client's shares of operations and of bytes, since either alone hides
one kind of heavy user. A host that reaches no controller is invisible to all of this; its own log and
metrics show it.
