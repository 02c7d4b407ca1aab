"""Single gRPC calls, with hand-encoded protobuf messages."""

import io
import socket
import ssl
from collections import defaultdict
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any, NamedTuple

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


def read_varint(stream: io.BytesIO) -> int:
    byte = stream.read(1)[0]
    return byte if byte < 128 else byte & 127 | read_varint(stream) << 7


def decode_fields(message: bytes) -> defaultdict[int, list[Any]]:
    """Returns the values of each field of a message that has only varints and length-delimited fields."""
    stream, values_by_number = io.BytesIO(message), defaultdict(list)
    while stream.tell() < len(message):
        tag, value = read_varint(stream), read_varint(stream)
        values_by_number[tag >> 3].append(stream.read(value) if tag & 7 == 2 else value)
    return values_by_number


def frame_message(message: bytes) -> bytes:
    return b"\0" + len(message).to_bytes(4, "big") + message


class GrpcResponse(NamedTuple):
    trailers: dict[str, str]
    content: bytes


class GrpcCall:
    """It sends its message of under 16 KiB at once, even to a paused node."""

    def __init__(
        self, port: int, method: str, message: bytes, metadata: Mapping[str, str], ca_file: Path | None = None
    ) -> None:
        self.socket = socket.create_connection((HOST, port), 60)
        if ca_file:
            context = ssl.create_default_context(cafile=ca_file)
            context.set_alpn_protocols(["h2"])
            self.socket = context.wrap_socket(self.socket, server_hostname=HOST)
        self.protocol = h2.connection.H2Connection(h2.config.H2Configuration(header_encoding="utf-8"))
        self.protocol.initiate_connection()
        scheme = "https" if ca_file else "http"
        fields = {":method": "POST", ":scheme": scheme, ":authority": HOST, ":path": f"/skyway.v1.Skyway/{method}"}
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

    def stream_messages(self) -> Iterator[bytes]:
        """Yields the messages of a streaming response until the node ends it."""
        content = b""
        with self.socket:
            while data := self.socket.recv(1 << 16):
                for event in self.protocol.receive_data(data):
                    if isinstance(event, h2.events.StreamEnded | h2.events.StreamReset):
                        return
                    if isinstance(event, h2.events.DataReceived):
                        content += event.data
                        self.protocol.acknowledge_received_data(event.flow_controlled_length, 1)
                    while len(content) >= (end := 5 + int.from_bytes(content[1:5], "big")):
                        yield content[5:end]
                        content = content[end:]
                self.socket.sendall(self.protocol.data_to_send())
