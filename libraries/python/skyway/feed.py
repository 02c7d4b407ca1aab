"""The feed of verdicts and closures, which resumes on another node after a failure."""

import json
import os
import time
from collections.abc import Generator, Iterator
from contextlib import closing
from typing import Self

import httpx

from .errors import SkywayError
from .schema import FeedEvent
from .sender import RETRY_DELAY_SECONDS, Request, RequestSender


class Feed:
    """An iterator of events, with a progress event at least every second. One thread uses it.

    Each verdict arrives once, in position order. An early `replacement` or `closure` can arrive again.
    `after` resumes the feed after the last event that the iterator has returned. After an error, the next iteration
    resumes there too.
    """

    def __init__(self, sender: RequestSender, after: str | None) -> None:
        self._sender = sender
        self.after = after
        self._events = self._read_events()
        self._process_id = os.getpid()
        # The first event is progress. It fixes the start of a feed that starts now.
        if after is None:
            next(self._events)

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> FeedEvent:
        # A forked process must not read from its parent's connection.
        if self._process_id != os.getpid():
            self._events, self._process_id = self._read_events(), os.getpid()
        try:
            return next(self._events)
        except StopIteration:
            raise
        except BaseException:
            # An exception ends a generator, but only `close` ends the feed.
            self._events = self._read_events()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._events.close()

    def _read_events(self) -> Generator[FeedEvent, None, None]:
        deadline = self._sender.create_deadline()
        while True:
            reply = self._sender.send_request(Request("/v1/feed", {"after": self.after}, is_stream=True), deadline)
            end_reason = "no error event"
            with closing(reply.response):
                try:
                    for index, data in enumerate(read_data_fields(reply.response)):
                        event = json.loads(data)
                        if "error" in event:
                            end_reason = event["error"]["message"]
                            break
                        # A node that is behind reports progress below `after`, which starts with a position.
                        if self.after is None or event["position"] >= self.after[: len(event["position"])]:
                            self.after = event.get("cursor", event["position"])
                        yield event
                        # Even a node that cannot serve the feed sends a first event.
                        if index > 0:
                            deadline = self._sender.create_deadline() + self._sender.attempt_timeout_seconds
                except httpx.RequestError as error:
                    end_reason = repr(error)
            self._sender.report_failure(reply.endpoint)
            time.sleep(RETRY_DELAY_SECONDS)
            if time.monotonic() >= deadline:
                raise SkywayError("unavailable", f"the feed of {reply.endpoint} ended with: {end_reason}")


def read_data_fields(response: httpx.Response) -> Iterator[bytes]:
    """Yields only complete lines. `iter_lines` would also split at a U+2028 in a reference."""
    remainder = b""
    for chunk in response.iter_bytes():
        *lines, remainder = (remainder + chunk).split(b"\n")
        yield from (line.removeprefix(b"data:") for line in lines if line.startswith(b"data:"))
