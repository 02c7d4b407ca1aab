"""Proxies between nodes. A blocked direction holds its TCP bytes until the heal, and drops its datagrams.

Without forwards_datagrams, UDP does not pass, so the nodes replicate over TCP.
"""

import asyncio
import collections
import functools
import multiprocessing
import random
import socket
import time
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from multiprocessing.connection import Connection

from .ports import HOST

Link = tuple[str, str]
# The source node, the target node, the proxy's port and the target's peer port.
Route = tuple[str, str, int, int]

PACKET_BYTES = 1400
MAX_REORDER_SECONDS = 0.03


@dataclass(frozen=True)
class Faults:
    blocked_links: set[Link] = field(default_factory=set)
    stall_times: Mapping[str, float] = field(default_factory=dict)
    redirected_ports: Mapping[str, int] = field(default_factory=dict)
    bytes_per_second: Mapping[Link, int] = field(default_factory=dict)
    # This share of the datagrams is dropped, and an equal share is duplicated or delayed.
    loss_ratio: float = 0


class PeerNetwork:
    """Runs the proxies in a process of their own, so that a stall of the caller does not cut the links."""

    def __init__(self, routes: Sequence[Route], delay_seconds: float = 0, forwards_datagrams: bool = False) -> None:
        self.pipe, child_pipe = multiprocessing.Pipe()
        context = multiprocessing.get_context("spawn")
        arguments = (routes, delay_seconds, forwards_datagrams, child_pipe)
        self.process = context.Process(target=run_proxies, args=arguments, daemon=True)
        self.process.start()
        child_pipe.close()
        self.set_faults()

    def set_faults(
        self,
        blocked_links: Iterable[Link] = (),
        stall_times: Mapping[str, float] | None = None,
        redirected_ports: Mapping[str, int] | None = None,
        bytes_per_second: Mapping[Link, int] | None = None,
        loss_ratio: float = 0,
    ) -> None:
        """Replaces all faults. A node's connections that were opened before its stall time discard their bytes."""
        self.pipe.send(
            Faults(set(blocked_links), stall_times or {}, redirected_ports or {}, bytes_per_second or {}, loss_ratio)
        )
        self.pipe.recv()

    def stop_proxies(self) -> None:
        self.process.kill()
        self.process.join()


def run_proxies(routes: Sequence[Route], delay_seconds: float, forwards_datagrams: bool, pipe: Connection) -> None:
    asyncio.run(Proxies(delay_seconds).serve_routes(routes, forwards_datagrams, pipe))


class Proxies:
    def __init__(self, delay_seconds: float) -> None:
        self.delay_seconds = delay_seconds
        self.faults = Faults()
        self.idle_time_by_link: dict[Link, float] = collections.defaultdict(float)

    async def serve_routes(self, routes: Sequence[Route], forwards_datagrams: bool, pipe: Connection) -> None:
        for source, target, listen_port, target_port in routes:
            handler = functools.partial(self.forward_connection, source, target, target_port)
            await asyncio.start_server(handler, HOST, listen_port)
            if forwards_datagrams:
                self.relay_datagrams(source, target, listen_port, target_port)
        while True:
            self.faults = await asyncio.to_thread(pipe.recv)
            pipe.send(None)

    def relay_datagrams(self, source: str, target: str, listen_port: int, target_port: int) -> None:
        """The target learns the proxy's address from the source's datagrams, as behind NAT."""
        loop, proxy = asyncio.get_running_loop(), socket.socket(type=socket.SOCK_DGRAM)
        proxy.bind((HOST, listen_port))
        source_address = target_address = (HOST, target_port)

        def forward_datagram() -> None:
            nonlocal source_address
            data, sender = proxy.recvfrom(1 << 16)
            if sender == target_address:
                link, receiver = (target, source), source_address
            else:
                link, receiver, source_address = (source, target), target_address, sender
            if link in self.faults.blocked_links or random.random() < self.faults.loss_ratio:
                return
            if random.random() < self.faults.loss_ratio:
                loop.call_later(random.uniform(0, MAX_REORDER_SECONDS), proxy.sendto, data, receiver)
                if random.random() < 0.5:
                    return
            proxy.sendto(data, receiver)

        loop.add_reader(proxy, forward_datagram)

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
