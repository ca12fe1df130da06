"""Checks a collection that is too large for a complete check before each submission."""

import contextlib
import logging
import threading
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from sparsemerge.agent.send_barrier import SendBarrier
from sparsemerge.documents import storage
from sparsemerge.documents.access_thread import AccessThread
from sparsemerge.documents.change_finder import ChangeFinder, Findings
from sparsemerge.documents.finder_process import FinderProcess
from sparsemerge.documents.listing import Roots, list_roots
from sparsemerge.documents.passage_log import PassageLog
from sparsemerge.documents.selection import UnreadFile

logger = logging.getLogger(__name__)


class CorpusSweeper:
    """Repeats passes over the recently read files, the largest directories, all used files and the exclusions.

    Each has a process. It pauses for the shorter of its last two passes, but at least `minimum_pause_seconds`.
    A change or a blocked access starts a barrier at once. `add_unread_files` is called in another thread.

    Attributes:
        missing_paths: The files whose return is a change.
    """

    def __init__(
        self,
        database_path: Path,
        roots: Roots,
        lines: Sequence[str],
        minimum_pause_seconds: float,
        add_unread_files: Callable[[set[UnreadFile]], None],
    ) -> None:
        self._directory, self._minimum_pause_seconds = database_path.parent, minimum_pause_seconds
        self._is_remote = any(map(storage.is_remote, list_roots(roots)))
        self._add_unread_files = add_unread_files
        self.missing_paths: Sequence[str] = []
        self._recent_keys: Sequence[int] = []
        self._findings, self._barrier = Findings(), SendBarrier(self._directory)
        self._findings_mutex = threading.Lock()
        self._stop_request = threading.Event()
        sweeps: dict[str, Callable[[FinderProcess], Findings]] = {
            "contracts": lambda process: process.call_method(ChangeFinder.sweep_files, self.missing_paths)
        }
        if not self._is_remote:  # S3 charges for each request.
            sweeps["recently read contracts"] = lambda process: process.call_method(
                ChangeFinder.sweep_passages, self._recent_keys
            )
            sweeps["large directories"] = lambda process: process.call_method(ChangeFinder.sweep_directories)
        if lines:
            sweeps["exclusions"] = lambda process: process.call_method(ChangeFinder.sweep_exclusions)
        self._processes = [FinderProcess(database_path, roots, lines) for _ in range(1 + len(sweeps))]
        for process, sweep in zip(self._processes[1:], sweeps.items(), strict=True):
            threading.Thread(target=self._repeat_sweep, args=[process, *sweep], daemon=True).start()

    def close(self) -> None:
        """Ends the processes and the barrier."""
        with self._findings_mutex:
            self._stop_request.set()
            self._barrier.release()
        for process in self._processes:
            process.close()

    def find_change(self, log: PassageLog) -> bool:
        """Checks the files of the passages in `log`, in one thread at a time. Returns whether there are findings."""
        required_keys = list({*log.take_new_keys(), *log.held_out_keys})
        self._recent_keys = [] if self._is_remote else log.list_recent_keys()
        try:
            findings = self._processes[0].call_method(ChangeFinder.check_passages, required_keys, self._recent_keys)
        except Exception as error:
            findings = self._describe_failure(error)
        return self._add_findings(findings)

    def take_findings(self) -> Findings:
        """Ends the barrier of the changes so far, so the caller must have begun its own."""
        with self._findings_mutex:
            findings, self._findings = self._findings, Findings()
            self._barrier.release()
        return findings

    def _describe_failure(self, error: Exception) -> Findings:
        if not self._stop_request.is_set():
            logger.warning("cannot check the contracts, so nothing is sent until the next scan: %r", error)
        return Findings(needs_scan=True)

    def _add_findings(self, findings: Findings) -> bool:
        with self._findings_mutex:
            if self._stop_request.is_set():
                return True
            self._findings.changed_paths |= findings.changed_paths
            self._findings.needs_scan |= findings.needs_scan
            if is_changed := bool(self._findings.changed_paths or self._findings.needs_scan):
                self._barrier.acquire()
        self._add_unread_files(findings.unread_files)
        return is_changed

    def _repeat_sweep(self, process: FinderProcess, name: str, run_step: Callable[[FinderProcess], Findings]) -> None:
        barrier, logged_seconds, elapsed_seconds = SendBarrier(self._directory), 0.0, 0.0
        try:
            with contextlib.closing(AccessThread()) as thread:
                while True:
                    start_time, findings, was_blocked = time.monotonic(), Findings(), False
                    while not findings.is_complete:
                        self._add_findings(findings := thread.call_function(lambda: run_step(process), barrier.acquire))
                        barrier.release()
                        was_blocked |= thread.was_blocked
                    # Neither an outage nor one pass that includes a start, a scan or a suspension causes a long pause.
                    previous_seconds, elapsed_seconds = elapsed_seconds, time.monotonic() - start_time
                    duration_seconds = 0 if was_blocked else min(previous_seconds, elapsed_seconds)
                    if duration_seconds > 2 * logged_seconds + 1:
                        logged_seconds = duration_seconds
                        logger.info("a check of all %s takes %.0f s, and runs beside training", name, duration_seconds)
                    if self._stop_request.wait(max(self._minimum_pause_seconds, duration_seconds)):
                        return
        except Exception as error:
            self._add_findings(self._describe_failure(error))
        finally:
            barrier.release()
