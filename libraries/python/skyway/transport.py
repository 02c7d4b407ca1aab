"""Sends single HTTP requests, each within a deadline."""

import os
import ssl
import time
from concurrent.futures import Future
from contextlib import closing

import httpx

from .workers import WorkerPool

ResponseAndBody = tuple[httpx.Response, bytes]


class Transport:
    """It is thread-safe, and each process has its own connections."""

    def __init__(self, ssl_context: ssl.SSLContext) -> None:
        self._ssl_context = ssl_context
        self._client, self._workers = self._create_client(), WorkerPool()
        self._process_id = os.getpid()

    def get_client(self) -> httpx.Client:
        # On an inherited connection, processes would read each other's answers.
        if self._process_id != os.getpid():
            self._client, self._workers = self._create_client(), WorkerPool()
            self._process_id = os.getpid()
        return self._client

    def send_message(self, message: httpx.Request, is_stream: bool, deadline: float) -> ResponseAndBody:
        """The body of a stream with a status of 2xx stays unread, and the caller must close its response.

        httpx limits each socket operation and not their sum, so the transfer runs in a thread that the caller can leave.
        """
        client = self.get_client()
        outcome: Future[ResponseAndBody] = Future()

        def run_transfer() -> None:
            try:
                outcome.set_result(transfer_message(client, message, is_stream, deadline))
            except Exception as error:
                outcome.set_exception(error)

        self._workers.start_task(run_transfer)
        try:
            return outcome.result(deadline - time.monotonic())
        except TimeoutError:
            outcome.add_done_callback(close_response)
            raise httpx.ReadTimeout("the timeout ended before the answer") from None

    def close(self) -> None:
        self.get_client().close()

    def _create_client(self) -> httpx.Client:
        # Each feed keeps a connection, so a limit would block other calls.
        limits = httpx.Limits(max_connections=None, max_keepalive_connections=20)
        return httpx.Client(verify=self._ssl_context, limits=limits)


def transfer_message(client: httpx.Client, message: httpx.Request, is_stream: bool, deadline: float) -> ResponseAndBody:
    response = client.send(message, stream=True)
    if is_stream and response.is_success:
        return response, b""
    with closing(response):
        chunks = []
        for chunk in response.iter_bytes():
            if time.monotonic() > deadline:
                raise httpx.ReadTimeout("the timeout ended during the answer")
            chunks.append(chunk)
        return response, b"".join(chunks)


def close_response(outcome: Future[ResponseAndBody]) -> None:
    if outcome.exception() is None:
        outcome.result()[0].close()
