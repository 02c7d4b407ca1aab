"""Derives the deadlines of writes from the service time, so this machine's wall clock has no influence."""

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

    def create_headers(self, timeout_seconds: float) -> dict[str, str]:
        """Returns the header with the service time `timeout_seconds` from now, if a node has stated a time."""
        if self._sample is None:
            return {}
        service_seconds, receipt_time = self._sample
        deadline = service_seconds + time.monotonic() - receipt_time + min(timeout_seconds, MAX_TIMEOUT_SECONDS)
        return {"Skyway-Deadline": str(int(deadline * 1000))}
