"""The session token of a client."""

import os
import threading
from collections.abc import Callable

# It is global so that a forked process can replace it, because another thread may hold it during the fork.
_lock = threading.Lock()


def _replace_lock() -> None:
    global _lock
    _lock = threading.Lock()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_replace_lock)


class Session:
    """It is thread-safe.

    A token that a restore has lost must reach the cluster before a greater one replaces it, or the loss is never
    reported. So only answers advance `request_token`, and another client's token waits for `promote_adopted_token`.
    """

    def __init__(self) -> None:
        self.request_token = ""
        self._adopted_token = ""

    def get_token(self) -> str:
        return max(self.request_token, self._adopted_token)

    def accept_token(self, answer_token: str) -> None:
        with _lock:
            self.request_token = max(self.request_token, answer_token)

    def adopt_token(self, other_token: str) -> None:
        with _lock:
            self._adopted_token = max(self._adopted_token, other_token)

    def promote_adopted_token(self, check_request_token: Callable[[], object]) -> None:
        """`check_request_token` raises an error if `request_token` is lost."""
        if (adopted_token := self._adopted_token) > self.request_token:
            if self.request_token:
                check_request_token()
            self.accept_token(adopted_token)

    def discard_token(self, lost_token: str) -> None:
        """Forgets a token that a restore has lost, so that the loss is reported once."""
        with _lock:
            if self.request_token == lost_token:
                self.request_token = ""
            if self._adopted_token <= lost_token:
                self._adopted_token = ""
