# Clients that did not get past silent endpoints

A machine without power refuses no connection: each attempt takes a whole timeout. The tests are in
`tests/system/test_silent_endpoints.py`, and each of the four failed without its fix.

## prepare-exit and reseed

**Found by** an independent test of earlier fixes, with a network namespace per machine.

| Symptom | Cause | Fix |
|---|---|---|
| With the first etcd member's machine off, `etcd reseed --ignore-unreachable` failed in 4 of 4 calls, although the others had a quorum. | A failed request only selects the next member for the next request. A node repeats its requests, but a command made one. | The command's first read is repeated once per member. Its writes go to the member that answered. |
| With the same machine off, `prepare-exit` returned 0 while added controllers served an unstopped cluster. | The same, and a missing map counted as "no controller runs". | The same read, of the members that listen. If none provides the map, it warns. |
| `prepare-exit` failed after 30 s if the cluster file's only running controller was paused. | The map's controllers were used only if none of the file listened. | They are always added. |

The other users of `EtcdCluster` repeat their requests or address one member. `announce_member_exit` already tried every member.

**Cost.** Every `prepare-exit` reads the map, which takes 5 s more per hung member that it tries.

## Adjacent controllers

**Found by** an independent test of the clients. With the first 16 of 32 controllers silent, 8 of 40 `volume list` commands timed out.
With 8 of 24, an agent needed over 5 s to find another relay, and another agent closed its session as unresponsive.

**Cause.** `AdminClient` tried the endpoints in sorted order, for up to 1 s each, and a rack's addresses are adjacent.
`Router::poll_map` used the same order.

**Fix.** Both step through a list of more than 8 endpoints with a stride of about 3/8 of its length that is coprime to it, so a round still
tries each once. It costs nothing, and smaller clusters keep their order.

## Nearly all controllers silent, and a long round trip

Both had one cause: `AdminClient` closed an attempt after at most 1 s to try the next controller. A handshake takes three round trips, so no host beyond 0.3 s connected.
And 60 silent endpoints took longer than a command's 10 s.

| Option | Result |
|---|---|
| A timeout that grows with each round | By argument: eight controllers use most of the 10 s for the first round, and silent ones cost even more. |
| Connect to all at once | By argument: each overloaded host would multiply its handshakes and map fetches. |
| **The next attempt starts as before, and the earlier handshakes continue** | The first that completes is kept, and its duration is added to that connection's timeouts. |

Since no attempt is lost, the first round through more than 8 endpoints also starts one every 100 ms after its third failure. Smaller clusters connect no more often than before.

Tests: `AdminTest.OpensASessionWithARoundTripOfOneSecond`, and `FindsTheOnlyControllerAmongSixtySilentOnes`, which replaces an expected failure on real processes that depended on chance.
