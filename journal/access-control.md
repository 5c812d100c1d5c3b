# Access control

## Problem

Any process that could reach a port could read every volume, act as a node or rewrite etcd. A host
that was given up for dead could keep writing. The fix could not slow the data path, had to keep a
failover cheap although it opens thousands of connections, and had to run in the deterministic
simulator.

Figures are the best of 7 runs of a single-threaded loop on the development machine, with 600 hosts,
3,000 volumes and 1,200 sessions, picked at random.

## Handshake

| Option | Result |
|---|---|
| TLS on every connection | Not built. It encrypts the data path, which was to stay as fast as it is, and needs real randomness in the simulator. |
| A signed hello with a timestamp | Not built. It saves a round trip, but replay protection would depend on clocks. |
| HMAC challenge and response, proof sent with the first requests | Not built. The node must fetch the hello's map version before it accepts, and it may take a map only from a proven node. |
| HMAC challenge and response before the existing checks (chosen) | One more round trip. The node computes 6 HMACs for a host: 2.7 µs. |

OpenSSL's one-shot `HMAC` takes 1.27 µs, because it looks up the algorithm each time. A context per
thread takes 0.43 µs.

Nonces are HMACs of the reactor's random numbers under the sender's key. They are unpredictable in
the product and reproducible in the simulator, with the same code.

## Keys

Random keys per host would have to be stored in the map, which every host reads, and sent to the
administrator over an unencrypted connection. Derived keys need neither: the command computes a
host's key locally, and a node computes it from the hello. The price is that a leaked administrator
key means replacing every key.

The key's version is the map version that issued it. So a node can tell a revoked key from one that
is newer than its own map, and only the first is a final refusal.

etcd's authority is derived from the cluster key too, so `init` distributes no certificates, and a
new member or address needs none. `--client-cert-auth` made etcd 3.4 log a warning per gateway
request. `--trusted-ca-file` alone requires and verifies client certificates, which a test checks.

## Grants

Grants are stored with their host: they add 29 KB to a snapshot, and a fence is a delta of 106 bytes.

The session names the host, so a forwarded request needs no extra field. The checks take 15 ns for a
host's request, in three lookups, and 5 ns for an administrator's, in the one lookup that existed
before. Rebuilding a shard's tables takes 46 µs.

A first design checked only that the grant exists. A write that was delayed across a revocation,
another host's writes and a new grant would then be applied. Each grant now has the version from
which it holds, and the simulator finds the wrong answer when that rule is off.

Exclusivity is a property of grants rather than a lease that a host takes on opening. It needs no
timeout, and moving a volume is a revocation, which waits for unfinished writes as a session close
does.

## What failed

- The first admin client gave up at the first refused key. One controller with a wrong key would then
  fail a share of all commands, so a denial now takes a whole round of failures.
- The admission probe opened its connections without the credential. The simulator's key is all
  zeros, as a default credential is, so only real clusters showed it.
- A TCP client that has already reset its connection has no peer address, as a Unix socket's client
  had. The NBD server would have taken it for a trusted local one. The two are now distinct.
- Credits per connection bound nothing if a host opens many connections: 512 of them could hold
  25 GB per shard. The limit is now per host, and is measured once per batch of input.

## Not done

Hosts receive the whole map, so they can learn other volumes' names. Filtering it would break the
hash chain that detects forks. Rotating the cluster key needs downtime.
