"""Reads the nodes' Prometheus endpoints."""

import urllib.request


def scrape_nodes(cluster, role=None):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return {node.name: opener.open(node.metrics_uri, timeout=60).read().decode()
            for node in cluster.get_nodes(role) if node.role not in ("etcd", "api") and
            cluster.find_process(node.name)}


def list_values(cluster, name, label="", role=None):
    return [float(line.rsplit(" ", 1)[1]) for text in scrape_nodes(cluster, role).values()
            for line in text.splitlines()
            if line.startswith(f"symblock_{name}{{") and label in line]
