"""A client of the management API."""

import http.client
import json
import ssl
import urllib.parse
from collections.abc import Iterator
from typing import Any

from harness.cluster import Cluster

REQUEST_TIMEOUT_SECONDS = 120


class ApiClient:
    """One persistent connection. Without a token, it uses that of the cluster's client file."""

    def __init__(self, cluster: Cluster, token: str | None = None) -> None:
        [node] = cluster.get_nodes("api")
        self.token = cluster.run_query("admin", "token")["token"] if token is None else token
        self.context = ssl.create_default_context(cafile=node.ca_path)
        self.context.verify_flags |= ssl.VERIFY_X509_STRICT
        self.connection = http.client.HTTPSConnection(
            urllib.parse.urlsplit(node.api_uri).netloc, timeout=REQUEST_TIMEOUT_SECONDS,
            context=self.context)

    def send_request(self, method: str, target: str, body: Any = None) -> tuple[int, Any]:
        """Returns the status and the decoded body. A `body` of bytes is sent unchanged."""
        if body is not None and not isinstance(body, bytes):
            body = json.dumps(body).encode()
        headers = {"Authorization": f"Bearer {self.token}"} if self.token else {}
        self.connection.request(method, target, body, headers)
        response = self.connection.getresponse()
        return response.status, json.load(response)

    def call_route(self, method: str, target: str, body: Any = None) -> Any:
        """Raises RuntimeError unless the request succeeds."""
        status, value = self.send_request(method, target, body)
        if status not in (200, 201):
            raise RuntimeError(f"{method} {target} returned {status}: {value}")
        return value

    def iterate_pages(self, path: str, **parameters: object) -> Iterator[list[Any]]:
        while True:
            page = self.call_route("GET", f"{path}?{urllib.parse.urlencode(parameters)}")
            yield page["items"]
            if page["next"] is None:
                return
            parameters["cursor"] = page["next"]

    def list_items(self, path: str, **parameters: object) -> list[Any]:
        return [item for page in self.iterate_pages(path, **parameters) for item in page]
