# A delayed command undid a newer fence

**Found by** an independent test of access control. The second case came from reading the code.

**Symptom.** A proxy held a `host unfence` until a newer `host fence` had returned. The host ended up
unfenced and could write. `host grant` and `volume set` behaved alike. Separately, a fence that waited
for writes while 1,024 other requests committed was executed a second time.

**Cause.** `ESTALE` had three meanings: a guard has refused the request, the request is too old to be
executed, and its receipt is gone. `AdminClient` assumed the second, and sent the request again under a
new token and map version. That also hid a flaw: a command's first map comes from one controller, which
may lag, so the guard could refuse a command that directly followed another.

**Fix.** The reply says whether this delivery was certainly not executed, and only then is the token
replaced. A guarded request never gets a newer map version. Instead it starts with a linearizable read of
the map. The same guard now covers `cluster resume` after a newer stop, `host rekey` and `host delete`
after a newer key, and the removal of a node that has started since.

An independent test of that fix found two more flaws. A delayed grant, policy, rename or resize reached a
newer volume of the same name, so each now carries the IDs from its map. And concurrent read-only grants of
different volumes refused each other, because the host had one version for all restrictions. Such a grant
now records only its own version.

A revocation likewise refused every concurrent grant to its host. The volume now records its last revocation, and passes it to
that host only when another host's replaces it. A list in each host exceeded the limit of the map's size test.
A node records its last drain, against a delayed `resume`. A delayed `volume detach` fails if a client has lost its connection since.

**Cost.** One more etcd read for each of those commands.

**Test.** `DelayedRequestTest` in `tests/unit/control/delayed_request_test.cpp`.
