# The action for a domain conflict left a node that could not start

Found by an independent test of the operator's commands. `status` advised one `failure_domain` for the nodes
of a machine. With a new name, the first node to restart was refused.

A node could only move to a domain that another node of its machine already had. It may now take any name
while its machine is in conflict. A pool node still keeps its domain if it shares a base slice with the new
one. There is no cost.

Test: `FailureDomainTest.ConflictOfAMachineEndsWithANewName`.
