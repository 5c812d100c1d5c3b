# Fencing by map version

## Problem

Two homes of one slice must never both answer. The first design put the slice's epoch in every
message, and had each receiver compare it: reject an older one, fetch the map for a newer one. That
is one check per message type in the mirror, the pool and the home, and each is a chance to forget
one. It also makes a read's confirmation a message per slice.

## Options

| Option | Cost |
|---|---|
| An epoch per message | A check in about 15 handlers. Confirmations cannot be shared between slices. |
| The sender's map version in every frame, adopted by the receiver before it handles the frame | 6 bytes per frame. A connection waits while its receiver fetches a version, even for slices that did not change. |

Only the second was built. Adopting a version closes every home whose epoch changed, with all that
it had in flight, so a reply that finds its request pending is itself the proof that the replier
knew no newer epoch. One barrier and one acknowledgement per connection and batch then confirm the
writes and reads of all slices.

The same version is the high half of a write's version, so a restarted or promoted home always
writes above its predecessors without reading anything from them.

## At most one mirror

The first design allowed several in-sync mirrors during a move. Their logs can then differ from
each other in both directions, and activation has to make each equal to the home. With one mirror
and one syncing copy that replaces it, one log is always a prefix of the other, and activation is a
single exchange of last versions. The price is that a move to a third controller takes a copy and a
swap in sequence.

## A restart is an eviction

A controller that restarts with its cache could resume as the home. That needs a test for a cache
file that is older than the mirror, and a resync in the reverse direction. Instead, a new
incarnation is always evicted first and its copies become retained. If the other copy is alive, the
retained one is simply dropped later. If not, the retained copy with the highest shared version
destages everything, and the slice starts again from the pool.

This leaves one recovery path for a power failure, a double crash and a wrong verdict. It costs
time after a crash of all controllers: a slice serves only once its dirty blocks are in the pool.
Slices with waiting requests go first.

## An older cache file

An independent check found that this trusted a restored cache file: with the other holder down for
more than 2 s, the old copy was destaged and the good one dropped. Always waiting for every holder
would fix that, but after a crash of both controllers one dead machine would keep the slice offline
until an operator removes it. The file's change time tells the two cases apart: the kernel sets it,
no call can, and the controller's own stores to mapped pages leave it alone. The map keeps it per
node, and only the copies in a file with another time wait.
