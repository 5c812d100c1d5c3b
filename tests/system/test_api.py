"""The management API, through HTTPS."""

import concurrent.futures
import contextlib
import http.client
import json
import re
import socket
import subprocess

import pytest

from harness import wait_until
from harness.api import ApiClient
from test_administrators import ROLES
from volume_data import BLOCK_SIZE, MIB, assert_contents, create_filled_volume, open_disk

SCHEDULE = {"name": "hourly", "interval_seconds": 3600, "keep_count": 2}
# They succeed in this order. Each has the lowest role that may send it.
ROUTE_CALLS = [
    ("viewer", "GET /v1/openapi.json", None),
    ("viewer", "GET /v1/status", None),
    ("viewer", "GET /v1/load", None),
    ("viewer", "GET /v1/identity", None),
    ("operator", "POST /v1/volumes", {"name": "disk", "size_bytes": MIB}),
    ("viewer", "GET /v1/volumes", None),
    ("viewer", "GET /v1/volumes/disk", None),
    ("operator", "PATCH /v1/volumes/disk", {"max_iops": 1000, "policy": "write-through"}),
    ("operator", "POST /v1/volumes/disk/resize", {"size_bytes": 2 * MIB}),
    ("operator", "POST /v1/volumes/disk/attach", None),
    ("operator", "POST /v1/snapshots", {"name": "disk@first", "durable": True}),
    ("viewer", "GET /v1/snapshots", None),
    ("viewer", "GET /v1/snapshots/disk@first", None),
    ("operator", "POST /v1/snapshots/disk@first/clone", {"name": "clone"}),
    ("operator", "POST /v1/snapshots/disk@first/hold", None),
    ("operator", "POST /v1/snapshots/disk%40first/release", None),
    ("operator", "POST /v1/rollbacks", {"names": ["disk@first"], "accept_data_loss": True}),
    ("operator", "POST /v1/volumes/disk/reopen", None),
    ("operator", "DELETE /v1/snapshots/disk@first", None),
    ("operator", "POST /v1/schedules", SCHEDULE | {"volumes": ["clone"]}),
    ("operator", "PATCH /v1/schedules/hourly", {"keep_count": 3}),
    ("viewer", "GET /v1/schedules", None),
    ("operator", "DELETE /v1/schedules/hourly", None),
    ("operator", "POST /v1/hosts", {"name": "web"}),
    ("operator", "POST /v1/hosts/web/grants", {"volumes": ["disk"]}),
    ("viewer", "GET /v1/hosts", None),
    ("viewer", "GET /v1/hosts/web", None),
    ("viewer", "GET /v1/grants", None),
    ("operator", "POST /v1/hosts/web/fence", None),
    ("operator", "POST /v1/hosts/web/unfence", None),
    ("operator", "POST /v1/hosts/web/rekey", None),
    ("operator", "DELETE /v1/hosts/web/grants/disk", None),
    ("operator", "DELETE /v1/hosts/web", None),
    ("operator", "POST /v1/volumes/disk/rename", {"new_name": "other"}),
    ("operator", "DELETE /v1/volumes/other?with_snapshots=true", None),
    ("viewer", "GET /v1/deleted-volumes", None),
    ("operator", "POST /v1/deleted-volumes/other/undelete", {"new_name": "disk"}),
    ("administrator", "DELETE /v1/volumes/disk?with_snapshots=true&purge=true", None),
    ("operator", "DELETE /v1/volumes/clone?with_snapshots=true&accept_data_loss=true", None),
    ("administrator", "DELETE /v1/deleted-volumes/clone", None),
    ("administrator", "POST /v1/administrators", {"name": "monitor", "role": "viewer"}),
    ("viewer", "GET /v1/administrators", None),
    ("administrator", "DELETE /v1/administrators/monitor", None),
    ("administrator", "POST /v1/cluster/upgrade", None),
    ("viewer", "GET /v1/audit", None),
]


@pytest.fixture
def client(cluster):
    return ApiClient(cluster)


def create_client(cluster, name, role):
    return ApiClient(cluster, cluster.run_query("admin", "create", name, "--role", role,
                                                "-o", "-")["token"])


def get_error(client, method, target, body=None):
    status, value = client.send_request(method, target, body)
    return status, value["error"]["code"]


def list_names(client, path, **parameters):
    return [item["name"] for item in client.list_items(path, **parameters)]


def connect_socket(client, uses_tls=True):
    stream = socket.create_connection((client.connection.host, client.connection.port), 60)
    return client.context.wrap_socket(stream, server_hostname="localhost") if uses_tls else stream


def read_error(stream):
    response = http.client.HTTPResponse(stream)
    response.begin()
    return response.status, json.load(response)["error"]["message"]


def test_every_route_needs_a_token_and_its_role(cluster, client):
    clients = {role: create_client(cluster, role, role) for role in ROLES}
    wrong_token = client.token[:-8] + "0" * 8
    unknown_token = client.token.replace("_1_", "_99_")
    strangers = [ApiClient(cluster, token) for token in ("", "text", wrong_token, unknown_token)]
    paths = client.call_route("GET", "/v1/openapi.json")["paths"]
    uncalled_routes = {(method.upper(), path) for path in paths for method in paths[path]}
    for role, line, body in ROUTE_CALLS:
        method, target = line.split()
        [path] = [path for path in paths
                  if re.fullmatch(re.sub(r"{\w+}", "[^/]+", path), target.partition("?")[0])]
        uncalled_routes.discard((method, path))
        assert paths[path][method.lower()]["x-role"] == role or "purge=true" in line
        for stranger in strangers:
            assert get_error(stranger, method, target, body) == (401, "unauthenticated")
        for low_role in ROLES[:ROLES.index(role)]:
            assert get_error(clients[low_role], method, target, body) == (403, "permission_denied")
            [entry] = client.call_route("GET", "/v1/audit?limit=1")["items"]
            assert (entry["administrator"], entry["outcome"]) == (low_role, "refused"), line
        clients[role].call_route(method, target, body)
    assert not uncalled_routes
    assert client.list_items("/v1/audit", administrator="viewer", outcome="done") == []
    assert get_error(strangers[0], "GET", "/v1") == (401, "unauthenticated")

    cluster.run_command("admin", "delete", "viewer")
    for _ in range(40):  # Each worker may have a connection with that token.
        assert get_error(clients["viewer"], "GET", "/v1/openapi.json") == (401, "unauthenticated")


def test_no_list_is_served_unless_a_controller_verifies_the_token(cluster, client):
    client.call_route("GET", "/v1/volumes")
    cluster.kill_nodes(*cluster.get_node_names("controller"))
    client.token = client.token[:-8] + "0" * 8
    assert get_error(client, "GET", "/v1/hosts") == (503, "unavailable")


def test_routes_have_the_guards_of_the_commands(cluster, client):
    data = create_filled_volume(cluster, "disk", MIB)
    disk = open_disk(cluster, "disk")
    client.call_route("POST", "/v1/hosts", {"name": "web", "nqn": "nqn.web"})
    client.call_route("POST", "/v1/hosts/web/grants", {"volumes": ["disk"]})
    client.call_route("POST", "/v1/snapshots", {"name": "disk@first"})
    for line, body, parameter in [
            ("DELETE /v1/volumes/disk?detach=true&with_snapshots=true", None, "accept_data_loss"),
            ("DELETE /v1/volumes/disk?accept_data_loss=true&with_snapshots=true", None, "detach"),
            ("DELETE /v1/volumes/disk?accept_data_loss=true&detach=true", None, "with_snapshots"),
            ("POST /v1/volumes/disk/resize", {"size_bytes": 1 << 50}, "allow_large_growth"),
            ("POST /v1/rollbacks", {"names": ["disk@first"], "detach": True}, "accept_data_loss"),
            ("POST /v1/rollbacks", {"names": ["disk@first"], "accept_data_loss": True}, "detach"),
            ("DELETE /v1/hosts/web?detach=false", None, "detach")]:
        status, value = client.send_request(*line.split(), body)
        assert (status, value["error"]["parameters"]) == (409, [parameter]), line
    assert disk.read(BLOCK_SIZE) == data[:BLOCK_SIZE]
    assert_contents(cluster, "disk", data)
    client.call_route("DELETE",
                      "/v1/volumes/disk?accept_data_loss=true&detach=true&with_snapshots=true")
    assert cluster.get_volume_names() == []


def test_a_repeated_creation_differs_from_a_conflict(cluster, client):
    viewer = create_client(cluster, "monitor", "viewer")
    for path, body, difference in [
            ("/v1/volumes", {"name": "disk", "size_bytes": MIB}, {"size_bytes": 2 * MIB}),
            ("/v1/volumes", {"names": ["a", "b"], "size_bytes": MIB}, {"names": ["a", "c"]}),
            ("/v1/snapshots", {"names": ["a@first"], "durable": True},
             {"names": ["a@first", "b@first"]}),
            ("/v1/snapshots/a@first/clone", {"name": "clone"}, {"name": "b"}),
            ("/v1/schedules", SCHEDULE | {"volumes": ["a"]}, {"volumes": ["a", "b"]}),
            ("/v1/hosts", {"name": "web"}, {"nqn": "nqn.web"})]:
        status, created = client.send_request("POST", path, body)
        assert status == 201
        assert client.send_request("POST", path, body) == (200, created)
        assert get_error(viewer, "POST", path, body) == (403, "permission_denied")
        assert get_error(client, "POST", path, body | difference) == (409, "already_exists")
    host_path = cluster.directory / "web.toml"
    host_path.touch(0o600)
    host_path.write_text(created["client_file_text"])
    cluster.run_command("volume", "list", "--config", host_path)
    other = create_client(cluster, "alice", "operator")
    assert other.call_route("POST", path, body)["client_file_text"] is None


def test_concurrent_repetitions_of_a_snapshot_return_the_same_one(cluster, client):
    create_filled_volume(cluster, "disk", MIB)
    clients = [ApiClient(cluster, client.token) for _ in range(8)]
    for index in range(3):
        with concurrent.futures.ThreadPoolExecutor(len(clients)) as executor:
            futures = [executor.submit(sender.send_request, "POST", "/v1/snapshots",
                                       {"name": f"disk@s{index}"}) for sender in clients]
        responses = [future.result() for future in futures]
        assert sorted(status for status, _ in responses) == [200] * 7 + [201]
        assert len({snapshot["cut_version"] for _, snapshot in responses}) == 1


def test_lists_have_filters_and_pages(cluster, client):
    names = [f"{prefix}-{index}" for prefix in ("web", "db") for index in range(11)]
    client.call_route("POST", "/v1/volumes", {"names": names, "size_bytes": MIB})
    client.call_route("POST", "/v1/snapshots", {"names": [f"{name}@first" for name in names]})
    for host in ("web", "db"):
        client.call_route("POST", "/v1/hosts", {"name": host})
        client.call_route("POST", f"/v1/hosts/{host}/grants",
                          {"volumes": [f"{host}-1", "db-7"], "mode": "read-only"})
    client.call_route("PATCH", "/v1/volumes/db-1", {"max_iops": 500, "weight": 7})

    for limit in (1, 11, 22, 1000):
        assert list_names(client, "/v1/volumes", limit=limit) == sorted(names)
    assert [len(page) for page in client.iterate_pages("/v1/volumes", limit=11)] == [11, 11]
    assert list_names(client, "/v1/volumes", prefix="db-1", limit=1) == ["db-1", "db-10"]
    assert list_names(client, "/v1/volumes", search="B-10", limit=1) == ["db-10", "web-10"]
    assert list_names(client, "/v1/volumes", host="web") == ["db-7", "web-1"]
    assert len(set(list_names(client, "/v1/snapshots", limit=5))) == len(names)
    assert list_names(client, "/v1/snapshots", volume="db-1") == ["db-1@first"]
    assert list_names(client, "/v1/hosts", limit=1) == ["db", "web"]
    assert list_names(client, "/v1/grants", volume="db-7", limit=1) == ["db/db-7", "web/db-7"]
    assert client.list_items("/v1/audit", limit=2)[::-1] == cluster.run_query("audit", "list")
    assert len(client.list_items("/v1/audit", request="host grant", limit=1)) == 2
    volume = client.call_route("GET", "/v1/volumes/db-1")
    assert (volume["max_iops"], volume["weight"]) == (500, 7)
    assert volume.keys() == cluster.run_query("volume", "show", "db-1").keys()
    for _ in range(2):
        client.call_route("POST", "/v1/volumes", {"name": "scratch", "size_bytes": MIB})
        client.call_route("DELETE", "/v1/volumes/scratch?detach=true&accept_data_loss=true")
    assert list_names(client, "/v1/deleted-volumes", limit=1) == ["scratch", "scratch"]
    assert list_names(client, "/v1/deleted-volumes", search="0") == []


def test_changes_take_effect_once_through_crashes(cluster, client):
    def provision_volumes(prefix):
        own_client = create_client(cluster, prefix, "operator")
        own_client.call_route("POST", "/v1/hosts", {"name": prefix})
        for index in range(30):
            if (prefix, index) == ("a", 10):
                cluster.kill_nodes("controller-1")
            name = f"{prefix}-{index}"
            status, _ = own_client.send_request("POST", "/v1/volumes",
                                                {"name": name, "size_bytes": MIB})
            assert status == 201
            own_client.call_route("POST", f"/v1/hosts/{prefix}/grants", {"volumes": [name]})

    with concurrent.futures.ThreadPoolExecutor() as executor:
        list(executor.map(provision_volumes, "abcd"))
    cursor = client.call_route("GET", "/v1/grants?limit=100")["next"]
    cluster.kill_nodes("api")
    cluster.start_node("api")
    client = ApiClient(cluster)
    assert len(client.list_items("/v1/grants", cursor=cursor)) == 20
    assert len(client.list_items("/v1/audit", request="volume create")) == 120


def test_invalid_arguments_are_refused(cluster, client):
    volume = {"name": "disk", "size_bytes": MIB}
    for body in [b"{", b"[]", b"[" * 500000, b'{"name": ' + b"[" * 400000 + b"]" * 400000 + b"}",
                 b'{"name": "\xff"}', {str(index): 0 for index in range(70000)}, {"name": "disk"},
                 {"size_bytes": MIB}, {"names": [], "size_bytes": MIB},
                 *(volume | change for change in [
                     {"size_bytes": -512}, {"size_bytes": "1M"}, {"size_bytes": 512.5},
                     {"size_bytes": 1 << 64}, {"size_bytes": 1}, {"size_bytes": None},
                     {"name": ""}, {"name": 1}, {"name": "<a>\0"}, {"name": "a" * 100000},
                     {"names": ["a"]}, {"policy": "fast"}, {"unknown": 1}])]:
        assert get_error(client, "POST", "/v1/volumes", body) == (400, "invalid_argument")
    for target in ["volumes?limit=0", "volumes?limit=1001", "volumes?limit=a", "volumes?limit",
                   "volumes?limit=1&limit=2", "volumes?unknown=1", "audit?cursor=a"]:
        assert get_error(client, "GET", f"/v1/{target}") == (400, "invalid_argument")
    for target in ["/v1", "/v1/volumes/", "/v1/volumes/%ff%00%", "/v1/hosts/a",
                   "/v1/snapshots/a@b"]:
        assert get_error(client, "GET", target) == (404, "not_found")
    assert get_error(client, "PUT", "/v1/volumes") == (405, "invalid_argument")
    assert cluster.get_volume_names() == []


def test_oversized_slow_and_malformed_requests_get_an_error(client):
    header = b"POST /v1/volumes HTTP/1.1\r\n"
    cases = [(header + b"Content-Length: 2000000\r\n\r\n" + bytes(2000000), 413, "exceeds"),
             (header + b"Content-Length: 99999999999\r\n\r\n", 413, "exceeds"),
             (header + b"Transfer-Encoding: chunked\r\n\r\n200000\r\n", 413, "exceeds"),
             (header + b"Name: " + b"a" * 100000, 431, "exceeds"),
             (b"\0\1\2\r\n\r\n", 400, "malformed"),
             (header, 408, "incomplete"),
             (header + b"Content-Length: 10\r\n\r\n{", 408, "incomplete")]
    with contextlib.ExitStack() as stack:
        # More silent connections than the server keeps.
        for _ in range(300):
            stack.enter_context(connect_socket(client, uses_tls=False))
        streams = [stack.enter_context(connect_socket(client)) for _ in cases]
        for stream, (request, _, _) in zip(streams, cases):
            stream.sendall(request)
        assert client.call_route("GET", "/v1/status")["health"]
        for stream, (_, expected_status, text) in zip(streams, cases):
            status, message = read_error(stream)
            assert status == expected_status and text in message
    with connect_socket(client, uses_tls=False) as stream:
        stream.sendall(b"GET /v1/status HTTP/1.1\r\nHost: localhost\r\n\r\n")
        assert read_error(stream) == (400, "this port expects https://")


def test_api_runs_with_its_own_certificate_and_without_the_cluster_key(cluster, client, tmp_path):
    node = cluster.get_node("api")
    cluster.terminate_nodes("api")
    certificate_path, key_path = tmp_path / "api.crt", tmp_path / "api.key"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=api",
                    "-addext", "subjectAltName=IP:127.0.0.1", "-out", certificate_path,
                    "-keyout", key_path], check=True, capture_output=True)
    arguments = ["run", "api", "--config", cluster.create_host("web"), "--listen",
                 node.api_uri.removeprefix("https://"), "--certificate", certificate_path]
    assert cluster.get_error(*arguments, "--private-key",
                             certificate_path)["code"] == "invalid_argument"
    with cluster.start_command(*arguments, "--private-key", key_path) as process:
        try:
            output = wait_until(lambda: subprocess.run(
                ["curl", "--silent", "--noproxy", "*", "--cacert", certificate_path,
                 "--oauth2-bearer", client.token, f"{node.api_uri}/v1/hosts/web"],
                capture_output=True).stdout, "a response")
        finally:
            process.terminate()
    assert json.loads(output)["name"] == "web" and process.returncode == 0
