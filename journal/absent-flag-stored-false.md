# `up` refused existing clusters, and needed `/tmp`

**Found by** an independent model-run test of the upgrade.

**Symptom.** `up` refused every local cluster of an earlier release with "--pin-shards conflicts", although the option was absent. It wrote `pin_shards = false` into each new cluster.
It also failed where `/tmp` is read-only.

**Cause.** CLI11 runs the callback of a flag that is bound to a `std::optional<bool>` even if the flag is absent. No other flag had that type. The path of the port cursor was a constant.

**Fix.** A callback sets the value only for a given flag, and the cursor is in `TMPDIR`. The test harness now passes `--pin-shards=false` itself, because concurrent clusters would pin to the same CPUs.

**Tests.** `tests/system/test_local_options.py`.
