"""Fixtures that start local clusters and destroy them after each test."""

import contextlib
import ctypes
import itertools
import shutil
from pathlib import Path

import pytest

from harness import Cluster, ClusterOptions
from library_host import LIBRARY_PATH

LOG_TAIL_LINE_COUNT = 15


def print_logs(cluster):
    """pytest shows this output only for a failed test."""
    for log_path in sorted(Path(cluster.directory, "logs").glob("*.log")):
        lines = log_path.read_text(errors="replace").splitlines()
        print(f"--- {log_path}", *lines[-LOG_TAIL_LINE_COUNT:], sep="\n")


@pytest.fixture
def define_cluster(tmp_path):
    """Returns a function from ClusterOptions fields to a cluster that is not started yet."""
    indices = itertools.count(1)
    with contextlib.ExitStack() as stack:
        def define(**options):
            cluster = Cluster(tmp_path / f"cluster-{next(indices)}", ClusterOptions(**options))
            stack.callback(print_logs, cluster)
            stack.callback(cluster.destroy)
            return cluster

        yield define


@pytest.fixture
def start_cluster(define_cluster):
    """Returns a function from ClusterOptions fields to a cluster that serves I/O."""
    def start(**options):
        cluster = define_cluster(**options)
        cluster.start()
        return cluster

    return start


@pytest.fixture
def cluster(start_cluster):
    return start_cluster()


@pytest.fixture(scope="session")
def library():
    return ctypes.CDLL(str(LIBRARY_PATH))


@pytest.fixture
def scratch_directory(tmp_path):
    """A directory for large files, which is deleted after the test."""
    directory = tmp_path / "scratch"
    directory.mkdir()
    yield directory
    shutil.rmtree(directory)
