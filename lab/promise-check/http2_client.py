"""The interface of HttpClient on one multiplexed HTTP/2 connection. Needs the package h2."""

import asyncio
import contextlib
import logging

import h2.config
import h2.connection
import h2.errors
import h2.events
import h2.exceptions

from http_client import HOST, NO_ANSWER, NOT_CONNECTED, TRANSPORT_ERRORS, decode_body, encode_body, parse_events


class Http2Client:
    def __init__(self, port, tls_context, host=HOST):
        self.host = host
        self.port = port
        self.tls_context = tls_context
        self.connect_task = None
        if tls_context:
            tls_context.set_alpn_protocols(["h2"])

    async def send_request(self, method, path, headers, body=None, timeout_seconds=12):
        try:
            connection = await self.acquire_connection()
        except TRANSPORT_ERRORS:
            return NOT_CONNECTED, {}, None
        try:
            async with (
                asyncio.timeout(timeout_seconds),
                connection.open_stream(method, path, headers, body) as (status, response_headers, chunks),
            ):
                content = b"".join([chunk async for chunk in chunks])
        except UnprocessedStreamError:
            return NOT_CONNECTED, {}, None
        except TRANSPORT_ERRORS:
            return NO_ANSWER, {}, None
        return status, response_headers, decode_body(response_headers, content)

    async def stream_events(self, path, headers, idle_timeout_seconds=3):
        with contextlib.suppress(*TRANSPORT_ERRORS):
            connection = await self.acquire_connection()
            async with contextlib.AsyncExitStack() as stack:
                async with asyncio.timeout(idle_timeout_seconds):
                    status, _, chunks = await stack.enter_async_context(connection.open_stream("GET", path, headers))
                if status == 200:
                    async for event in parse_events(chunks, idle_timeout_seconds):
                        yield event

    async def acquire_connection(self):
        task = self.connect_task
        if task is None or (task.done() and (task.exception() or not task.result().accepts_streams)):
            self.connect_task = asyncio.create_task(self.open_connection())
        return await asyncio.shield(self.connect_task)

    async def open_connection(self):
        reader, writer = await asyncio.wait_for(asyncio.open_connection(self.host, self.port, ssl=self.tls_context), 3)
        return Http2Connection(reader, writer, "https" if self.tls_context else "http")


class DrainingProtocol(h2.connection.H2Connection):
    """h2 refuses every frame after GOAWAY, although RFC 9113 lets streams up to last_stream_id complete."""

    def _receive_goaway_frame(self, frame):
        event = h2.events.ConnectionTerminated()
        event.last_stream_id = frame.last_stream_id
        return [], [event]


class UnprocessedStreamError(EOFError):
    """HTTP/2 guarantees that the node did not process the request."""


class Http2Connection:
    def __init__(self, reader, writer, scheme):
        self.writer = writer
        self.scheme = scheme
        self.is_closed = False
        self.accepts_streams = True
        self.event_queues = {}
        self.frames_received = asyncio.Event()
        self.protocol = DrainingProtocol(h2.config.H2Configuration(header_encoding="utf-8"))
        self.protocol.initiate_connection()
        self.read_task = asyncio.create_task(self.read_frames(reader))

    def flush_frames(self):
        if not self.is_closed:
            self.writer.write(self.protocol.data_to_send())

    async def read_frames(self, reader):
        try:
            while data := await reader.read(1 << 16):
                for event in self.protocol.receive_data(data):
                    if isinstance(event, h2.events.ConnectionTerminated):
                        self.accepts_streams = False
                        for stream_id, queue in self.event_queues.items():
                            if stream_id > event.last_stream_id:
                                queue.put_nowait(event)
                    if isinstance(event, h2.events.DataReceived):
                        self.protocol.acknowledge_received_data(event.flow_controlled_length, event.stream_id)
                    if queue := self.event_queues.get(getattr(event, "stream_id", None)):
                        queue.put_nowait(event)
                self.flush_frames()
                self.frames_received.set()
        except OSError:
            pass
        except h2.exceptions.ProtocolError:
            logging.exception("a node violated HTTP/2")
        finally:
            self.is_closed = True
            self.accepts_streams = False
            self.writer.transport.abort()
            self.frames_received.set()
            for queue in self.event_queues.values():
                queue.put_nowait(None)

    @contextlib.asynccontextmanager
    async def open_stream(self, method, path, headers, body=None):
        """Yields (status, headers, chunks), and resets the stream if the caller leaves before its end."""
        if not self.accepts_streams:
            raise UnprocessedStreamError("the connection accepts no new stream")
        stream_id = self.protocol.get_next_available_stream_id()
        queue = self.event_queues[stream_id] = asyncio.Queue()
        fields = {":method": method, ":scheme": self.scheme, ":authority": HOST, ":path": path}
        fields |= {"content-type": "application/json", **headers}
        try:
            self.protocol.send_headers(stream_id, list(fields.items()), end_stream=body is None)
            self.flush_frames()
            if body is not None:
                await self.send_body(stream_id, encode_body(body))
            response_headers = dict((await read_event(queue)).headers)
            yield int(response_headers[":status"]), response_headers, read_data(queue)
        finally:
            del self.event_queues[stream_id]
            if not self.is_closed:
                with contextlib.suppress(h2.exceptions.NoSuchStreamError):
                    self.protocol.reset_stream(stream_id, h2.errors.ErrorCodes.CANCEL)
                self.flush_frames()

    async def send_body(self, stream_id, content):
        """Stops early if the node closes the stream, as it may after refusing the request."""
        with contextlib.suppress(h2.exceptions.NoSuchStreamError):
            while not self.is_closed:
                size = min(self.protocol.local_flow_control_window(stream_id), self.protocol.max_outbound_frame_size)
                self.protocol.send_data(stream_id, content[:size], end_stream=len(content) <= size)
                self.flush_frames()
                if not (content := content[size:]):
                    return
                if self.protocol.local_flow_control_window(stream_id) == 0:
                    self.frames_received.clear()
                    await self.frames_received.wait()


async def read_event(queue):
    while isinstance(event := await queue.get(), h2.events.WindowUpdated):
        pass
    is_refused = isinstance(event, h2.events.StreamReset) and event.error_code == h2.errors.ErrorCodes.REFUSED_STREAM
    if is_refused or isinstance(event, h2.events.ConnectionTerminated):
        raise UnprocessedStreamError(f"the stream ended with {event}")
    if event is None or isinstance(event, h2.events.StreamReset):
        raise EOFError(f"the stream ended with {event}")
    return event


async def read_data(queue):
    while isinstance(event := await read_event(queue), h2.events.DataReceived):
        if event.data:
            yield event.data
