# A stop that reported damaged data as stored

An independent test of cache damage found that `cluster stop` printed "All data is in the pool" although a block was damaged
in both caches. The command checked only that every slice was clean, and a damaged block is destaged as such. It printed the
same while a volume had an unaccepted loss.

It now reads the map afterward and names those volumes. It still exits with 0, because a power-off loses nothing more, and a
UPS script must go on.

Test: `test_a_cluster_stop_does_not_report_a_damaged_write_as_stored`.

## A false failure

A review found that the command then fetched the status once more, and exited with 1 if the machines had begun to power off. The
confirmation arrives with its map, so the command now uses that. It also ignores a failed progress query once it has the confirmation.

Test: `test_a_confirmed_stop_succeeds_although_the_nodes_have_since_ended`.
