# `cluster rekey` missed nodes behind a firewall

An independent test of the operator's tools set up the firewall of the deployment guide. The command replaced the
key while the pool nodes and etcd ran.

**Cause.** Every failed connection attempt counted as a stopped node, a timeout too.

**Fix.** Only a refused connection does. A firewall that answers with a refusal still looks like a stopped node.

**Cost.** With a machine that is powered off, or whose firewall drops the packets, the command needs `--ignore-unreachable`.

**Test.** `test_cluster_rekey_is_refused_while_a_node_is_unreachable`.
