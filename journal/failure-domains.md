# One address, one failure domain

## Problem

A `[[pool]]` without `failure_domain` got its address as its domain, even if another node at that address
named a rack. The machine then held both replicas of some slices, with health `ok`.

## Options

1. **Refuse the cluster file.** An existing cluster with that mistake would not start after the upgrade.
2. **Compare addresses wherever domains are compared.** Existing maps would violate the placement invariants.
3. **Inherit the default, refuse new nodes, and report the rest.** Chosen. A pool node with data moves to its
   machine's domain only once it shares no slice with that domain, so the invariants hold throughout. The
   repair needs a drain by the operator.

A local cluster has one address and a domain per node. Exempting all loopback addresses would have exempted the
tests that simulate machines by them, so the exemption is for clusters whose nodes all have one loopback address.

## What failed

The first version applied that exemption by treating a local cluster as having no machines. A pool node then
could not inherit its machine's domain while the map had only that machine, and was refused with its data. The
test of an existing conflict found it.

The exemption also failed for a local cluster that restarts at another loopback address, because its map has
both addresses meanwhile. The test that opens the files of 0.1.0 does that, and found it.

## Open: two machines exchange their addresses

An independent test of the operator's tools exchanged the addresses of two machines while the cluster was off. Their nodes were refused at
every start, because `choose_failure_domain` compares a new address with the map's outdated ones. Unused addresses work.

Ignoring nodes that are down would also admit a pool node on a machine whose own nodes are only stopped, and that machine could hold both
replicas of a slice. Only the cluster file can tell the two cases apart, and the admission does not have it. No fix was tried.
`FailureDomainTest.TwoMachinesExchangeTheirAddresses` is expected to fail.
