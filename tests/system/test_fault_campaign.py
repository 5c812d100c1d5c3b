"""Short fault campaigns: recorded load through the library and the agent keeps every promise."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

SMALL_CAMPAIGN_ARGUMENTS = [
    "--controllers=3", "--cache-size=64M", "--pool-capacity=1G", "--slices=128",
    "--bench-arguments=--threads 1 --hosts 20", "--hold", "0.05", "1.5", "--loads",
    "vireo:library:500", "mixed:library:50", "vireo:agent:200", "mixed:agent:20"]
TIMEOUT_SECONDS = 900


def run_python(*arguments):
    environment = {**os.environ, "PYTHONPATH": str(Path(__file__).parents[2] / "tools")}
    return subprocess.run([sys.executable, *arguments], env=environment, stdout=subprocess.PIPE,
                          text=True, timeout=TIMEOUT_SECONDS)


def can_create_namespace():
    return os.geteuid() == 0 and subprocess.run(["unshare", "--net", "true"]).returncode == 0


needs_root = pytest.mark.skipif(not can_create_namespace(), reason="partitions need root")


def run_campaign(directory, kinds, *arguments):
    result = run_python("-m", "fault_campaign", f"--dir={directory}", "--seed=1",
                        f"--faults={len(kinds)}", "--kinds", *kinds, *SMALL_CAMPAIGN_ARGUMENTS,
                        *arguments)
    report = json.loads(result.stdout)
    assert report["failures"] == []
    assert result.returncode == 0
    assert all(load["operations"] > 0 and load["wrong_answers"] == 0 for load in report["loads"])
    return report


@pytest.mark.parametrize("kinds", [
    pytest.param(["controller_crash", "controller_crash_cache_kept", "controller_pause",
                  "pool_empty_disk", "pool_old_disk", "controller_and_etcd_leader_crash"],
                 id="signals"),
    pytest.param(["controllers_crash_in_turn", "all_nodes_crash"], id="all_controllers"),
    pytest.param(["controller_cutoff_from_nodes", "controller_cutoff_inbound", "controller_link",
                  "pool_cutoff"], id="partitions", marks=needs_root),
    pytest.param(["datagram_mixed_faults", "datagram_delay", "datagrams_blocked",
                  "datagrams_blocked_outbound"], id="datagrams", marks=needs_root),
])
def test_single_faults_cause_no_error_and_no_violation(tmp_path, kinds):
    report = run_campaign(tmp_path / "cluster", kinds)
    assert {kind: (entry["count"], entry["io_errors"]) for kind, entry in report["kinds"].items()
            } == {kind: (1, 0) for kind in kinds}


def test_overlapping_faults_cause_no_error_and_no_violation(tmp_path):
    kinds = ["controller_crash", "controller_pause", "pool_crash", "etcd_member_crash"]
    report = run_campaign(tmp_path / "cluster", kinds, "--overlap")
    assert any(len(entry["faults"]) > 1 for entry in report["rounds"])
    assert all(load["io_errors"] == 0 for load in report["loads"])


def test_faults_during_slice_moves_cause_no_error_and_no_violation(tmp_path):
    kinds = ["controller_crash", "controller_pause", "controller_crash_cache_kept"]
    report = run_campaign(tmp_path / "cluster", kinds, "--moves")
    assert report["slice_changes"]["moves"] > 0


PARTITION_SCRIPT = """
import socket
from fault_campaign.network import Network, Peer

network = Network()
peers, listeners, connections = {}, {}, {}
for name in "abc":
    listeners[name] = socket.create_server(("127.0.0.1", 0))
for name in "abc":
    with network.use_group(name):
        for other in set("abc") - {name}:
            client = socket.create_connection(listeners[other].getsockname())
            connections[name, other] = client, listeners[other].accept()[0]
    peers[name] = Peer(network.group_ids[name], frozenset([listeners[name].getsockname()[1]]))
with network.drop_packets([(peers["a"], peers["b"])]):
    for (initiator, acceptor), (client, server) in sorted(connections.items()):
        for link, sender, receiver in ((initiator + acceptor, client, server),
                                       (acceptor + initiator, server, client)):
            sender.send(b"x")
            receiver.settimeout(1)
            try:
                receiver.recv(1)
            except TimeoutError:
                print(link)
"""


@needs_root
def test_partition_drops_only_its_direction_whoever_connected():
    assert run_python("-c", PARTITION_SCRIPT).stdout.split() == ["ab", "ab"]


DATAGRAM_SCRIPT = """
import contextlib, socket, sys
from fault_campaign.delay_line import open_delay_line
from fault_campaign.network import Network, Peer

network = Network()
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind(("127.0.0.1", 0))
with network.use_group("client"):
    client = socket.socket(type=socket.SOCK_DGRAM)
link = Peer(network.group_ids["client"]), Peer(ports=frozenset([server.getsockname()[1]]))
for links in ([link], [link[::-1]]):
    with (open_delay_line(3600, 3600) as send_copy,
          network.drop_packets(links, sys.argv[1].format(send_copy=send_copy))):
        client.sendto(b"request", server.getsockname())
        server.sendto(b"reply", ("127.0.0.1", client.getsockname()[1]))
        for receiver in (server, client):
            socket.socket(type=socket.SOCK_DGRAM).sendto(b"other", receiver.getsockname())
    for receiver in (server, client):
        receiver.settimeout(0.2)
        with contextlib.suppress(TimeoutError):
            while True:
                print(receiver.recv(100).decode(), end=" ")
    print()
"""


@needs_root
@pytest.mark.parametrize("statement, expected_lines", [
    ("drop", ["other reply other", "request other other"]),
    ("{send_copy}", ["request other request reply other", "request other reply other reply"]),
    ("{send_copy} drop", ["other request reply other", "request other other reply"]),
])
def test_datagram_fault_affects_only_its_direction(statement, expected_lines):
    output = run_python("-c", DATAGRAM_SCRIPT, statement).stdout
    assert [line.strip() for line in output.splitlines()] == expected_lines
