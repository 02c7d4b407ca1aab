"""Files a batch of flights, and resends those without a verdict until the timeout ends."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from . import schema
from .errors import InactivePlanError, OutcomeUnknownError, SkywayError
from .sender import (
    API_CODES,
    RETRY_DELAY_SECONDS,
    RETRYABLE_CODES,
    Parameters,
    Request,
    RequestSender,
    encode_body,
    wait_for_retry,
)

# The result of one flight has no Retry-After.
OVERLOAD_DELAY_SECONDS = 1


@dataclass
class Filing:
    """One flight of a batch. `may_be_saved` is as in a Request."""

    flight: schema.FlightRequest
    answer: schema.FlightAnswer | None = None
    failure: SkywayError | None = None
    may_be_saved: bool = False

    def record_result(self, result: Any, may_batch_be_saved: bool) -> None:
        if "error" in result:
            code = result["error"]["code"]
            self.record_failure(
                SkywayError(code if code in API_CODES else "outcome_unknown", result["error"]["message"])
            )
            self.may_be_saved |= may_batch_be_saved
        else:
            self.answer, self.failure, self.may_be_saved = result, None, False

    def record_failure(self, failure: SkywayError) -> None:
        self.failure = failure
        self.may_be_saved |= failure.code == "outcome_unknown"

    def needs_resend(self) -> bool:
        if self.failure:
            return self.failure.code in RETRYABLE_CODES
        return self.answer is None or self.answer["verdict"]["status"] == "pending"

    def get_outcome(self) -> schema.FlightAnswer | SkywayError:
        """A pending flight is saved, so a later failure leaves it pending, unless a restore has lost it."""
        if self.failure and (self.answer is None or self.failure.code == "history_lost"):
            if self.may_be_saved and not isinstance(self.failure, OutcomeUnknownError):
                return OutcomeUnknownError(str(self.failure))
            return self.failure
        assert self.answer is not None
        return InactivePlanError(self.answer["verdict"]) if "replaced_by" in self.answer["verdict"] else self.answer


def submit_batch(
    sender: RequestSender, flights: Sequence[schema.FlightRequest], parameters: Parameters
) -> list[schema.FlightAnswer | SkywayError]:
    """Raises the error of the first request, if that fails as a whole."""
    deadline = sender.create_deadline()
    filings = [Filing(flight) for flight in flights]
    delay_seconds = send_filings(sender, filings, parameters, deadline)
    while unfinished := [filing for filing in filings if filing.needs_resend()]:
        if not wait_for_retry(delay_seconds, deadline):
            break
        try:
            delay_seconds = send_filings(sender, unfinished, parameters, deadline)
        except SkywayError as error:
            for filing in unfinished:
                filing.record_failure(error)
            break
    return [filing.get_outcome() for filing in filings]


def send_filings(sender: RequestSender, filings: Sequence[Filing], parameters: Parameters, deadline: float) -> float:
    """Records each flight's result, and returns the seconds before a resend."""
    body = encode_body({"flights": [filing.flight for filing in filings]})
    request = Request("/v1/flights/batch", parameters, body, is_write=True)
    request.may_be_saved = any(filing.may_be_saved for filing in filings)
    reply = sender.send_request(request, deadline)
    for filing, result in zip(filings, reply.answer["results"], strict=True):
        sender.session.accept_token(result.get("verdict", {}).get("session", ""))
        filing.record_result(result, request.may_be_saved)
    codes = {filing.failure.code for filing in filings if filing.failure}
    if codes & {"unavailable", "outcome_unknown"}:
        sender.report_failure(reply.endpoint)
    return OVERLOAD_DELAY_SECONDS if "overloaded" in codes else RETRY_DELAY_SECONDS
