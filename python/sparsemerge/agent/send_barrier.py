"""Keeps the agent from sending what may have to be discarded: see member/send_barrier.go."""

import fcntl
import os
import threading
import time
from pathlib import Path

from sparsemerge.durable import replace_file
from sparsemerge.privacy.withdrawal import DIGESTS_FILE_NAME

LOCK_FILE_NAME = "hold.lock"
PENDING_SCAN_FILE_NAME = "scan-pending"
# While it exists, the agent takes no new update from its residual. The agent creates it for each such update.
CHECK_REQUEST_FILE_NAME = "check-required"
MONITOR_TIMEOUT_SECONDS = 10


class SendBarrier:
    """One reason to send no updates and losses. The barriers of a run are independent of each other.

    Attributes:
        lapse_count: The number of gaps of MONITOR_TIMEOUT_SECONDS between two calls of renew_heartbeat.
    """

    def __init__(self, member_directory: Path) -> None:
        self._directory = member_directory
        self._descriptor: int | None = None
        self._digests_descriptor: int | None = None
        self._heartbeat_time = self._renewal_time = 0.0
        self.lapse_count = 0
        self._mutex = threading.Lock()  # A monitor's thread and the trainer's can both call acquire.

    def acquire(self) -> None:
        """Blocks sending until release, or until the process ends."""
        with self._mutex:
            if self._descriptor is None:
                self._descriptor = _lock_file(self._directory / LOCK_FILE_NAME)

    def release(self) -> None:
        """Ends the barrier of acquire."""
        if self._descriptor is not None:
            _unlock_file(self._descriptor)
            self._descriptor = None

    def begin_scan(self) -> None:
        """Blocks sending until end_scan, also across restarts. Without a scanning trainer, the agent discards."""
        self.acquire()
        replace_file(self._directory / PENDING_SCAN_FILE_NAME, b"")

    def end_scan(self) -> None:
        """Follows record_contracts, and ends the barrier of begin_scan. Another begins when the process ends."""
        previous, self._digests_descriptor = self._digests_descriptor, _lock_file(self._directory / DIGESTS_FILE_NAME)
        if previous is not None:  # Each scan replaces the file.
            _unlock_file(previous)
        self.write_heartbeat()
        (self._directory / PENDING_SCAN_FILE_NAME).unlink(missing_ok=True)
        self.release()

    def is_check_requested(self) -> bool:
        """Precedes a check, which can answer only an earlier request."""
        return (self._directory / CHECK_REQUEST_FILE_NAME).exists()

    def request_check(self) -> None:
        """Stops new updates from the residual until confirm_check. Unlike acquire, it cancels no upload."""
        (self._directory / CHECK_REQUEST_FILE_NAME).touch(0o600)

    def confirm_check(self) -> None:
        """Follows a check that has found nothing, and allows one more update from the residual."""
        (self._directory / CHECK_REQUEST_FILE_NAME).unlink(missing_ok=True)

    def write_heartbeat(self) -> None:
        """Follows a complete check. The agent stops sending once the last heartbeat is MONITOR_TIMEOUT_SECONDS old."""
        now = time.time()
        os.utime(self._directory / DIGESTS_FILE_NAME, (now, now))  # The default is the clock of a file server.
        self._heartbeat_time = now

    def renew_heartbeat(self) -> bool:
        """Returns False and writes nothing if the heartbeat has expired, because a change may then be unnoticed."""
        now = time.time()
        self.lapse_count += abs(now - self._renewal_time) >= MONITOR_TIMEOUT_SECONDS
        self._renewal_time, age_seconds = now, abs(now - self._heartbeat_time)
        if 1 <= age_seconds < MONITOR_TIMEOUT_SECONDS:
            self.write_heartbeat()
        return age_seconds < MONITOR_TIMEOUT_SECONDS


def _lock_file(path: Path) -> int:
    descriptor = os.open(path, os.O_RDONLY | os.O_CREAT, 0o600)
    fcntl.flock(descriptor, fcntl.LOCK_SH)
    return descriptor


def _unlock_file(descriptor: int) -> None:
    fcntl.flock(descriptor, fcntl.LOCK_UN)  # A forked process can share the descriptor.
    os.close(descriptor)
