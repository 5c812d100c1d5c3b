# A stall in the removal of the map's log

`test_a_controller_is_reported_and_keeps_serving` failed once on a loaded machine: it froze a controller's file system, and
nothing reported the stall for 120 s.

The cause is from reading. `MapWriter` marks a wait around each file that it writes, but removed the map's log after the snapshot
without one. A freeze between the two blocked its thread unseen. The removal is now a wait too.

No test blocks the removal alone, so that test hits the window only by chance.
