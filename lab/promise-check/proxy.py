"""The proxies between nodes, for scripts that build their own cluster."""

from cluster_harness.peer_network import PeerNetwork

__all__ = ["PeerNetwork"]
