"""TCP proxies between nodes. A blocked direction holds its bytes and delivers them after the heal."""

import asyncio
import collections
import functools
import multiprocessing
import time
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from multiprocessing.connection import Connection

from .ports import HOST

Link = tuple[str, str]
# The source node, the target node, the proxy's port and the target's peer port.
Route = tuple[str, str, int, int]

PACKET_BYTES = 1400


@dataclass(frozen=True)
class Faults:
    blocked_links: set[Link] = field(default_factory=set)
    stall_times: Mapping[str, float] = field(default_factory=dict)
    redirected_ports: Mapping[str, int] = field(default_factory=dict)
    bytes_per_second: Mapping[Link, int] = field(default_factory=dict)


class PeerNetwork:
    """Runs the proxies in a process of their own, so that a stall of the caller does not cut the links."""

    def __init__(self, routes: Sequence[Route], delay_seconds: float = 0) -> None:
        self.pipe, child_pipe = multiprocessing.Pipe()
        context = multiprocessing.get_context("spawn")
        self.process = context.Process(target=run_proxies, args=(routes, delay_seconds, child_pipe), daemon=True)
        self.process.start()
        child_pipe.close()
        self.set_faults()

    def set_faults(
        self,
        blocked_links: Iterable[Link] = (),
        stall_times: Mapping[str, float] | None = None,
        redirected_ports: Mapping[str, int] | None = None,
        bytes_per_second: Mapping[Link, int] | None = None,
    ) -> None:
        """Replaces all faults. A node's connections that were opened before its stall time discard their bytes."""
        self.pipe.send(Faults(set(blocked_links), stall_times or {}, redirected_ports or {}, bytes_per_second or {}))
        self.pipe.recv()

    def stop_proxies(self) -> None:
        self.process.kill()
        self.process.join()


def run_proxies(routes: Sequence[Route], delay_seconds: float, pipe: Connection) -> None:
    asyncio.run(Proxies(delay_seconds).serve_routes(routes, pipe))


class Proxies:
    def __init__(self, delay_seconds: float) -> None:
        self.delay_seconds = delay_seconds
        self.faults = Faults()
        self.idle_time_by_link: dict[Link, float] = collections.defaultdict(float)

    async def serve_routes(self, routes: Sequence[Route], pipe: Connection) -> None:
        for source, target, listen_port, target_port in routes:
            handler = functools.partial(self.forward_connection, source, target, target_port)
            await asyncio.start_server(handler, HOST, listen_port)
        while True:
            self.faults = await asyncio.to_thread(pipe.recv)
            pipe.send(None)

    async def forward_connection(
        self, source: str, target: str, target_port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        target_port = self.faults.redirected_ports.get(target, target_port)
        try:
            target_reader, target_writer = await asyncio.open_connection(HOST, target_port)
            await asyncio.gather(
                self.copy_bytes((source, target), reader, target_writer),
                self.copy_bytes((target, source), target_reader, writer),
            )
        except (OSError, asyncio.CancelledError):
            writer.close()

    async def copy_bytes(self, link: Link, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        def write_if_open(data: bytes) -> None:
            if not writer.is_closing():
                writer.write(data)

        loop = asyncio.get_running_loop()
        open_time = delivery_time = time.monotonic()
        try:
            while data := await reader.read(PACKET_BYTES if link in self.faults.bytes_per_second else 1 << 16):
                if any(open_time < self.faults.stall_times.get(name, 0) for name in link):
                    continue
                while link in self.faults.blocked_links:
                    await asyncio.sleep(0.05)
                send_time = self.reserve_bandwidth(link, len(data))
                if self.delay_seconds:
                    delivery_time = max(delivery_time + 1e-6, send_time + self.delay_seconds)
                    loop.call_at(delivery_time, write_if_open, data)
                else:
                    writer.write(data)
                    await writer.drain()
                if (backlog_seconds := send_time - time.monotonic()) > 0.01:
                    await asyncio.sleep(backlog_seconds - 0.005)
        finally:
            loop.call_at(delivery_time + 0.001, writer.close)

    def reserve_bandwidth(self, link: Link, byte_count: int) -> float:
        """Returns the time at which the link has sent byte_count more bytes. Its connections share its bandwidth."""
        if link not in self.faults.bytes_per_second:
            return time.monotonic()
        start_time = max(time.monotonic(), self.idle_time_by_link[link])
        self.idle_time_by_link[link] = start_time + byte_count / self.faults.bytes_per_second[link]
        return self.idle_time_by_link[link]
