"""HTTP servers that run in the test's process."""

import http.server
import socket
import ssl
import threading
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager

from .cluster import Cluster
from .ports import HOST, allocate_port


class QuietHandler(http.server.BaseHTTPRequestHandler):
    def log_message(self, format: str, *arguments: object) -> None:
        pass


@contextmanager
def run_http_server(
    handler: type[QuietHandler], tls_context: ssl.SSLContext | None = None, port: int | None = None
) -> Iterator[str]:
    """Yields the server's URL."""
    port = port or allocate_port()
    with http.server.ThreadingHTTPServer((HOST, port), handler) as server:
        if tls_context:
            server.socket = tls_context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"{'https' if tls_context else 'http'}://{HOST}:{port}"
        finally:
            server.shutdown()


@contextmanager
def run_api_proxy(
    cluster: Cluster,
    before_request: Callable[[bytes], object] = lambda body: None,
    drops_answer: Callable[[bytes], bool] = lambda body: False,
) -> Iterator[str]:
    """Forwards HTTP/1.1 requests to the first node of an insecure cluster, and yields the proxy's URL.

    Both callbacks get the request's body. before_request may block to delay the request. If drops_answer is true, the
    connection is closed after the node has answered.
    """

    class ProxyHandler(QuietHandler):
        protocol_version = "HTTP/1.1"

        def forward_request(self) -> None:
            self.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            before_request(body)
            with closing(cluster.get_api(timeout_seconds=90).open_connection()) as connection:
                try:
                    connection.request(self.command, self.path, body or None, dict(self.headers))
                    response = connection.getresponse()
                    content = response.read()
                    if drops_answer(body):
                        self.close_connection = True
                        return
                    self.send_response(response.status)
                    for name in ("Retry-After", "Skyway-Time"):
                        if value := response.getheader(name):
                            self.send_header(name, value)
                    self.send_header("Content-Length", str(len(content)))
                    self.end_headers()
                    self.wfile.write(content)
                except OSError:
                    self.close_connection = True

        do_GET = do_POST = forward_request

    with run_http_server(ProxyHandler) as url:
        yield url
