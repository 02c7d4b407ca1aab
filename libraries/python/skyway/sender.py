"""Sends a request to one node after the other, until one answers or the timeout ends."""

import json
import random
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from datetime import datetime
from typing import Any, get_args, get_type_hints

import httpx

from .deadlines import DeadlineClock
from .errors import OutcomeUnknownError, SkywayError
from .schema import ErrorAnswerError
from .session import Session
from .transport import Transport

RETRY_DELAY_SECONDS = 0.25
CONNECT_TIMEOUT_SECONDS = 2
HEALTH_TIMEOUT_SECONDS = 0.8
MIN_TIMEOUT_SECONDS = 0.001
# For this long after its failure, an endpoint is tried after all others.
FAILURE_PENALTY_SECONDS = 10
API_CODES = get_args(get_type_hints(ErrorAnswerError)["code"])
RETRYABLE_CODES = ("overloaded", "unavailable", "outcome_unknown")
UNSENT_ERRORS = (httpx.ConnectError, httpx.ConnectTimeout, httpx.PoolTimeout)
# A gateway gives these instead of forwarding. Its other errors say nothing about the plan.
CODE_BY_GATEWAY_STATUS = {401: "unauthenticated", 403: "forbidden", 413: "limit_exceeded", 429: "overloaded"}

Parameters = Mapping[str, str | int | None]


@dataclass
class Request:
    """The body is encoded once, so every attempt is the same plan. A parameter of None is omitted.

    `may_be_saved` is whether an attempt may have saved a plan without reporting it. A refusal is about its own attempt,
    so it does not reset that.
    """

    path: str
    parameters: Parameters = field(default_factory=dict)
    body: bytes | None = None
    is_write: bool = False
    is_stream: bool = False
    may_be_saved: bool = False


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
        transport: Transport,
        endpoints: Sequence[str],
        get_token: Callable[[], str] | None,
        timeout_seconds: float,
        attempt_timeout_seconds: float,
    ) -> None:
        self.transport = transport
        self.get_token = get_token
        self.timeout_seconds = timeout_seconds
        self.attempt_timeout_seconds = attempt_timeout_seconds
        self.session = Session()
        self._clock = DeadlineClock()
        self._penalty_ends = dict.fromkeys(endpoints, 0.0)

    def report_failure(self, endpoint: str) -> None:
        self._penalty_ends[endpoint] = time.monotonic() + FAILURE_PENALTY_SECONDS

    def create_deadline(self) -> float:
        return time.monotonic() + self.timeout_seconds

    def send_request(self, request: Request, deadline: float) -> Reply:
        """Returns a reply with a status of 2xx."""
        if not request.is_stream and not request.may_be_saved:
            self.session.promote_adopted_token(lambda: self._send_attempts(Request("/v1/cluster"), deadline))
        try:
            return self._send_attempts(request, deadline)
        except Exception as error:
            if request.may_be_saved:
                raise OutcomeUnknownError(str(error)) from error
            raise

    def _send_attempts(self, request: Request, deadline: float) -> Reply:
        attempt_timeout_seconds = self.attempt_timeout_seconds
        failure = SkywayError("unavailable", "the timeout ended before the first attempt")
        endpoints = self._list_endpoints()
        while time.monotonic() < deadline:
            endpoint, session, delay_seconds = endpoints.pop(0), self.session.request_token, RETRY_DELAY_SECONDS
            is_sent = False
            try:
                if request.is_write and self._clock.needs_sample():
                    self._sample_service_time(endpoint, attempt_timeout_seconds, deadline)
                    if time.monotonic() >= deadline:
                        break
                is_sent = True
                reply = self._send_attempt(endpoint, request, session, attempt_timeout_seconds, deadline)
            except httpx.RequestError as error:
                failure = SkywayError("unavailable", f"{endpoint}: {error!r}")
                request.may_be_saved |= request.is_write and is_sent and not isinstance(error, UNSENT_ERRORS)
                # If the node runs, the request may need longer on every node.
                if isinstance(error, httpx.ReadTimeout) and self._is_healthy(endpoint, deadline):
                    attempt_timeout_seconds *= 2
            else:
                if reply.response.is_success and (request.is_stream or isinstance(reply.answer, dict)):
                    return reply
                failure = parse_failure(reply)
                request.may_be_saved |= request.is_write and failure.code == "outcome_unknown"
                if failure.code not in RETRYABLE_CODES:
                    # After an unknown outcome the caller gets that instead, so its next call reports the loss.
                    is_loss_reported = failure.code == "history_lost" and not request.may_be_saved
                    if is_loss_reported and failure.message.startswith("Skyway-Session"):
                        self.session.discard_token(session)
                    break
                if (retry_after := reply.response.headers.get("Retry-After", "")).isdecimal():
                    delay_seconds = max(delay_seconds, int(retry_after))
            # Every replica applies every plan, so another region would not reduce an overload.
            if failure.code == "overloaded":
                endpoints.clear()
            else:
                self.report_failure(endpoint)
            if not endpoints:
                if not wait_for_retry(delay_seconds, deadline):
                    break
                endpoints = self._list_endpoints()
        raise SkywayError("unavailable", failure.message) if failure.code == "outcome_unknown" else failure

    def _list_endpoints(self) -> list[str]:
        now = time.monotonic()
        return sorted(self._penalty_ends, key=lambda endpoint: max(now, self._penalty_ends[endpoint]))

    def _is_healthy(self, endpoint: str, deadline: float) -> bool:
        try:
            reply = self._send_attempt(endpoint, Request("/v1/health"), "", HEALTH_TIMEOUT_SECONDS, deadline)
        except httpx.RequestError:
            return False
        return reply.response.is_success

    def _sample_service_time(self, endpoint: str, timeout_seconds: float, deadline: float) -> None:
        """A node that does not vote has only its own clock. A gateway may refuse or drop this request alone."""
        try:
            answer = self._send_attempt(endpoint, Request("/v1/recovery"), "", timeout_seconds, deadline).answer
        except (httpx.ReadError, httpx.RemoteProtocolError):
            return
        match answer:
            case {"voting": True, "service_time": str(service_time)}:
                self._clock.record_time(datetime.fromisoformat(service_time).timestamp())
            case {"voting": False}:
                raise httpx.RequestError("the node is recovering, and does not know the service time")

    def _send_attempt(
        self, endpoint: str, request: Request, session: str, timeout_seconds: float, deadline: float
    ) -> Reply:
        """`timeout_seconds` limits a silence, and `deadline` the whole transfer."""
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
        remaining_seconds = max(deadline - time.monotonic(), MIN_TIMEOUT_SECONDS)
        # The silence of a stream may last beyond the deadline of its opening.
        timeout_seconds = timeout_seconds if request.is_stream else min(timeout_seconds, remaining_seconds)
        if request.is_write:
            headers["Skyway-Deadline"] = str(self._clock.get_deadline_millis(timeout_seconds))
        message = self.transport.get_client().build_request(
            "GET" if request.body is None else "POST",
            endpoint + request.path,
            params={name: value for name, value in request.parameters.items() if value is not None},
            content=request.body,
            headers=headers,
            timeout=httpx.Timeout(timeout_seconds, connect=min(timeout_seconds, CONNECT_TIMEOUT_SECONDS)),
        )
        response, body = self.transport.send_message(message, request.is_stream, deadline)
        if (service_millis := response.headers.get("Skyway-Time", "")).isdecimal():
            self._clock.record_time(int(service_millis) / 1000)
        try:
            return Reply(endpoint, response, json.loads(body))
        except ValueError:
            return Reply(endpoint, response, None)


def encode_body(body: object) -> bytes:
    """A request may have 1 MiB, so it has no spaces and no escapes of letters."""
    return json.dumps(body, ensure_ascii=False, separators=(",", ":")).encode()


def wait_for_retry(delay_seconds: float, deadline: float) -> bool:
    """Sleeps with jitter, or returns False at once if no attempt could follow before `deadline`."""
    remaining_seconds = deadline - time.monotonic()
    if delay_seconds >= remaining_seconds:
        return False
    time.sleep(min(delay_seconds * random.uniform(1, 1.5), remaining_seconds))
    return True


def parse_failure(reply: Reply) -> SkywayError:
    """A gateway's error may have the same form as a node's, but it has another code, or the status 502 or 504."""
    status = reply.response.status_code
    match reply.answer:
        case {"error": {"code": str(code), "message": str(message)}} if code in API_CODES:
            return SkywayError(code if status < 500 or status == 503 else "outcome_unknown", message)
    return SkywayError(
        CODE_BY_GATEWAY_STATUS.get(status, "outcome_unknown"),
        f"{reply.endpoint}: HTTP status {status} without a Skyway answer",
    )
