# A refused node that had converted its files

An independent test of the upgrade started one new node beside 0.1.0 nodes. It was refused, as intended, but had already
converted its cache or pool file, so neither release could run it.

The [probe](protocol-versions.md) ran at the admission, after the files were opened. It now also runs before that, with the
stored map's endpoints, and recognizes 0.2.0.

The probe also took 2 s of silence as the absence of an old node. A node that the map lists as up, and that is silent or unreachable,
now stops the start. That does not apply after `cluster stop` or the node's own shutdown, or once a node of this release is admitted.

Cost: a killed cluster cannot be upgraded while one of its machines is unreachable. The first version
accepted "no route", which an independent test used to convert the map beside running old nodes.

Test: `test_a_node_converts_no_file_beside_an_old_node`.
