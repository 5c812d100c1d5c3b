# No critical alert when all nodes were down

An independent test of the operator's tools stopped every node under a real Prometheus. `SymblockNoController` did
not fire.

**Cause.** The rule took its clusters from `symblock_node_info`, which goes stale when a scrape fails.

**Fix.** A target that is down counts for the cluster that it has reported within 6 hours, so the rule also works
for one of several clusters. Without such a sample, it fires if every target of the job is down.

**Cost.** Each evaluation reads 6 hours of one series per node.

**Test.** The second case of that alert in `tests/system/alert_cases.yml`.
