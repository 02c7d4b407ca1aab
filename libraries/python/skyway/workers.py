"""Daemon threads that are reused, because starting one costs as much as a request."""

import threading
from collections.abc import Callable
from queue import Empty, SimpleQueue

MAX_IDLE_SECONDS = 10


class WorkerPool:
    """It is thread-safe. ThreadPoolExecutor would refuse tasks once the main thread has ended, and delay the exit."""

    def __init__(self) -> None:
        self._tasks: SimpleQueue[Callable[[], None]] = SimpleQueue()
        self._idle_workers = threading.Semaphore(0)

    def start_task(self, task: Callable[[], None]) -> None:
        if not self._idle_workers.acquire(blocking=False):
            threading.Thread(target=self._run_tasks, name="skyway-request", daemon=True).start()
        self._tasks.put(task)

    def _run_tasks(self) -> None:
        while True:
            try:
                self._tasks.get(timeout=MAX_IDLE_SECONDS)()
                self._idle_workers.release()
            except Empty:
                # Otherwise a task is about to arrive for this worker.
                if self._idle_workers.acquire(blocking=False):
                    return
