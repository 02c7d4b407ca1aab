"""An asynchronous HTTP/1.1 client that never repeats a request, so each attempt is recorded."""

import asyncio
import json

HOST = "127.0.0.1"
NOT_CONNECTED = "not_connected"
NO_ANSWER = "no_answer"
TRANSPORT_ERRORS = (OSError, EOFError, TimeoutError)


class HttpClient:
    def __init__(self, port, tls_context, host=HOST):
        self.host = host
        self.port = port
        self.tls_context = tls_context
        self.idle_connections = []

    async def send_request(self, method, path, headers, body=None, timeout_seconds=12):
        """Returns (status, headers, body). The status is a number, NOT_CONNECTED or NO_ANSWER."""
        try:
            reader, writer = await self.acquire_connection()
        except TRANSPORT_ERRORS:
            return NOT_CONNECTED, {}, None
        try:
            async with asyncio.timeout(timeout_seconds):
                writer.write(encode_request(method, path, headers, body))
                status, response_headers = await read_head(reader)
                content = b"".join([chunk async for chunk in read_chunks(reader, response_headers)])
        except TRANSPORT_ERRORS:
            writer.transport.abort()
            return NO_ANSWER, {}, None
        if response_headers.get("connection") == "close":
            writer.transport.abort()
        else:
            self.idle_connections.append((reader, writer))
        return status, response_headers, decode_body(response_headers, content)

    async def stream_events(self, path, headers, idle_timeout_seconds=3):
        """Yields (event type, id, data) of server-sent events until the stream fails or stalls."""
        try:
            reader, writer = await self.acquire_connection()
        except TRANSPORT_ERRORS:
            return
        try:
            writer.write(encode_request("GET", path, headers, None))
            status, response_headers = await asyncio.wait_for(read_head(reader), idle_timeout_seconds)
            if status == 200:
                async for event in parse_events(read_chunks(reader, response_headers), idle_timeout_seconds):
                    yield event
        except TRANSPORT_ERRORS:
            return
        finally:
            writer.transport.abort()

    async def acquire_connection(self):
        while self.idle_connections:
            reader, writer = self.idle_connections.pop()
            if not reader.at_eof() and not writer.is_closing():
                return reader, writer
            writer.transport.abort()
        return await asyncio.wait_for(asyncio.open_connection(self.host, self.port, ssl=self.tls_context), 3)


async def parse_events(chunks, idle_timeout_seconds):
    async def read_chunk():
        # In Python 3.11, wait_for loses a cancellation that coincides with its result.
        async with asyncio.timeout(idle_timeout_seconds):
            return await anext(chunks, b"")

    buffer = b""
    while chunk := await read_chunk():
        *events, buffer = (buffer + chunk).split(b"\n\n")
        for event in events:
            fields = dict(line.split(": ", 1) for line in event.decode().splitlines())
            yield fields["event"], fields.get("id"), json.loads(fields["data"])


def encode_body(body):
    return b"" if body is None else body if isinstance(body, bytes) else json.dumps(body).encode()


def decode_body(headers, content):
    return json.loads(content) if "json" in headers.get("content-type", "") else content.decode()


def encode_request(method, path, headers, body):
    content = encode_body(body)
    all_headers = {"Host": HOST, "Content-Type": "application/json", "Content-Length": len(content), **headers}
    lines = [f"{method} {path} HTTP/1.1", *(f"{name}: {value}" for name, value in all_headers.items())]
    return "\r\n".join([*lines, "", ""]).encode() + content


async def read_head(reader):
    status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
    headers = {name.lower(): value.strip() for name, value in (line.split(":", 1) for line in lines)}
    return int(status_line.split()[1]), headers


async def read_chunks(reader, headers):
    if "content-length" in headers:
        yield await reader.readexactly(int(headers["content-length"]))
        return
    while size := int(await reader.readuntil(b"\r\n"), 16):
        yield (await reader.readexactly(size + 2))[:-2]
    await reader.readexactly(2)
