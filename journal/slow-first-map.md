# A host on a slow link never connected

**Found by** an independent test of the clients.

**Symptom.** At 2 Mbit/s a map of 424 KB takes 1.7 s. The library timed out, and the agent requested the
map again every second. A slow etcd restarted each read of the map in the same way.

**Cause.** Each attempt had a fixed timeout of 1 s, and a map update one of 5 s.

**Fix.** The timeout doubles at each attempt that has reached a controller. A host's timeout for a map
update restarts at each input.

**Cost.** A request that is sent for the third time waits 4 s for a controller that has just paused.

**Tests.** `tests/unit/control/slow_client_test.cpp`.
