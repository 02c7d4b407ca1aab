"""A gateway before one insecure node that injects one fault into the requests of one call."""

import json
import re
import socket
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass, field
from urllib.parse import urlsplit

from .cluster import Cluster
from .http_servers import QuietHandler, run_http_server
from .plans import Json, format_time

WRITE_PATH = re.compile(r"/v1/(plans|plans/\w+/(amend|review)|flights|flights/batch|closures|zones/sync)")


@dataclass
class Response:
    status: int
    body: Json
    headers: dict[str, str] = field(default_factory=dict)
    seconds_per_byte: float = 0


@dataclass
class Exchange:
    """One request. `earlier_write_count` and `earlier_paths` are those that the gateway has received before it."""

    path: str
    body: bytes
    is_write: bool
    earlier_write_count: int
    earlier_paths: frozenset[str]
    forward_request: Callable[[], Response]
    wait_for_end: Callable[[], object]


# A fault returns None to close the connection without an answer.
Fault = Callable[[Exchange], Response | None]


@dataclass
class Gateway:
    url: str = ""
    write_times: list[float] = field(default_factory=list)


def create_error(status: int, code: str) -> Response:
    return Response(status, {"error": {"code": code, "message": "injected"}})


def lose_first_answer(exchange: Exchange) -> Response | None:
    response = exchange.forward_request()
    return None if exchange.is_write and exchange.earlier_write_count == 0 else response


def refuse_writes(exchange: Exchange) -> Response:
    """A batch's token expires after its start, so each of its flights is refused."""
    if not exchange.is_write:
        return exchange.forward_request()
    refusal = create_error(401, "unauthenticated")
    if exchange.path == "/v1/flights/batch":
        return Response(200, {"results": [refusal.body for _ in json.loads(exchange.body)["flights"]]})
    return refusal


def replace_answer_and_expire_token(first_answer: Response | None) -> Fault:
    def inject_fault(exchange: Exchange) -> Response | None:
        if exchange.is_write and exchange.earlier_write_count == 0:
            exchange.forward_request()
            return first_answer
        return refuse_writes(exchange)

    return inject_fault


def pause_after_verdict(exchange: Exchange) -> Response | None:
    if exchange.earlier_write_count == 0:
        return exchange.forward_request()
    exchange.wait_for_end()
    return None


def send_answer_slowly(exchange: Exchange) -> Response:
    response = exchange.forward_request()
    response.seconds_per_byte = 0.25 if exchange.is_write else 0
    return response


def report_time_of_recovering_node(exchange: Exchange) -> Response:
    response = exchange.forward_request()
    if exchange.path == "/v1/recovery" and exchange.path not in exchange.earlier_paths:
        return Response(200, response.body | {"voting": False, "service_time": format_time(time.time() - 600)})
    return response


@contextmanager
def run_faulty_gateway(cluster: Cluster, fault: Fault) -> Iterator[Gateway]:
    gateway, paths, has_ended = Gateway(), set[str](), threading.Event()

    class GatewayHandler(QuietHandler):
        protocol_version = "HTTP/1.1"

        def handle_request(self) -> None:
            self.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            path = urlsplit(self.path).path
            is_write = self.command == "POST" and bool(WRITE_PATH.fullmatch(path))
            write_count, earlier_paths = len(gateway.write_times), frozenset(paths)
            paths.add(path)
            if is_write:
                gateway.write_times.append(time.monotonic())
            response = fault(
                Exchange(
                    path, body, is_write, write_count, earlier_paths, lambda: self.forward_request(body), has_ended.wait
                )
            )
            self.close_connection = True
            if response:
                with suppress(OSError):
                    self.write_response(response)
                    self.close_connection = False

        def forward_request(self, body: bytes) -> Response:
            with closing(cluster.get_api(timeout_seconds=90).open_connection()) as connection:
                connection.request(self.command, self.path, body or None, dict(self.headers))
                response = connection.getresponse()
                names = ("Retry-After", "Skyway-Time")
                headers = {name: value for name in names if (value := response.getheader(name))}
                return Response(response.status, json.loads(response.read()), headers)

        def write_response(self, response: Response) -> None:
            content = json.dumps(response.body).encode()
            self.send_response(response.status)
            for name, value in {**response.headers, "Content-Length": str(len(content))}.items():
                self.send_header(name, value)
            self.end_headers()
            chunk_size = 1 if response.seconds_per_byte else len(content)
            for offset in range(0, len(content), chunk_size):
                self.wfile.write(content[offset : offset + chunk_size])
                has_ended.wait(response.seconds_per_byte)

        do_GET = do_POST = handle_request

    with run_http_server(GatewayHandler) as gateway.url:
        try:
            yield gateway
        finally:
            has_ended.set()
