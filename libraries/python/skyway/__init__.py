"""A client of Skyway's HTTP API. Requests and answers are the dictionaries of skyway.schema."""

from .client import SkywayClient
from .errors import InactivePlanError, OutcomeUnknownError, SkywayError
from .feed import Feed

__all__ = ["Feed", "InactivePlanError", "OutcomeUnknownError", "SkywayClient", "SkywayError"]
