# Two machines that did not boot took other machines' slices offline

An independent test of the operator's tools ran `cluster stop`, powered off five machines and booted three. 28 to 30 of 64 slices were offline,
although only about 10 had both replicas on the absent two. Removing those with `--accept-data-loss` declared all of them lost. Their data was intact.

## Cause

A stopped cluster's map lists every node as up. The admission of a pool node evicted its predecessor and named replacements, some on a
machine that was off. Such a slice then had replicas in two failure domains that were down, so it could not merge, and the removals counted two destroyed disks.

## Fix

While the cluster is stopped, a replica whose node has restarted with its disk gets no replacement. That ends when the cluster resumes,
when the node fails or is drained, or after 5 minutes. In the original case, 7 slices were then offline and lost: those that the absent machines shared.

The alternative was to place nothing on nodes that have not restarted since the stop. A stopped cluster that stays in use would then rebuild
no failed node once one other had restarted.

## Cost and limits

After a pool node's restart in a stopped cluster, writes to its slices wait until it has caught up.

A pool node that boots so late that it is evicted first still gets replacements. If an absent node is evicted only after that,
they can be on that node, as after three failures in a running cluster. That order was not tested.

An independent test of the fix found it incomplete if every controller boots. The cluster then resumes about 1 s before the absent pool nodes are evicted,
and 17 to 29 further slices of 64 were offline in 4 of 5 runs. [That is fixed too](resumption-before-eviction.md).

## Test

`StoppedClusterTest.TwoAbsentPoolNodesAffectOnlyTheSlicesThatTheyShare`. Without the fix, 30 slices are lost instead of 5.
