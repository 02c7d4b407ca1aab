"""Single gRPC calls to an insecure cluster, with hand-encoded protobuf messages."""

import socket
from collections.abc import Mapping
from typing import NamedTuple

import h2.config
import h2.connection
import h2.events

from .ports import HOST


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_field(number: int, value: int | str | bytes) -> bytes:
    """Encodes one protobuf field, whose value is an integer, a string or an encoded message."""
    if isinstance(value, int):
        return encode_varint(number << 3) + encode_varint(value)
    content = value.encode() if isinstance(value, str) else value
    return encode_varint(number << 3 | 2) + encode_varint(len(content)) + content


def frame_message(message: bytes) -> bytes:
    return b"\0" + len(message).to_bytes(4, "big") + message


class GrpcResponse(NamedTuple):
    trailers: dict[str, str]
    content: bytes


class GrpcCall:
    """It sends its message of under 16 KiB at once, even to a paused node."""

    def __init__(self, port: int, method: str, message: bytes, metadata: Mapping[str, str]) -> None:
        self.socket = socket.create_connection((HOST, port), 60)
        self.protocol = h2.connection.H2Connection(h2.config.H2Configuration(header_encoding="utf-8"))
        self.protocol.initiate_connection()
        fields = {":method": "POST", ":scheme": "http", ":authority": HOST, ":path": f"/skyway.v1.Skyway/{method}"}
        fields |= {"content-type": "application/grpc", "te": "trailers", **metadata}
        self.protocol.send_headers(1, list(fields.items()))
        self.protocol.send_data(1, frame_message(message), end_stream=True)
        self.socket.sendall(self.protocol.data_to_send())

    def wait_for_response(self) -> GrpcResponse:
        content = b""
        with self.socket:
            while data := self.socket.recv(1 << 16):
                for event in self.protocol.receive_data(data):
                    if isinstance(event, h2.events.DataReceived):
                        content += event.data
                    elif "grpc-status" in (trailers := dict(getattr(event, "headers", []))):
                        return GrpcResponse(trailers, content)
                self.socket.sendall(self.protocol.data_to_send())
        raise ConnectionError("the node closed the connection")
