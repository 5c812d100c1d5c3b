"""The independent check of docs/promises.md: it catches planted violations, and finds none."""

import dataclasses
import errno
import json
import math
import random

import pytest

from promise_check.checker import Violation, check_history
from promise_check.history import CORRUPT, ZEROS, Loss, Request, Restriction
from promise_check.loss_checker import check_accepted_loss, remove_old_data
from promise_check.workload import Volume, decode_sectors, encode_sectors, generate_requests
from test_fault_campaign import run_python


def make_write(write_id, sectors, start_time, end_time=math.inf, kind="write", result=0):
    return Request(write_id, kind, "disk", *sectors, "host", start_time, end_time,
                   None if end_time == math.inf else result, session_start_time=start_time)


def make_read(start_time, end_time, *runs):
    return Request(0, "read", "disk", runs[0][0], runs[-1][1], "reader", start_time, end_time, 0,
                   session_start_time=start_time, runs=runs)


def make_flush(start_time, end_time, result=0):
    return make_write(99, (0, 0), start_time, end_time, "flush", result)


FENCE = Restriction("host", True, start_time=2, effective_time=3, release_time=8)
REVOCATION = Restriction("host", False, start_time=2, effective_time=3, release_time=8)
VIOLATIONS = {
    "lost write": [make_write(1, (0, 8), 0, 1), make_read(2, 3, (0, 8, ZEROS))],
    "stale read": [make_write(1, (0, 8), 0, 1), make_write(2, (0, 8), 2, 3),
                   make_read(4, 5, (0, 8, 1))],
    "lost trim": [make_write(1, (0, 8), 0, 1), make_write(2, (0, 8), 2, 3, "trim"),
                  make_read(4, 5, (0, 8, 1))],
    "repeated trim": [make_write(1, (0, 8), 0, 1, "trim"), make_write(2, (0, 8), 2, 3),
                      make_read(4, 5, (0, 8, ZEROS))],
    "write that disappears": [make_write(1, (0, 8), 0, 1), make_write(2, (0, 8), 2),
                              make_read(3, 4, (0, 8, 2)), make_read(5, 6, (0, 8, 1))],
    "write applied twice": [make_write(1, (0, 8), 0, 9), make_read(1, 2, (0, 8, 1)),
                            make_write(2, (0, 8), 3, 4), make_read(5, 6, (0, 8, 1))],
    "torn block": [make_write(1, (0, 8), 0, 9), make_read(1, 2, (0, 3, 1), (3, 8, ZEROS))],
    "mixed writes in a block": [make_write(1, (0, 8), 0, 9), make_write(2, (0, 8), 0, 9),
                                make_write(3, (0, 4), 20, 21),
                                make_read(1, 2, (0, 4, 1), (4, 8, 2))],
    "lost neighbor in a block": [make_write(1, (0, 4), 0, 2), make_write(2, (4, 8), 1, 3),
                                 make_read(4, 5, (0, 4, ZEROS), (4, 8, 2))],
    "partial write": [make_write(1, (0, 4096), 0), make_read(1, 2, (0, 8, 1)),
                      make_read(3, 4, (4088, 4096, ZEROS))],
    "partial failed write": [make_write(1, (0, 16), 0, 1, result=errno.EIO),
                             make_read(2, 3, (0, 8, 1)), make_read(4, 5, (8, 16, ZEROS))],
    "interleaved writes": [make_write(1, (0, 16), 0, 1), make_write(2, (0, 16), 0, 1),
                           make_read(2, 3, (0, 8, 1), (8, 16, 2))],
    "read of a later write": [make_read(0, 1, (0, 8, 1)), make_write(1, (0, 8), 2, 3)],
    "misplaced data": [make_write(1, (0, 8), 0, 1), make_read(2, 3, (8, 16, 1))],
    "corrupt data": [make_read(0, 1, (0, 8, CORRUPT))],
}


@pytest.mark.parametrize("name", VIOLATIONS)
def test_checker_catches_planted_violation(name):
    with pytest.raises(Violation):
        check_history(VIOLATIONS[name], [])


@pytest.mark.parametrize("restriction, history", [
    (FENCE, [make_write(1, (0, 8), 1), make_read(4, 5, (0, 8, ZEROS)),
             make_read(9, 10, (0, 8, 1))]),
    (REVOCATION, [make_write(1, (0, 8), 4, 5)]),
    (REVOCATION, [make_write(1, (0, 8), 4, 5, result=errno.EACCES), make_read(6, 7, (0, 8, 1))]),
])
def test_checker_catches_write_after_restriction(restriction, history):
    check_history(history, [])
    with pytest.raises(Violation):
        check_history(history, [restriction])


LOSS = Loss(["disk"], start_time=10, accept_time=12, online_time=13, end_time=30,
            write_through_times=(5, 11), durable_volume_names=("disk",),
            lost_ranges=(("disk", 0, 16),))
OLD_WRITES = [make_write(1, (0, 16), 0, 1), make_write(2, (0, 16), 2, 3)]
P7_VIOLATIONS = {
    "lost flushed write": [make_flush(3.5, 4), make_read(14, 15, (0, 8, 1))],
    "flush of a lost write": [make_flush(11, 14), make_read(14, 15, (0, 8, 1))],
    "zeros after a flush": [make_flush(1.5, 4), make_read(14, 15, (0, 8, ZEROS))],
    "lost FUA write": [dataclasses.replace(make_write(3, (0, 8), 3.5, 4), is_fua=True),
                       make_read(14, 15, (0, 8, 2))],
}
LOSS_VIOLATIONS = P7_VIOLATIONS | {
    "served old connection": [dataclasses.replace(make_flush(14, 15), session_start_time=0)],
    "late failed write": [make_write(3, (0, 8), 9, 11, result=errno.EIO),
                          make_read(14, 15, (0, 8, 2)), make_read(16, 17, (0, 8, 3))],
    "lost single-copy write": [make_write(3, (0, 8), 6, 7), make_read(14, 15, (0, 8, 2))],
    "zeros after a single-copy write": [make_write(3, (0, 8), 6, 7),
                                        make_read(14, 15, (0, 8, ZEROS))],
    "lost later write": [make_write(3, (0, 8), 14, 15), make_read(16, 17, (0, 8, 2))],
    "revived write": [make_read(14, 15, (0, 8, 1)), make_read(16, 17, (0, 8, 2))],
    "corrupt data": [make_read(14, 15, (0, 8, CORRUPT))],
}


@pytest.mark.parametrize("name", LOSS_VIOLATIONS)
def test_checker_catches_violation_after_a_loss(name):
    with pytest.raises(Violation):
        check_accepted_loss(OLD_WRITES + LOSS_VIOLATIONS[name], LOSS)


def test_checker_allows_part_of_an_old_write_after_a_loss():
    reads = [make_read(time, time + 1, (0, 8, 1), (8, 16, 2)) for time in (14, 16)]
    check_accepted_loss(OLD_WRITES + reads, LOSS)


@pytest.mark.parametrize("name", P7_VIOLATIONS)
def test_checker_allows_a_battery_backed_volume_to_lose_flushed_writes(name):
    check_accepted_loss(OLD_WRITES + P7_VIOLATIONS[name],
                        dataclasses.replace(LOSS, durable_volume_names=()))


@pytest.mark.parametrize("flush", [make_flush(2.5, 4), make_flush(11, 11.5, errno.EIO),
                                   make_flush(13.5, 14)])
def test_checker_allows_the_loss_of_a_write_that_no_flush_covers(flush):
    check_accepted_loss([*OLD_WRITES, flush, make_read(14, 15, (0, 8, 1))], LOSS)


def test_checker_catches_partial_write_after_a_loss():
    history = [*OLD_WRITES, make_read(14, 15, (0, 16, 1)), make_write(3, (0, 16), 16, 17),
               make_write(4, (0, 16), 18), make_read(19, 20, (0, 8, 4))]
    check_history(remove_old_data(history, LOSS), [])
    with pytest.raises(Violation):
        check_history(remove_old_data([*history, make_read(21, 22, (8, 16, 3))], LOSS), [])


@pytest.mark.parametrize("end_time", [5, math.inf], ids=["acknowledged", "unfinished"])
@pytest.mark.parametrize("runs", [((16, 24, 3), (24, 32, ZEROS)), ((0, 16, 3), (16, 32, ZEROS)),
                                  ((0, 32, 3), (32, 48, ZEROS))])
def test_checker_catches_write_that_is_missing_outside_the_lost_ranges(end_time, runs):
    loss = dataclasses.replace(LOSS, lost_ranges=(("disk", 32, 40), ("disk", 0, 16)))
    history = [*OLD_WRITES, make_write(3, (0, 48), 4, end_time)]
    valid_read = make_read(14, 15, (0, 8, 1), (8, 32, 3), (32, 40, ZEROS), (40, 48, 3))
    check_history(remove_old_data([*history, valid_read], loss), [])
    # One read is no snapshot, so the write could take effect during the first.
    reads = [make_read(time, time + 1, *runs) for time in (14, 16)]
    with pytest.raises(Violation):
        check_history(remove_old_data(history + reads, loss), [])


def test_checker_allows_errors_only_in_lost_ranges_until_the_acceptance():
    loss = dataclasses.replace(LOSS, lost_ranges=(("disk", 0, 8),))
    intact_read = make_read(10, 11, (64, 72, ZEROS))
    assert not loss.allows_error(intact_read, OLD_WRITES)
    assert loss.allows_error(intact_read, [make_write(3, (0, 72), 9)])
    for request in (make_read(10, 11, (0, 72, ZEROS)), make_read(11, 13, (64, 72, ZEROS)),
                    make_flush(10, 11)):
        assert loss.allows_error(request, [])


def test_decoder_catches_changed_and_shifted_sectors():
    data = encode_sectors(8, 10, 5) + encode_sectors(10, 11, ZEROS)
    assert decode_sectors(8, data) == ((8, 10, 5), (10, 11, ZEROS))
    assert decode_sectors(9, data)[0] == (9, 11, CORRUPT)
    data[700] ^= 1
    assert decode_sectors(8, data)[0] == (8, 10, CORRUPT)


def simulate_disk(seed, loss_probability):
    """Returns the history of a disk that executes request N at time N, and may skip sectors."""
    generator = random.Random(seed)
    volume = Volume("disk", "write-back", [0, 3, 8, 9, 16, 21, 24, 32], 4, (1, 1))
    sectors = [ZEROS] * 32
    history = []
    for _, request in zip(range(2000), generate_requests([volume], generator, 1)):
        request.start_time = request.request_id - generator.expovariate(0.5)
        if request.kind == "read" or generator.random() < 0.95:
            request.end_time, request.result = request.request_id + generator.expovariate(0.5), 0
        first, end = request.first_sector, request.end_sector
        if request.kind == "read":
            request.runs = decode_sectors(first, bytearray().join(
                encode_sectors(index, index + 1, sectors[index]) for index in range(first, end)))
        elif request.is_modification() and (request.result == 0 or generator.random() < 0.5):
            if generator.random() < loss_probability:
                first = generator.choice([entry for entry in volume.boundaries
                                          if first < entry <= end])
            write_id = request.request_id if request.kind == "write" else ZEROS
            sectors[first:end] = [write_id] * (end - first)
        history.append(request)
    return history


@pytest.mark.parametrize("seed", range(5))
def test_checker_separates_correct_from_lossy_disk(seed):
    check_history(simulate_disk(seed, loss_probability=0), [])
    with pytest.raises(Violation):
        check_history(simulate_disk(seed, loss_probability=0.05), [])


@pytest.mark.parametrize("kinds", [
    ["all_controllers_crash_rollback_first", "controller_pause", "pool_rollback",
     "controller_damage"],
    ["last_copy_destroyed", "agent_crash", "cluster_stop"],
], ids=lambda kinds: kinds[0])
@pytest.mark.parametrize("options", [[], ["--failure-timeout=500ms"]], ids=["adaptive", "fixed"])
def test_hosts_observe_no_violation(tmp_path, kinds, options):
    result = run_python("-m", "promise_check", f"--dir={tmp_path / 'cluster'}", "--controllers=3",
                        "--etcd-members=1", "--rate=100", "--queues=2", f"--rounds={len(kinds)}",
                        *options, "--kinds", *kinds)
    assert result.returncode == 0
    summary = json.loads(result.stdout)
    assert set(summary["faults"]) == set(kinds)
    assert summary["outcomes"]["flush"] > 0 and summary["fua_writes"] > 0
    assert len(summary["requests_by_host"]) == 8
