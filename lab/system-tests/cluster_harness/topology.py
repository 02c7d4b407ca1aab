"""Topologies on the loopback interface. Node regionR-S is that of region R and shard S."""

import itertools
import json
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path

from .peer_network import Link, PeerNetwork
from .plans import Json
from .ports import HOST


def create_nodes(
    regions: Iterable[str], shard_count: int, existing_nodes: Mapping[str, Json], allocate_port: Callable[[], int]
) -> dict[str, Json]:
    """Returns a node for each region and shard. Existing nodes keep their ports."""
    nodes = {}
    for region, shard in itertools.product(regions, range(shard_count)):
        name = f"{region}-{shard}"
        nodes[name] = existing_nodes.get(name) or {"name": name, "region": region, "shard": shard, "host": HOST} | {
            field: allocate_port() for field in ("peer_port", "api_port", "grpc_port")
        }
    return nodes


def create_topology(regions: Iterable[str], nodes: Mapping[str, Json]) -> Json:
    return {
        "regions": [{"name": name, "lat": 30 + 3 * int(name.removeprefix("region")), "lng": -97} for name in regions],
        "nodes": list(nodes.values()),
    }


def start_proxies(
    nodes: Mapping[str, Json],
    proxy_ports: Mapping[Link, int],
    delay_seconds: float = 0,
    forwards_datagrams: bool = False,
) -> PeerNetwork:
    routes = [(source, target, port, nodes[target]["peer_port"]) for (source, target), port in proxy_ports.items()]
    return PeerNetwork(routes, delay_seconds, forwards_datagrams)


def set_peer_ports(cluster_directory: Path, source: str, ports: Mapping[Link, int]) -> None:
    """Changes the peer ports in the cluster directory of node source, for those of its links that are in ports."""
    path = cluster_directory / "topology.json"
    topology = json.loads(path.read_text())
    for node in topology["nodes"]:
        node["peer_port"] = ports.get((source, node["name"]), node["peer_port"])
    path.write_text(json.dumps(topology))
