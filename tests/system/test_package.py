"""The Debian package that `make package` writes, extracted outside the checkout."""

import os
import re
import shutil
import subprocess

import pytest

from console_browser import open_console
from harness import find_binary
from volume_data import run_tool

CMAKE_PROJECT = """cmake_minimum_required(VERSION 3.25)
project(example C)
find_package(symblock 0.1 REQUIRED)
add_executable(example write_and_read.c)
target_link_libraries(example symblock::symblock)
"""


@pytest.fixture
def prefix(scratch_directory, monkeypatch):
    """Returns the extracted /usr. Clusters that start afterward run its binary."""
    package_path = max(find_binary().parents[1].glob("symblock_*.deb"), key=os.path.getmtime)
    run_tool("dpkg-deb", "--extract", package_path, scratch_directory)
    monkeypatch.setenv("SYMBLOCK_BINARY", str(scratch_directory / "usr" / "bin" / "symblock"))
    monkeypatch.chdir(scratch_directory)
    return scratch_directory / "usr"


def test_packaged_binary_runs_the_main_job(prefix, start_cluster):
    report = start_cluster().run_query("bench", "--workload", "vireo", "--hosts", 8, "--threads", 1,
                                       "--rate", 1000, "--warmup", 0, "--duration", 2)
    assert report["count"] > 0 and report["io_errors"] == report["wrong_answers"] == 0


def test_packaged_binary_serves_the_console(prefix, start_cluster):
    cluster = start_cluster()
    with open_console(cluster) as browser:
        browser.log_in(cluster.run_query("admin", "token")["token"])
        browser.wait_for_text(".summary", "Fully redundant")


def test_only_the_load_generator_links_libnbd(prefix):
    assert "libnbd" not in run_tool("ldd", prefix / "bin" / "symblock")
    assert "libnbd" in run_tool("ldd", prefix / "bin" / "symblock-bench")


def test_bench_names_a_missing_load_generator(prefix):
    generator_path = prefix / "bin" / "symblock-bench"
    generator_path.unlink()
    result = subprocess.run([find_binary(), "bench", "--help"], capture_output=True, text=True)
    assert result.returncode == 1 and str(generator_path) in result.stderr


def test_example_builds_with_pkg_config_and_with_cmake(prefix, start_cluster):
    library_directory = next(prefix.glob("lib/*/libsymblock.so")).parent
    shutil.copy(prefix / "share" / "doc" / "symblock" / "examples" / "write_and_read.c", ".")
    flags = run_tool("pkg-config", "--cflags", "--libs", "symblock",
                     env={**os.environ, "PKG_CONFIG_LIBDIR": str(library_directory / "pkgconfig")})
    run_tool("cc", "write_and_read.c", "-o", "example", *flags.split())
    (prefix.parent / "CMakeLists.txt").write_text(CMAKE_PROJECT)
    run_tool("cmake", "-G", "Ninja", "-B", "build", f"-DCMAKE_PREFIX_PATH={prefix}")
    run_tool("cmake", "--build", "build")

    cluster = start_cluster()
    cluster.create_volume("disk", "1M")
    environment = {**cluster.get_environment(), "LD_LIBRARY_PATH": str(library_directory)}
    for program in ("./example", "build/example"):
        assert "read back unchanged" in run_tool(program, "disk", env=environment)


def test_systemd_accepts_the_units(prefix):
    unit_directory = prefix / "lib" / "systemd" / "system"
    unit_paths = sorted(unit_directory.glob("*.service"))
    assert len(unit_paths) == 6
    for path in unit_paths:
        path.write_text(path.read_text().replace("=/usr/bin/", f"={prefix}/bin/"))
    # An unknown key is only a warning, on stderr.
    output = run_tool("sh", "-c", 'systemd-analyze verify --man=no "$@" 2>&1', "sh", *unit_paths)
    assert [line for line in output.splitlines() if "symblock" in line] == []


def test_systemd_forces_no_shutdown_during_a_destage_and_keeps_the_socket_directory(prefix):
    environment = {"SYSTEMD_LOG_LEVEL": "debug",
                   "SYSTEMD_UNIT_PATH": f"{prefix / 'lib' / 'systemd' / 'system'}:"}
    expected_lines = {"poweroff.target": "Job Timeout: 3h 30min",
                      "reboot.target": "Job Timeout: 3h 30min",
                      "symblock-agent.service": "RuntimeDirectoryPreserve: yes"}
    dump = subprocess.run(["systemd-analyze", "verify", "--man=no", *expected_lines],
                          capture_output=True, text=True, env=os.environ | environment).stdout
    sections = {section.split(":")[0]: section for section in dump.split("-> Unit ")[1:]}
    for name, line in expected_lines.items():
        assert line in sections[name]


def test_a_further_disk_stops_after_the_controller_and_before_etcd(prefix):
    unit_directory = prefix / "lib" / "systemd" / "system"
    names = [f"symblock-{name}.service" for name in ("controller@a", "pool@a-2", "etcd@a")]
    targets = [path.name for path in unit_directory.glob("*.target")]
    environment = {"SYSTEMD_LOG_LEVEL": "debug", "SYSTEMD_UNIT_PATH": f"{unit_directory}:"}
    dump = subprocess.run(["systemd-analyze", "verify", "--man=no", *names, *targets],
                          capture_output=True, text=True, env=os.environ | environment).stdout
    predecessors = {section.split(":")[0]: set(re.findall(r"After: (symblock\S+)", section))
                    for section in dump.split("-> Unit ")[1:]}

    def list_predecessors(name):
        direct = predecessors.get(name, set())
        return direct.union(*map(list_predecessors, direct))

    for later, earlier in zip(names, names[1:]):
        assert earlier in list_predecessors(later)


@pytest.mark.parametrize("words, expected", [
    ("vol", "volume"), ("--json volume cre", "create"), ("volume create disk --si", "--size")])
def test_bash_completion(prefix, words, expected):
    script = """source "$1"; COMP_WORDS=("${@:2}"); COMP_CWORD=$(($# - 2))
        _symblock_complete "$2" "${@: -1}"; echo "${COMPREPLY[@]}" """
    assert run_tool("bash", "-c", script, "bash",
                    prefix / "share" / "bash-completion" / "completions" / "symblock",
                    find_binary(), *words.split()).split() == [expected]
