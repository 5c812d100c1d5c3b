# Maps of unfinished handshakes escaped a host's memory limit

**Found by** reading the code, and confirmed by the test below.

**Symptom.** A host whose handshake was refused could still request the map, on each of 1,024 pending
connections, and leave it unread for 5 s.

**Cause.** A connection counted toward its host's limit only once it was established.

**Fix.** The unsent output of a host's pending handshakes has the same limit, 256 MiB per port.

**Cost.** A pass over the pending handshakes for each such map request.

**Test.** `MapsOfARefusedHandshakeCountAgainstTheMemoryLimit` in
`tests/unit/wire/authentication_test.cpp`.
