"""Requests to the etcd members of a local cluster."""

import json
import ssl
import tomllib
import urllib.request
from pathlib import Path
from typing import Any

from harness.waiting import wait_until

TIMEOUT_SECONDS = 2


def read_etcd_members(directory: Path) -> dict[str, dict[str, Any]]:
    """Returns the cluster file's [[etcd]] tables by name."""
    members = tomllib.loads((directory / "cluster.toml").read_text())["etcd"]
    return {member["name"]: member for member in members}


def post_etcd_request(directory: Path, member_name: str, method: str, request: Any) -> Any:
    """Returns the member's response, or None if it has none. Uses the member's own certificate."""
    member = read_etcd_members(directory)[member_name]
    tls_directory = directory / member["data_dir"] / "tls"
    url = f"https://{member['address']}:{member['client_port']}/v3/{method}"
    try:
        context = ssl.create_default_context(cafile=tls_directory / "ca.crt")
        context.load_cert_chain(tls_directory / "member.crt", tls_directory / "member.key")
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}),
                                             urllib.request.HTTPSHandler(context=context))
        with opener.open(url, json.dumps(request).encode(), TIMEOUT_SECONDS) as response:
            return json.load(response)
    except OSError:
        return None


def wait_for_etcd_member(directory: Path, member_name: str) -> Any:
    """Waits until the member is part of a quorum, and returns its status."""
    def get_status() -> object:
        if not post_etcd_request(directory, member_name, "kv/range", {"key": "AA=="}):
            return None
        return post_etcd_request(directory, member_name, "maintenance/status", {})

    status = wait_until(get_status, f"{member_name} to serve reads")
    return status
