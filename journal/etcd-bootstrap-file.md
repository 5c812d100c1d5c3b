# The deployment guide left the bootstrap file on machines without etcd

An independent test of the operator's tools followed the guide, and then moved an etcd member to a fourth machine. The member
formed its own etcd cluster, and logged "cluster ID mismatch" indefinitely.

The guide wrote `/run/symblock-etcd-bootstrap` on every machine, and only an etcd unit deletes it. It now writes the file only if the
bundle has an etcd unit. Test: `test_the_guide_writes_the_bootstrap_file_only_beside_an_etcd_member`, which runs the guide's line.

The program is unchanged, so a moved member that is given `--bootstrap` by hand still never joins. It could first ask the others for a quorum,
but each member of a new cluster would then wait for peers that have none yet. That was not tried.
