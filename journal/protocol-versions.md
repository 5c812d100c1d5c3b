# Protocol versions and the upgrade from 0.1.0

0.1.0 demanded an equal version, so any change needed a stop of the cluster. The hello now has a range.
Its lower end takes two bytes of `is_node` that 0.1.0 sends as 0, so both releases parse each other's
hello. The proofs cover the hello.

Unit tests with a scripted peer passed at once. Reading and running the 0.1.0 programs showed what they
missed:

| Finding | Change |
|---|---|
| An old agent retries silently after the refusal code for versions. It logs only a refused key. | An old host is authenticated, and then refused with the code of a revoked key and the true reason. |
| Frame checksums had lengthened the challenge's header, so old hosts printed "the node does not accept this key". The scripted peer shares the product's framing, and could not notice. | The first three frames have no checksums. A client in Python, with its own framing, tests it. |
| One new node, started as 0.1.0's manual says, admitted itself through etcd in the new map format. All old nodes then lost the map database. | While the map has format 1, a node probes all others before its admission, and exits if one is old. |
| That node saved its map in format 2 as it exited, and so skipped the probe at its next start. | A map that was read in format 1 is not saved. |

The probe waits 2 s, so it misses an old node that is paused or cut off.
