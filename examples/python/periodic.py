"""A periodic read that a lock or an unavailable shard can block without blocking the worker."""

import threading
import time
from collections.abc import Callable

WAIT_TIMEOUT_SECONDS = 1


class PeriodicRead:
    """Calls read, which returns whether it has succeeded, on a thread of its own. One call runs at a time."""

    def __init__(self, read: Callable[[], bool], interval_seconds: float) -> None:
        self._read = read
        self._interval_seconds = interval_seconds
        self._thread: threading.Thread | None = None
        self.due_time = time.monotonic()
        self.has_succeeded = False  # False while a call runs.

    def start_if_due(self) -> bool:
        """Returns whether a call was due. Waits up to WAIT_TIMEOUT_SECONDS for it, unless the previous one has failed."""
        if time.monotonic() < self.due_time:
            return False
        self.due_time = time.monotonic() + self._interval_seconds
        if not (self._thread and self._thread.is_alive()):
            timeout = WAIT_TIMEOUT_SECONDS if self.has_succeeded or not self._thread else 0
            self.has_succeeded, self._thread = False, threading.Thread(target=self._run_read, daemon=True)
            self._thread.start()
            self._thread.join(timeout)
        return True

    def _run_read(self) -> None:
        self.has_succeeded = self._read()
