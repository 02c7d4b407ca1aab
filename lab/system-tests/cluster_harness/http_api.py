"""A blocking HTTP/1.1 client that opens one connection per request and never repeats a request."""

import http.client
import json
import ssl
from collections.abc import Iterator, Mapping
from contextlib import closing
from dataclasses import dataclass
from typing import Any, NamedTuple

from .plans import Json
from .ports import HOST

NO_ANSWER = 0
TRANSPORT_ERRORS = (OSError, http.client.HTTPException)


class Response(NamedTuple):
    """status is NO_ANSWER after a transport error. body is parsed if it is JSON."""

    status: int
    body: Any


class FeedEvent(NamedTuple):
    type: str
    id: str | None
    data: Json


@dataclass(frozen=True)
class HttpApi:
    port: int
    tls_context: ssl.SSLContext | None = None
    timeout_seconds: float = 30

    def open_connection(self) -> http.client.HTTPConnection:
        if self.tls_context:
            return http.client.HTTPSConnection(HOST, self.port, timeout=self.timeout_seconds, context=self.tls_context)
        return http.client.HTTPConnection(HOST, self.port, timeout=self.timeout_seconds)

    def send_request(self, path: str, body: Json | None, headers: Mapping[str, str]) -> Response:
        """Sends a GET, or a POST of body."""
        content = None if body is None else json.dumps(body, separators=(",", ":")).encode()
        with closing(self.open_connection()) as connection:
            try:
                method = "GET" if body is None else "POST"
                connection.request(method, path, content, {"Content-Type": "application/json", **headers})
                response = connection.getresponse()
                text = response.read().decode()
            except TRANSPORT_ERRORS as error:
                return Response(NO_ANSWER, {"error": {"message": repr(error)}})
        return Response(response.status, json.loads(text) if "json" in response.getheader("Content-Type", "") else text)

    def stream_events(self, path: str, headers: Mapping[str, str]) -> Iterator[FeedEvent]:
        """Yields server-sent events until the stream is refused, ends, fails or is idle for timeout_seconds."""
        with closing(self.open_connection()) as connection:
            try:
                connection.request("GET", path, headers=headers)
                response = connection.getresponse()
                if response.status != 200:
                    print(f"{path} got {response.status} {response.read().decode()}")
                    return
                fields: dict[str, str] = {}
                for line in response:
                    name, _, value = line.decode().rstrip("\n").partition(": ")
                    if name:
                        fields[name] = value
                    elif fields:
                        yield FeedEvent(fields["event"], fields.get("id"), json.loads(fields["data"]))
                        fields = {}
            except TRANSPORT_ERRORS as error:
                print(f"{path} ended with {error!r}")
