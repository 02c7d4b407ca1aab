"""A blocking HTTP/2 client for small requests that must share one TLS connection."""

import json
import socket
import ssl
from collections.abc import Mapping

import h2.connection
import h2.events

from .cluster import Cluster
from .plans import Json
from .ports import HOST


class Http2Connection:
    def __init__(self, cluster: Cluster, node: str) -> None:
        context = ssl.create_default_context(cafile=cluster.cluster_directory / "ca.crt")
        context.set_alpn_protocols(["h2"])
        address = HOST, cluster.nodes[node]["api_port"]
        self.socket = context.wrap_socket(socket.create_connection(address, 30), server_hostname=HOST)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.protocol = h2.connection.H2Connection()
        self.protocol.initiate_connection()
        self.status_by_stream: dict[int, int] = {}

    def close(self) -> None:
        self.socket.close()

    def start_request(self, path: str, body: Json | None, headers: Mapping[str, str]) -> int:
        """Sends a GET, or a POST of body, and returns its stream id."""
        stream_id: int = self.protocol.get_next_available_stream_id()
        fields = {
            ":method": "POST" if body else "GET",
            ":scheme": "https",
            ":authority": HOST,
            ":path": path,
            **headers,
        }
        self.protocol.send_headers(stream_id, list(fields.items()), end_stream=not body)
        if body:
            self.protocol.send_data(stream_id, json.dumps(body).encode(), end_stream=True)
        self.socket.sendall(self.protocol.data_to_send())
        return stream_id

    def wait_for_status(self, stream_id: int) -> int:
        while stream_id not in self.status_by_stream:
            if not (data := self.socket.recv(1 << 16)):
                raise ConnectionError("the node closed the connection")
            for event in self.protocol.receive_data(data):
                if isinstance(event, h2.events.ResponseReceived):
                    self.status_by_stream[event.stream_id] = int(dict(event.headers)[b":status"])
                elif isinstance(event, h2.events.DataReceived):
                    self.protocol.acknowledge_received_data(event.flow_controlled_length, event.stream_id)
            self.socket.sendall(self.protocol.data_to_send())
        return self.status_by_stream[stream_id]
