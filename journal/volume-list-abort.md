# `volume list` aborted a controller

**Found by** an independent test of the limits.

**Symptom.** With 600 clients that had 450 volumes open each, the controller that answered failed the
check of the frame size. Smaller lists, above 6 MiB, closed the connections between controllers.

**Cause.** The metrics of a node, and the reply that combined them, listed every pair of a host and a
volume.

**Fix.** The pairs have their own request, which returns at most 8,192 after a cursor. Any other admin
reply above the frame limit becomes an error.

**Cost.** `volume list` needs one more request, and another per 8,192 pairs.

**Tests.** The two tests of pages in `tests/unit/control/open_volume_test.cpp`.
