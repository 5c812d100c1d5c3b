# The replacement of a node that was down at the upgrade was not checked

Found by reading the code, in an independent model-run test of the fixes for partitions. A node records its `machine_id` only from cluster version 5. One that was down at
`cluster upgrade` had none, and any successor counted as a [proof of its exit](dropped-witnesses.md), although it might only be cut off.

A missing ID now excuses the proof only below version 5. Refusing the upgrade while a node is down was the alternative, but that node is rarely a last witness.

The cost: if such a node is a last witness and returns on the same machine without its cache or disk, it needs `remove --accept-data-loss --powered-off` like a replacement.
The test is `WitnessTest.ReplacementOfANodeWithoutMachineIdIsRefused`.
