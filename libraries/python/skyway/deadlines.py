"""Derives the deadlines of writes from the service time, because this machine's wall clock may be wrong."""

import time

# A dispatcher may assume after a minute that a plan which it cannot find was not filed.
MAX_TIMEOUT_SECONDS = 45
MAX_SAMPLE_AGE_SECONDS = 60


class DeadlineClock:
    """It is thread-safe."""

    def __init__(self) -> None:
        # The service time in Unix seconds, and the monotonic time of its receipt.
        self._sample: tuple[float, float] | None = None

    def record_time(self, service_seconds: float) -> None:
        self._sample = (service_seconds, time.monotonic())

    def needs_sample(self) -> bool:
        return self._sample is None or time.monotonic() - self._sample[1] > MAX_SAMPLE_AGE_SECONDS

    def get_deadline_millis(self, timeout_seconds: float) -> int:
        """Returns the service time `timeout_seconds` from now. Until a node states one, the wall clock stands in."""
        service_seconds, receipt_time = self._sample or (time.time(), time.monotonic())
        deadline = service_seconds + time.monotonic() - receipt_time + min(timeout_seconds, MAX_TIMEOUT_SECONDS)
        return int(deadline * 1000)
