# A controller that was cut off closed a healthy agent's session

Found by an independent test of the clients. A client wrote through the NBD port of a controller that
was cut off. The write waited for a host's agent, which could not answer. After the repair, the
controller's queued request closed that agent's session, with the connections of all its volumes.

Silence counted whenever the server was connected to any controller, including itself. After the
first quarter of the timeout, it now counts only between fetches of the map that succeed, which
need etcd. So a slow etcd lengthens the wait for a dead agent.

Test: `ReconnectionTest.ServerWhoseRelayIsCutOffClosesNoAgentsSession`.
