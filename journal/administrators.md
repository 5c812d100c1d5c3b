# Named administrators and the audit log

## Problem

All administrators shared one key, from which every host's key was derived. Removing a person meant a stop and 600 new host keys. The audit
lines were spread over the controllers' logs, named only what a sender claimed, and were lost if a controller crashed after its commit.

## Keys

A node must compute a peer's key from the hello alone, because it takes a map only from a proven peer. So an administrator's key is derived from the cluster
key and a 24-bit ID, in three bytes of the hello that were reserved. ID 1 gives the key of earlier releases. The map says whether the ID exists, and its role.

A creator cannot derive the new key, so the controller sends it, masked with a MAC of the creator's key and the new ID. Receipts' tokens are in the map, so
another administrator could repeat the request and be sent that key under its own mask. The entry therefore records its creator.

| Source of a host's key | Verdict |
|---|---|
| The first administrator's key, as before | No: its holder could pose as every host forever, also after its deletion. |
| The cluster key, sent masked | No: existing keys need the old derivation too, and the issuer has seen the key anyway. |
| The issuer's key (chosen) | One derivation for old and new hosts, and no host key on the network. `admin delete` can name exactly the hosts at risk. The cost is that only the issuer can run `host secrets`. |

No derivation helps against an issuer who has kept the file that it wrote, so only a new key ends its access. Two stricter defaults were rejected. Fencing the
hosts at the deletion stops every host of a provisioning script, or of `admin`. Refusing the deletion until they are rekeyed leaves a leaked key with its whole role
meanwhile. So the deletion succeeds, and `status` warns until the last of those hosts is rekeyed.

## Enforcement

A viewer is refused in the handshake of every data shard, so requests get no new check. Refusing only its sessions would not do: an administrator's
connection may name any session.

A deletion closes the connections, but a write may already be on its way through a forwarder. So sessions record their administrator, and the deletion closes them and waits
like a fence. Without that, the simulator applies the delayed write (`close_administrator_sessions`). The role is checked again in the transition, since
a request may share a batch with its sender's deletion.

## The audit log

| Option | Verdict |
|---|---|
| A table in the map | No: every host would receive and hold 50,000 entries. |
| Separate writes to etcd | No: a crash between the two writes loses the entry, and a retry doubles it. |
| Keys beside the map, in the transaction of the version (chosen) | No further round trip. The map has only a counter, which also gives the range to discard. |

A refusal for a role needs a version of its own, so each administrator gets 100 at once and then one per 10 s at each controller. Later ones are only counted. Reads go to etcd one
at a time, because they share four threads with the appends that a takeover waits for.

## What failed

- Appending two tables to `MapChange` took a fence's delta to 129 bytes, over its test's limit. Empty tables at the end are now omitted.
- A deleted administrator's query timed out instead of being denied if it had been written to the old connection first. Only a change has an unknown outcome then.

## Not done

Administrators have none of the hosts' limits on connections and requests. The random simulation creates no administrators.

## Two properties that were listed as issues

**Issued keys stay valid.** Whoever runs `host create` receives the host's key, so no derivation can take it back, and an administrator that was removed may also have copied any volume. The one remedy is a new key,
which stops the host until its file is installed. A default that did so would turn the removal of a colleague into an outage. A guard that asked first would only repeat what the command already prints, and delay the revocation.
The expected failure became a test of the remedy: the derived key works until `host rekey`, and not after it.

**A controller that is cut off answers a deleted key's queries.** It cannot tell a partition from an outage of etcd, in which `status` is needed most. Its map precedes the deletion, so only its own metrics are new to that key.
