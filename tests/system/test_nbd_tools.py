"""Unmodified NBD clients work through the host agent and through every controller."""

import json
import os
import re
from pathlib import Path

import pytest

from volume_data import (BLOCK_SIZE, MIB, assert_contents, find_different_blocks, open_disk,
                         overwrite_volume, run_tool, set_dirty_mark)

VOLUME_SIZE = 32 * MIB


@pytest.fixture(params=["agent", "controller-2"])
def volume_uri(request, cluster):
    cluster.create_volume("disk", VOLUME_SIZE)
    return cluster.get_volume_uri("disk", request.param)


@pytest.fixture
def image_path(scratch_directory):
    """A sparse image whose data ranges cross extent boundaries."""
    path = scratch_directory / "source.raw"
    with path.open("wb") as image:
        image.truncate(VOLUME_SIZE)
        for offset, length in [(0, 512), (MIB - 1024, 3 * MIB), (20 * MIB, 12 * MIB)]:
            image.seek(offset)
            image.write(os.urandom(length))
    return path


@pytest.mark.parametrize("job_options", [
    ["--rw=randwrite", "--bs=4k"],
    ["--rw=randrw", "--bsrange=512-256k", "--blockalign=512"],
], ids=["blocks", "unaligned"])
def test_fio_verifies_its_writes(volume_uri, job_options, scratch_directory):
    run_tool("fio", "--name=verify", "--ioengine=nbd", f"--uri={volume_uri}", "--iodepth=16",
             "--serialize_overlap=1", "--verify=crc32c", "--verify_fatal=1", "--output-format=json",
             "--output=report.json", *job_options, cwd=scratch_directory)
    report = (scratch_directory / "report.json").read_text()
    job = json.loads(report[report.index("{"):])["jobs"][0]
    assert job["error"] == 0
    assert job["write"]["io_bytes"] > 0 and job["read"]["io_bytes"] > 0


def test_qemu_img_converts_and_compares(cluster, volume_uri, image_path):
    overwrite_volume(cluster, "disk")
    run_tool("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image_path, volume_uri)
    assert "identical" in run_tool("qemu-img", "compare", "-f", "raw", "-F", "raw", image_path,
                                   volume_uri)
    assert_contents(cluster, "disk", image_path.read_bytes())


def test_the_documented_import_sends_no_request_for_holes(cluster, scratch_directory):
    guide = (Path(__file__).parents[2] / "docs" / "attaching-hosts.md").read_text()
    options = re.search(r"^qemu-img convert (.*) image.qcow2", guide, re.MULTILINE)[1].split()
    image_path = scratch_directory / "image.qcow2"
    run_tool("qemu-img", "create", "-f", "qcow2", image_path, "1T")
    run_tool("qemu-io", "-c", "write -P 7 512G 64k", image_path)
    cluster.create_volume("new", "1T")
    uri = cluster.get_volume_uri("new")
    trace_path = scratch_directory / "trace"
    run_tool("qemu-img", "--trace", f"enable=nbd_send_request,file={trace_path}", "convert",
             *options, image_path, uri)
    assert 1 <= trace_path.read_text().count("nbd_send_request") <= 4
    run_tool("qemu-io", "-f", "raw", "-c", "read -P 7 512G 64k", "-c", "read -P 0 0 1M", uri)


def test_nbdcopy_copies_in_both_directions(cluster, volume_uri, image_path):
    overwrite_volume(cluster, "disk")
    copy_path = image_path.with_name("copy.raw")
    run_tool("nbdcopy", "--flush", image_path, volume_uri)
    run_tool("nbdcopy", volume_uri, copy_path)
    assert not find_different_blocks(copy_path.read_bytes(), image_path.read_bytes())


def test_nbdinfo_reports_capabilities_and_allocation(cluster, volume_uri):
    export = json.loads(run_tool("nbdinfo", "--json", volume_uri))["exports"][0]
    expected = {"export-size": VOLUME_SIZE, "block_size_minimum": 512, "block_size_maximum": MIB,
                "block_size_preferred": BLOCK_SIZE, "can_multi_conn": True, "can_flush": True,
                "can_fua": True, "can_trim": True, "can_zero": True}
    assert {key: export[key] for key in expected} == expected

    listing = json.loads(run_tool("nbdinfo", "--json", "--list", volume_uri.removesuffix("/disk")))
    assert [export["export-name"] for export in listing["exports"]] == ["disk"]

    disk = open_disk(cluster, "disk")
    disk.write(os.urandom(3 * MIB), MIB)
    disk.trim(2 * MIB, 2 * MIB)
    extents = json.loads(run_tool("nbdinfo", "--json", "--map", volume_uri))
    assert [(extent["offset"], extent["length"]) for extent in extents
            if extent["description"] == "data"] == [(MIB, MIB)]


def test_every_controller_reads_what_any_other_wrote(start_cluster):
    cluster = start_cluster(controllers=8)
    cluster.create_volume("disk", 8 * MIB)
    set_dirty_mark(cluster, "disk")
    node_names = [*cluster.get_node_names("controller"), "agent"]
    for writer_name in node_names:
        data = overwrite_volume(cluster, "disk", writer_name)
        for reader_name in node_names:
            assert_contents(cluster, "disk", data, reader_name)
