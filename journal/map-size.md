# A map that its limits allowed, but that could not be read

A review of the code noted that a snapshot above 33 MiB fits in no frame. Nothing limited the total of split slices, so the
limits allowed that. A lower bound came first: a value from etcd was refused above 13 MiB, although it had been stored. With 65,536 slices and every table
at its limit, with the longest names and numbers, a snapshot has 24,398,364 bytes. No running cluster has shown either.

Splits now stop at 65,536 slices, and a value may have 32 MiB. The rest is room for retained copies and for nodes, whose
number has no limit. Each split request now counts the slices.

Both tests of `tests/unit/map/map_size_test.cpp` failed before.
