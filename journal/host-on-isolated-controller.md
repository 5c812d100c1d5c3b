# An idle host stayed on an isolated controller

**Found by** an independent test of the clients. It cut one controller off from the other nodes and etcd, but not from
the hosts. An idle agent kept it as its relay, missed a sibling's announcements, and lost its session with all its connections.
A library's reports of open volumes went to that controller too, so `volume delete` did not see them.

**Cause.** The controller answered the periodic requests at once, and its own map still listed it as up.

**Fix.** Those replies say whether the controller can read etcd. If not, the host tries up to 8 other controllers, once per 30 s.
A second test showed that a short outage of etcd used that search up, so a positive reply now renews it.
To fetch the map with each ping would have cost 600 linearizable reads per second.
The test later failed when its administrator's client happened to choose the isolated controller: that client polled an
incomplete list of open volumes for ever. An incomplete list now has the same flag.

**Cost.** While etcd is down, each host reconnects up to 8 times in 30 s.

**Test.** `OpenVolumeTest.ControllerThatOnlyHostsReachHidesNoHandle`.
