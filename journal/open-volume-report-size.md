# A host with many handles counted as attached to nothing

**Found by** independent tests of the library and of the limits.

**Symptom.** With about 1,800 handles, a host's control connection closed in a loop, and `volume delete`
deleted its open volumes.

**Cause.** The report had one entry per handle, and exceeded the 8 KiB that a host may send in a control
frame.

**Fix.** A report has one entry per volume, in pages that each replace a range of volume IDs.

**Cost.** None.

**Tests.** `test_deletion_refuses_a_host_with_thousands_of_handles` in
`tests/system/test_volume_deletion.py`.
