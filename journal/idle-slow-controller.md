# A slow controller of a small, idle cluster was drained late or never

`test_a_slow_controller_is_drained` failed now and then in CI: one of eight parallel runs timed out after 120 s, and two took 40 and 51 s.

**Wrong guess:** the new exemption for bytes. A log of each window showed that it did not apply to the paused controller.

**Cause.** An idle mirror is probed about once per second, and a window lasts 400 ms. A comparison needs samples of two peers
that the slow node did not take. With three controllers, those are two links, whose probes seldom fell into the same
window. Most windows with a latency of 100 to 400 ms therefore did not count.

**Fix.** A mirror without a sample in the window enters the reference with its latest ones from the three windows before.
The judged node still needs a sample in the window itself.

**Cost.** If all mirrors of an idle cluster become slow at once, up to three windows can count against some of them. A verdict needs five.

**Tests.** `DrainTest.IdleControllerIsDrainedIfItsPeersAreProbedInDifferentWindows` fails without the fix. The system test passed in
16 of 16 runs, eight at a time on four cores, each within 12 s.
