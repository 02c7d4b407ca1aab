"""The calls of an operator and of the authority."""

import os
import ssl
from collections.abc import Callable, Iterable, Sequence
from datetime import datetime
from typing import Any, Self, cast
from urllib.parse import quote, urlsplit

from . import schema
from .batch import submit_batch
from .errors import InactivePlanError, SkywayError
from .feed import Feed
from .sender import RETRY_DELAY_SECONDS, Parameters, Request, RequestSender, encode_body, wait_for_retry
from .transport import Transport

LATEST: Parameters = {"consistency": "latest"}


class SkywayClient:
    """A session with a cluster. It is thread-safe, and its reads reflect its acknowledged plans.

    `endpoints` are URLs of nodes, nearest first. A `token` that is a function is called for each attempt.
    `timeout_seconds` limits a call with all its attempts. Every failed call raises a SkywayError.
    `is_resending` marks flights as filed before a salvage, so that they may enter damaged zones.
    """

    def __init__(
        self,
        endpoints: Sequence[str],
        *,
        token: str | Callable[[], str] | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        timeout_seconds: float = 30,
        attempt_timeout_seconds: float = 5,
        is_resending: bool = False,
    ) -> None:
        schemes = ("https://",) if token else ("https://", "http://")
        if not endpoints or not all(is_valid_url(endpoint, schemes) for endpoint in endpoints):
            raise ValueError(f"endpoints is {endpoints!r}, expected a list of URLs with {' or '.join(schemes)}")
        self._resent_parameters: Parameters = {"resent": "true"} if is_resending else {}
        self._sender = RequestSender(
            Transport(ssl.create_default_context(cafile=ca_file)),
            [endpoint.rstrip("/") for endpoint in endpoints],
            (lambda: token) if isinstance(token, str) and token else token or None,
            timeout_seconds,
            attempt_timeout_seconds,
        )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._sender.transport.close()

    def get_session(self) -> str:
        return self._sender.session.get_token()

    def advance_session(self, session: str) -> None:
        """Makes later calls reflect all that another client's `session` covers."""
        self._sender.session.adopt_token(session)

    def submit_plan(self, plan: schema.Plan) -> schema.SubmitAnswer:
        """Returns the verdict, or the status pending if the timeout ends first."""
        answer: schema.SubmitAnswer = self._submit_request("/v1/plans", plan)
        # A bare cancellation keeps its effect when it is replaced.
        if plan.get("reservations") or plan.get("constraints"):
            require_unreplaced(answer)
        return answer

    def amend_plan(self, plan_id: str, request: schema.AmendRequest) -> schema.SubmitAnswer:
        """Changes exactly that version of a flight. To resend the request, keep its `as_of`."""
        answer: schema.SubmitAnswer = self._submit_request(f"{get_plan_path(plan_id)}/amend", request)
        require_unreplaced(answer)
        return answer

    def submit_flight(self, flight: schema.FlightRequest, max_delay_seconds: int | None = None) -> schema.FlightAnswer:
        """Files coordinates or reservations, with `max_delay_seconds` at the shortest delay that fits."""
        answer: schema.FlightAnswer = self._submit_request("/v1/flights", flight, max_delay_seconds)
        require_unreplaced(answer["verdict"])
        return answer

    def submit_flights(
        self, flights: Iterable[schema.FlightRequest], max_delay_seconds: int | None = None
    ) -> list[schema.FlightAnswer | SkywayError]:
        """Files up to 256 flights, and returns what `submit_flight` would return or raise for each."""
        return submit_batch(self._sender, list(flights), self._create_filing_parameters(max_delay_seconds))

    def close_area(self, plan: schema.Plan) -> schema.PlanAnswer:
        """Files a plan with one freeze, or extends the equal one of an earlier call."""
        deadline = self._sender.create_deadline()
        parameters = {"as_of": self._read_service_time(deadline).isoformat()}
        answer: schema.PlanAnswer = self._send_request("/v1/closures", parameters, plan, True, deadline)
        self._sender.session.accept_token(answer["session"])
        return answer

    def sync_zones(self, request: schema.ZoneSyncRequest) -> schema.ZoneSyncAnswer:
        """Makes a source's closures equal to a file's zones, unless the answer has a `defect`.

        The sync undoes no change that is later than `as_of`, which defaults to the time of this call.
        """
        is_write, deadline = not request.get("dry_run"), self._sender.create_deadline()
        as_of = request.get("as_of") or self._read_service_time(deadline).isoformat()
        answer: schema.ZoneSyncAnswer
        try:
            answer = self._send_request("/v1/zones/sync", {}, {**request, "as_of": as_of}, is_write, deadline)
        except SkywayError as error:
            # A node of release 0.4.0 refuses the field.
            if "as_of" in request or error.code != "invalid_request" or "as_of" not in str(error):
                raise
            answer = self._send_request("/v1/zones/sync", {}, request, is_write, deadline)
        self._sender.session.accept_token(answer.get("session", ""))
        return answer

    def check_plan(self, plan: schema.Plan) -> schema.CheckAnswer:
        """Returns the verdict that the plan would get now, and saves nothing."""
        answer: schema.CheckAnswer = self._send_request("/v1/plans/check", LATEST, plan)
        require_unreplaced(answer)
        return answer

    def find_alternatives(self, plan: schema.Plan, max_delay_seconds: int | None = None) -> schema.AlternativesAnswer:
        parameters = {**LATEST, "max_delay_seconds": max_delay_seconds}
        return cast(schema.AlternativesAnswer, self._send_request("/v1/plans/alternatives", parameters, plan))

    def confirm_clearance(self, plan_id: str) -> schema.ClearanceAnswer:
        """Take off only if `cleared` is true."""
        return cast(schema.ClearanceAnswer, self._send_request(f"{get_plan_path(plan_id)}/clearance", {}))

    def read_plan(self, plan_id: str) -> schema.PlanAnswer:
        return cast(schema.PlanAnswer, self._send_request(get_plan_path(plan_id), LATEST))

    def find_plans(self, operator: str, reference: str) -> list[schema.ListedPlan]:
        """Returns every acknowledged plan with these labels, with its content."""
        return self._read_pages("/v1/plans", {"operator": operator, "reference": reference, "include": "plan"})

    def list_active_plans(self, area: schema.Area) -> list[schema.ListedPlan]:
        return self._read_pages("/v1/active-plans", {}, area)

    def read_occupancy(self, area: schema.Area) -> schema.OccupancyAnswer:
        return cast(schema.OccupancyAnswer, self._send_request("/v1/occupancy", {}, area))

    def read_service_time(self) -> datetime:
        """Returns the time by which the cluster judges windows, whatever this machine's clock shows."""
        return self._read_service_time(self._sender.create_deadline())

    def read_json(self, path: str, parameters: Parameters | None = None, body: object = None) -> Any:
        """Makes any other call that saves nothing: a GET, or a POST of `body`."""
        if not path.startswith("/v1/") or "?" in path:
            raise ValueError(f"path is {path!r}, expected a path under /v1/ without parameters")
        return self._send_request(path, parameters or {}, body)

    def open_feed(self, after: str | None = None) -> Feed:
        """Opens the feed after a saved `Feed.after`, or else from now."""
        return Feed(self._sender, after)

    def _send_request(
        self,
        path: str,
        parameters: Parameters,
        body: object = None,
        is_write: bool = False,
        deadline: float | None = None,
    ) -> Any:
        request = Request(path, parameters, None if body is None else encode_body(body), is_write)
        return self._sender.send_request(request, deadline or self._sender.create_deadline()).answer

    def _read_service_time(self, deadline: float) -> datetime:
        """A node that does not vote yet has only its own clock."""
        while not (reply := self._sender.send_request(Request("/v1/recovery"), deadline)).answer["voting"]:
            self._sender.report_failure(reply.endpoint)
            if not wait_for_retry(RETRY_DELAY_SECONDS, deadline):
                raise SkywayError("unavailable", "no node knows the service time: all that answer are in recovery")
        return datetime.fromisoformat(reply.answer["service_time"])

    def _create_filing_parameters(self, max_delay_seconds: int | None) -> Parameters:
        """The node acknowledges within an attempt's timeout, even if the verdict is late."""
        if max_delay_seconds is None:
            return {**self._resent_parameters, "wait_ms": int(self._sender.attempt_timeout_seconds * 500)}
        return {**self._resent_parameters, "max_delay_seconds": max_delay_seconds}

    def _submit_request(self, path: str, body: object, max_delay_seconds: int | None = None) -> Any:
        """Resends a pending plan. It is saved, so a later failure leaves it pending."""
        request = Request(path, self._create_filing_parameters(max_delay_seconds), encode_body(body), True)
        deadline = self._sender.create_deadline()
        answer = self._sender.send_request(request, deadline).answer
        while True:
            verdict = answer.get("verdict", answer)
            self._sender.session.accept_token(verdict["session"])
            if verdict["status"] != "pending" or not wait_for_retry(RETRY_DELAY_SECONDS, deadline):
                return answer
            # The acknowledgement has settled the earlier attempts.
            request.may_be_saved = False
            try:
                answer = self._sender.send_request(request, deadline).answer
            except SkywayError as error:
                if error.code == "history_lost":
                    raise
                return answer

    def _read_pages(self, path: str, parameters: Parameters, body: object = None) -> list[schema.ListedPlan]:
        plans: list[schema.ListedPlan] = []
        after, deadline = None, self._sender.create_deadline()
        while True:
            page = self._send_request(path, {**parameters, **LATEST, "after": after}, body, deadline=deadline)
            plans += page["plans"]
            if not (after := page.get("next_after")):
                return plans


def is_valid_url(url: str, schemes: tuple[str, ...]) -> bool:
    try:
        parts = urlsplit(url)
        return url.startswith(schemes) and bool(parts.hostname) and parts.port != 0
    except ValueError:
        return False


def get_plan_path(plan_id: str) -> str:
    return "/v1/plans/" + quote(plan_id, safe="")


def require_unreplaced(answer: schema.SubmitAnswer | schema.CheckAnswer) -> None:
    """A replaced plan keeps the status admitted, which must not pass for a booking."""
    if "replaced_by" in answer:
        raise InactivePlanError(answer)
