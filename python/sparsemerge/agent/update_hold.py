"""Keeps the agent from sending anything while it is unknown whether that must be discarded: see member/hold.go."""

import fcntl
import os
from pathlib import Path

from sparsemerge.durable import replace_file

LOCK_FILE_NAME = "hold.lock"
PENDING_SCAN_FILE_NAME = "scan-pending"


class UpdateHold:
    """One reason to hold back updates and losses. The holds of a member directory are independent of each other."""

    def __init__(self, member_directory: Path) -> None:
        self._directory = member_directory
        self._descriptor: int | None = None

    def acquire(self) -> None:
        """Holds until release, or until the process ends."""
        if self._descriptor is None:
            self._descriptor = os.open(self._directory / LOCK_FILE_NAME, os.O_RDONLY | os.O_CREAT, 0o600)
            fcntl.flock(self._descriptor, fcntl.LOCK_SH)

    def release(self) -> None:
        """Ends the hold of acquire."""
        if self._descriptor is not None:
            fcntl.flock(self._descriptor, fcntl.LOCK_UN)  # A forked process can share the descriptor.
            os.close(self._descriptor)
            self._descriptor = None

    def begin_scan(self) -> None:
        """Holds until end_scan, also across restarts. For a trainer that does not scan, the agent discards instead."""
        self.acquire()
        replace_file(self._directory / PENDING_SCAN_FILE_NAME, b"")

    def end_scan(self) -> None:
        """Ends the hold of begin_scan. Request any discard before this call."""
        (self._directory / PENDING_SCAN_FILE_NAME).unlink(missing_ok=True)
        self.release()
