"""The Prometheus endpoints, the alert rules and the dashboard."""

import contextlib
import http.client
import json
import re
import socket
import urllib.parse
from pathlib import Path

from harness import wait_until
from harness.cluster import has_exited
from host_agent import read_agent_log, run_agent
from node_metrics import list_values, scrape_nodes
from volume_data import BLOCK_SIZE, MIB, open_disk, run_tool

ROOT_PATH = Path(__file__).parents[2]
RULES_PATH = ROOT_PATH / "packaging" / "monitoring" / "alerts.yml"
DASHBOARD_PATH = RULES_PATH.with_name("dashboard.json")
CASES_PATH = Path(__file__).with_name("alert_cases.yml")
METRIC_NAME_PATTERN = r"\bsymblock_\w+"


def list_dashboard_queries():
    panels = json.loads(DASHBOARD_PATH.read_text())["panels"]
    return [target["expr"] for panel in panels for target in panel["targets"]]


def test_every_alert_has_a_passing_case():
    run_tool("promtool", "check", "rules", RULES_PATH)
    run_tool("promtool", "test", "rules", CASES_PATH)
    assert (set(re.findall(r"alert: (\w+)", RULES_PATH.read_text())) ==
            set(re.findall(r"alertname: (\w+)", CASES_PATH.read_text())))


def test_dashboard_queries_are_valid(tmp_path):
    rules = [{"record": f"query_{index}", "expr": query.replace("$__rate_interval", "1m")}
             for index, query in enumerate(list_dashboard_queries())]
    path = tmp_path / "rules.yml"
    path.write_text(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))
    assert f"{len(rules)} rules found" in run_tool("promtool", "check", "rules", path)


def test_rules_dashboard_and_documentation_match_the_served_metrics(start_cluster):
    cluster = start_cluster(nvme="true")
    cluster.create_volume("disk", MIB)
    disk = open_disk(cluster, "disk")

    def scrape_active_nodes():
        disk.read(BLOCK_SIZE)
        texts = scrape_nodes(cluster)
        return texts if any('volume="disk"' in text for text in texts.values()) else None

    texts = wait_until(scrape_active_nodes, "the metrics of a volume")
    assert len(texts) == 7
    for text in texts.values():
        run_tool("promtool", "check", "metrics", input=text)
    served_text = "".join(texts.values())
    served_names = set(re.findall(METRIC_NAME_PATTERN, served_text))
    used_text = RULES_PATH.read_text() + "\n".join(list_dashboard_queries())
    assert set(re.findall(METRIC_NAME_PATTERN, used_text)) <= served_names
    for label, values in re.findall(r'(state|reason)=~?"([\w|]+)"', used_text):
        assert all(f'{label}="{value}"' in served_text for value in values.split("|"))
    documentation = (ROOT_PATH / "docs" / "monitoring.md").read_text()
    assert [name for name in re.findall(r"# TYPE symblock_(\w+)", served_text)
            if f"`{name}" not in documentation] == []


def test_metrics_count_requests_and_follow_a_failure(cluster):
    cluster.create_volume("disk", MIB, "write-through")
    disk = open_disk(cluster, "disk")
    for index in range(20):
        disk.write(bytes([1]) * BLOCK_SIZE, index * BLOCK_SIZE)
    disk.read(BLOCK_SIZE)

    def sum_writes(name):
        return sum(list_values(cluster, name, 'operation="write"'))

    assert sum_writes("nbd_request_duration_seconds_count") == 20
    assert sum(list_values(cluster, "nbd_request_duration_seconds_count", '"read"')) == 1
    assert sum_writes("request_duration_seconds_count") >= 20
    assert sum_writes("pool_request_duration_seconds_count") >= 40
    assert 0 < sum_writes("nbd_request_duration_seconds_sum") < 300
    assert 0 < sum_writes("request_duration_seconds_sum") < 300
    wait_until(lambda: sum(list_values(cluster, "host_operations_total")) >= 21, "21 operations")

    cluster.kill_nodes("controller-1")
    wait_until(lambda: list_values(cluster, "cluster_nodes", 'role="controller",state="down"') ==
               [1, 1], "both controllers to report the failure")


def test_a_failure_domain_is_escaped(cluster):
    cluster.stop()
    path = cluster.directory / "cluster.toml"
    path.write_text(re.sub(r"failure_domain = .controller-1.",
                           lambda _: r'failure_domain = "a\"} 1\nb\\"', path.read_text()))
    cluster.start()
    text = scrape_nodes(cluster)["controller-1"]
    run_tool("promtool", "check", "metrics", input=text)
    assert r'failure_domain="a\"} 1\nb\\"' in text


def test_a_metrics_port_in_use_is_an_error(cluster):
    address = urllib.parse.urlsplit(cluster.get_node("agent").metrics_uri)
    process = cluster.find_process("agent")
    process.terminate()
    wait_until(lambda: has_exited(process), "the exit of the agent")
    with socket.create_server((address.hostname, address.port)):
        result = cluster.run_command("run", "agent", "--cluster-file",
                                     cluster.directory / "cluster.toml", "agent", expected_status=1)
    assert f"metrics_listen = {address.netloc}" in result.stderr
    assert "already in use" in result.stderr


def test_metrics_are_served_over_ipv6_despite_idle_connections(cluster):
    with socket.create_server(("::1", 0), family=socket.AF_INET6) as placeholder:
        port = placeholder.getsockname()[1]
    config_path = cluster.create_host("host")
    with (run_agent(config_path, "--metrics-listen", f"[::1]:{port}"),
          contextlib.ExitStack() as stack):
        wait_until(lambda: "serving metrics" in read_agent_log(config_path), "the metrics server")
        for _ in range(4):
            stack.enter_context(socket.create_connection(("::1", port)))
        for path, expected_status in (("/other", 404), ("/metrics", 200)):
            connection = http.client.HTTPConnection("::1", port, timeout=60)
            connection.request("GET", path)
            response = connection.getresponse()
            assert response.status == expected_status
        assert b'role="agent"' in response.read()
