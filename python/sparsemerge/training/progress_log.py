"""Logs the progress of a long computation. Unlike a progress bar, it also shows in a log file."""

import logging
import time

logger = logging.getLogger(__name__)

INTERVAL_SECONDS = 15


class ProgressLog:
    """Logs the finished share of `step_count` equal steps, at most once in INTERVAL_SECONDS."""

    def __init__(self, description: str, step_count: int) -> None:
        self._description = description
        self._step_count = step_count
        self._finished_count = 0
        self._start_time = self._log_time = time.monotonic()

    def finish_step(self) -> None:
        """Counts one step."""
        self._finished_count += 1
        if (now := time.monotonic()) - self._log_time >= INTERVAL_SECONDS:
            self._log_time, share = now, self._finished_count / self._step_count
            remaining_seconds = (now - self._start_time) * (1 / share - 1)
            logger.info("%s: %.0f%%, about %.0f s remaining", self._description, 100 * share, remaining_seconds)
