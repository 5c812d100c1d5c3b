# An agent with a revoked key accepted connections

Found by an independent test of the clients. After `host rekey`, an idle agent completed handshakes.
Their writes then hung, and its log said nothing.

The agent cannot fetch the map version that revoked its key, and it treated the refused fetch like
an outage of etcd. A handshake now [needs the fetch](nbd-stale-handshake.md). It is closed as soon as
a whole round of controllers has refused the key, and any handshake that ends while it waits for the
cluster logs the cause. The fix has no cost of its own.

Test: `test_agent_with_a_revoked_key_closes_its_connections_and_logs_why`.
