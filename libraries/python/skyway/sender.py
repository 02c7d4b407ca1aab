"""Sends a request to one node after the other, until one answers or the timeout ends."""

import json
import random
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from datetime import datetime
from typing import Any

import httpx

from .deadlines import DeadlineClock
from .errors import OutcomeUnknownError, SkywayError

RETRY_DELAY_SECONDS = 0.25
CONNECT_TIMEOUT_SECONDS = 2
# For this long after its failure, an endpoint is tried after all others.
FAILURE_PENALTY_SECONDS = 10
RETRYABLE_CODES = ("overloaded", "unavailable", "outcome_unknown")
UNSENT_ERRORS = (httpx.ConnectError, httpx.ConnectTimeout, httpx.PoolTimeout)
# A gateway gives these instead of forwarding. Its other errors say nothing about the plan.
CODE_BY_GATEWAY_STATUS = {401: "unauthenticated", 403: "forbidden", 413: "limit_exceeded", 429: "overloaded"}

Parameters = Mapping[str, str | int | None]


@dataclass
class Request:
    """The body is encoded once, so every attempt is the same plan. A parameter of None is omitted."""

    path: str
    parameters: Parameters = field(default_factory=dict)
    body: bytes | None = None
    is_write: bool = False
    is_stream: bool = False


@dataclass
class Reply:
    """`answer` is the parsed body, or None for a stream, which the caller must close."""

    endpoint: str
    response: httpx.Response
    answer: Any


class RequestSender:
    """It is thread-safe, and holds the session."""

    def __init__(
        self,
        http: httpx.Client,
        endpoints: Sequence[str],
        get_token: Callable[[], str] | None,
        timeout_seconds: float,
        attempt_timeout_seconds: float,
    ) -> None:
        self.http = http
        self.get_token = get_token
        self.timeout_seconds = timeout_seconds
        self.attempt_timeout_seconds = attempt_timeout_seconds
        self.session = ""
        self._session_lock = threading.Lock()
        self._clock = DeadlineClock()
        self._penalty_ends = dict.fromkeys(endpoints, 0.0)

    def advance_session(self, session: str) -> None:
        with self._session_lock:
            self.session = max(self.session, session)

    def report_failure(self, endpoint: str) -> None:
        self._penalty_ends[endpoint] = time.monotonic() + FAILURE_PENALTY_SECONDS

    def create_deadline(self) -> float:
        return time.monotonic() + self.timeout_seconds

    def send_request(self, request: Request, deadline: float) -> Reply:
        """Returns a reply with a status of 2xx."""
        may_be_saved = False
        attempt_timeout_seconds = self.attempt_timeout_seconds
        failure = SkywayError("unavailable", "the timeout ended before the first attempt")
        endpoints = self._list_endpoints()
        while (remaining_seconds := deadline - time.monotonic()) > 0:
            endpoint, session, delay_seconds = endpoints.pop(0), self.session, RETRY_DELAY_SECONDS
            is_sent = False
            try:
                if request.is_write and self._clock.needs_sample():
                    self._sample_service_time(endpoint, min(attempt_timeout_seconds, remaining_seconds))
                    if (remaining_seconds := deadline - time.monotonic()) <= 0:
                        break
                is_sent = True
                reply = self._send_attempt(endpoint, request, session, min(attempt_timeout_seconds, remaining_seconds))
            except httpx.RequestError as error:
                failure = SkywayError("unavailable", f"{endpoint}: {error!r}")
                may_be_saved |= request.is_write and is_sent and not isinstance(error, UNSENT_ERRORS)
                # The request may need longer on every node.
                attempt_timeout_seconds *= 2 if isinstance(error, httpx.ReadTimeout) else 1
            else:
                if reply.response.is_success and (request.is_stream or isinstance(reply.answer, dict)):
                    return reply
                failure = parse_failure(reply)
                may_be_saved |= request.is_write and failure.code == "outcome_unknown"
                if failure.code not in RETRYABLE_CODES:
                    if failure.code == "history_lost" and not may_be_saved:
                        self._discard_session(session, failure)
                    break
                if (retry_after := reply.response.headers.get("Retry-After", "")).isdecimal():
                    delay_seconds = max(delay_seconds, int(retry_after))
            # Every replica applies every plan, so another region would not reduce an overload.
            if failure.code == "overloaded":
                endpoints.clear()
            else:
                self.report_failure(endpoint)
            if not endpoints:
                if time.monotonic() + delay_seconds >= deadline:
                    break
                time.sleep(delay_seconds * random.uniform(1, 1.5))
                endpoints = self._list_endpoints()
        # A refusal is about its own attempt, and says nothing of an earlier one.
        if may_be_saved:
            raise OutcomeUnknownError(str(failure))
        raise SkywayError("unavailable", failure.message) if failure.code == "outcome_unknown" else failure

    def _list_endpoints(self) -> list[str]:
        now = time.monotonic()
        return sorted(self._penalty_ends, key=lambda endpoint: max(now, self._penalty_ends[endpoint]))

    def _discard_session(self, session: str, failure: SkywayError) -> None:
        """Forgets a session that a restore has lost, so that the loss is reported once."""
        with self._session_lock:
            if self.session == session and failure.message.startswith("Skyway-Session"):
                self.session = ""

    def _sample_service_time(self, endpoint: str, timeout_seconds: float) -> None:
        """A node that does not vote has only its own clock. A gateway may refuse or drop this request alone."""
        try:
            answer = self._send_attempt(endpoint, Request("/v1/recovery"), "", timeout_seconds).answer
        except (httpx.ReadError, httpx.RemoteProtocolError):
            return
        match answer:
            case {"voting": True, "service_time": str(service_time)}:
                self._clock.record_time(datetime.fromisoformat(service_time).timestamp())
            case {"voting": False}:
                raise httpx.RequestError("the node is recovering, and does not know the service time")

    def _send_attempt(self, endpoint: str, request: Request, session: str, timeout_seconds: float) -> Reply:
        headers = {"Content-Type": "application/json"}
        if self.get_token:
            # A token file ends with a newline. The error of an illegal header would repeat the token.
            token = self.get_token().strip()
            if not (token and token.isascii() and token.isprintable()):
                raise ValueError("token is empty or has a control or non-ASCII character, expected a JWT")
            headers["Authorization"] = f"Bearer {token}"
        # A feed with the session would wait for every shard.
        if session and not request.is_stream:
            headers["Skyway-Session"] = session
        if request.is_write:
            headers["Skyway-Deadline"] = str(self._clock.get_deadline_millis(timeout_seconds))
        message = self.http.build_request(
            "GET" if request.body is None else "POST",
            endpoint + request.path,
            params={name: value for name, value in request.parameters.items() if value is not None},
            content=request.body,
            headers=headers,
            timeout=httpx.Timeout(timeout_seconds, connect=min(timeout_seconds, CONNECT_TIMEOUT_SECONDS)),
        )
        response = self.http.send(message, stream=request.is_stream)
        if (service_millis := response.headers.get("Skyway-Time", "")).isdecimal():
            self._clock.record_time(int(service_millis) / 1000)
        if request.is_stream and response.is_success:
            return Reply(endpoint, response, None)
        try:
            return Reply(endpoint, response, json.loads(response.read()))
        except ValueError:
            return Reply(endpoint, response, None)
        finally:
            response.close()


def parse_failure(reply: Reply) -> SkywayError:
    match reply.answer:
        case {"error": {"code": str(code), "message": str(message)}}:
            return SkywayError(code, message)
    status = reply.response.status_code
    return SkywayError(
        CODE_BY_GATEWAY_STATUS.get(status, "outcome_unknown"),
        f"{reply.endpoint}: HTTP status {status} without a Skyway answer",
    )
