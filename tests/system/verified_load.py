"""Loads that run during a test, and whose recorded histories must be correct."""

import contextlib

from fault_campaign.load import Load

# No node of an overloaded test machine is evicted by mistake, which would cost a copy.
LOAD_FAILURE_TIMEOUT = "20s"


@contextlib.contextmanager
def run_verified_loads(cluster, load_options, bench_arguments):
    """On exit, requires that the recorded histories have no error and no wrong answer."""
    with contextlib.ExitStack() as stack:
        loads = []
        for options in load_options:
            loads.append(Load(cluster, options.access, options, bench_arguments))
            stack.callback(loads[-1].kill)
        for load in loads:
            load.wait_for_traffic()
        yield
        for load in loads:
            load.check_running()
            load.interrupt()
        for load in loads:
            result = load.collect_result()
            assert result["violations"] == []
            assert result["exit_status"] == result["io_errors"] == result["wrong_answers"] == 0
            assert result["operations"] > 0
