"""Detects contracts that are removed, changed or excluded while the trainer runs."""

import argparse
import contextlib
import itertools
import logging
import math
import os
import queue
import sys
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

import numpy

from sparsemerge.agent.send_barrier import SendBarrier
from sparsemerge.commands.scan import PROBLEMS_FILE_NAME, list_exclusions, open_corpus, report_scan, scan_contracts
from sparsemerge.documents import storage
from sparsemerge.documents.access_thread import AccessThread, record_access
from sparsemerge.documents.corpus import Corpus, FileKeys
from sparsemerge.documents.exclusion_store import get_text_revision
from sparsemerge.documents.extraction import Problem
from sparsemerge.documents.listing import list_roots, resolve_data_directories
from sparsemerge.documents.selection import Selection, UnreadFile, may_have_excluded_text
from sparsemerge.errors import ContractWithdrawnError
from sparsemerge.privacy.withdrawal import record_contracts
from sparsemerge.redaction.settings import load_redactor
from sparsemerge.run_directory import get_run_directory

logger = logging.getLogger(__name__)

# The thread pauses for this multiple of its last check's duration, which bounds the load on the file server.
PAUSE_FACTOR, MINIMUM_PAUSE_SECONDS = 3, 0.25
# S3 charges for each request.
MINIMUM_REMOTE_PAUSE_SECONDS = 5
# A check that has blocked counts with at most this duration, so that a long outage causes no long pause.
MAXIMUM_BLOCKED_CHECK_SECONDS = 20
# A file whose reading for excluded text has failed is read again after this time.
RETRY_INTERVAL_SECONDS = 60
MISSING_FILE_DETAIL = "it was missing at the last scan; it is read again when it returns"

Checker = tuple[AccessThread, Corpus]  # An SQLite connection belongs to the thread that has opened it.


@contextlib.contextmanager
def monitor_corpus(
    arguments: argparse.Namespace,
    barrier: SendBarrier,
    file_keys: FileKeys | None,
    used_file_keys: FileKeys | None = None,
) -> Iterator["CorpusMonitor"]:
    """Scans the contracts and records withdrawals. The corpus stays locked and monitored until the context ends.

    `file_keys` are those of an earlier monitor of the same run, or None to read all files.
    `used_file_keys` are those of the previous monitor of any run.
    """
    barrier.begin_scan()
    exclusions = list_exclusions(arguments)  # A line that is added during the scan must count as new.
    redaction_revision = load_redactor(exclusions).revision
    with (
        open_corpus(arguments, file_keys=file_keys, waits=True) as corpus,
        _open_checker(get_run_directory(arguments.directory, arguments.experiment)) as checker,
        contextlib.closing(
            CorpusMonitor(arguments, corpus, checker, exclusions, redaction_revision, barrier)
        ) as monitor,
    ):
        if file_keys is not None:
            monitor.file_keys = file_keys
        if used_file_keys is not None:
            monitor.used_file_keys = numpy.union1d(monitor.used_file_keys, used_file_keys)
        monitor.record_scan()
        monitor.end_scan()
        yield monitor


@contextlib.contextmanager
def _open_checker(directory: Path) -> Iterator[Checker]:
    with contextlib.closing(AccessThread()) as thread:
        corpus = thread.call_function(lambda: Corpus(directory / "corpus.sqlite"))
        try:
            yield thread, corpus
        finally:
            thread.submit_function(corpus.close)  # The thread may be blocked.


@contextlib.contextmanager
def _create_temporary_barrier(directory: Path) -> Iterator[SendBarrier]:
    """Yields a barrier that has not begun, and that ends with the context."""
    barrier = SendBarrier(directory)
    try:
        yield barrier
    finally:
        barrier.release()


def _iterate_inodes(paths: Iterable[str | bytes]) -> Iterator[tuple[int, int]]:
    """Yields the device and the inode of each accessible one of `paths`."""
    for path in map(os.fsdecode, paths):
        record_access(path)
        with contextlib.suppress(OSError):
            status = Path(path).stat()
            yield status.st_dev, status.st_ino
    record_access(None)


class CorpusMonitor:
    """Compares `corpus`, which was scanned with `exclusions`, with the files and the stored exclusions.

    The agent also sends without a request of the trainer, so a thread repeats the comparison and starts `barrier` at a
    change. Only the trainer's thread scans, because it reads the corpus. It compares through `checker`.

    Attributes:
        file_keys: The files that later scans may read, also after an absence. Other commands change the corpus
            between two monitors.
        used_file_keys: The files that this process has ever read. Those that are missing are reported.
    """

    def __init__(
        self,
        arguments: argparse.Namespace,
        corpus: Corpus,
        checker: Checker,
        exclusions: list[str],
        redaction_revision: str,
        barrier: SendBarrier,
    ) -> None:
        self._arguments = arguments
        self._run_directory = get_run_directory(arguments.directory, arguments.experiment)
        self._corpus = corpus
        self._checker, self._checker_mutex = checker, threading.Lock()
        self._exclusions = exclusions
        self._redaction_revision = redaction_revision
        # The covered files that the checks have found without fingerprints, and those that were not read since.
        self._seen_files, self._unread_files = dict[UnreadFile, float](), queue.SimpleQueue[UnreadFile]()
        self._missing_paths = set[str]()
        self._barrier = barrier
        self.file_keys = self.used_file_keys = corpus.list_file_keys()
        self._thread: threading.Thread | None = None
        self._stop_request = threading.Event()

    def close(self) -> None:
        """Stops the thread, and starts a barrier that lasts until the next scan."""
        self._barrier.acquire()
        self._stop_request.set()
        if isinstance(sys.exception(), KeyboardInterrupt):  # The thread may be blocked by an unreachable file server.
            return
        if self._thread:
            self._thread.join()
        self._thread = None
        self._stop_request.clear()

    def find_change(self) -> bool:
        """Checks every file, in any thread. Returns whether check_contracts may have anything to do."""
        thread = self._thread
        try:
            with self._checker_mutex, _create_temporary_barrier(self._run_directory) as barrier:
                is_changed, _ = self._run_check(self._checker, barrier)
        except Exception:  # check_contracts raises it again if it lasts.
            return True
        # A scan ends a check early, and replaces the thread.
        is_monitored = thread and not self._stop_request.is_set() and thread.is_alive()
        return is_changed or not is_monitored or not self._unread_files.empty() or self._has_new_texts()

    def check_contracts(self) -> None:
        """Checks every file and scans again after a change. Raises ContractWithdrawnError if a contract is gone."""
        with self._checker_mutex, _create_temporary_barrier(self._run_directory) as barrier:
            is_changed, _ = self._run_check(self._checker, barrier)
            # The thread does not read these, because it would block all updates beside a busy excluded directory.
            files = [self._unread_files.get() for _ in range(self._unread_files.qsize())]
            if not is_changed and (files or self._has_new_texts()):
                is_changed = self._corpus.withhold_files(self._arguments.data, self._exclusions, files)
            if is_changed:
                self._scan_again()
        self.resolve_change()

    def resolve_change(self) -> None:
        """Is check_contracts if the thread has found a change, and otherwise returns at once."""
        if self._thread and not self._thread.is_alive():
            self._scan_again()

    def record_scan(self) -> bool:
        """Returns whether a contract was withdrawn, until the end of the scan that the corpus has just completed.

        Changes during that scan are read by a second one. A file that changes during the second one is dropped, because
        further scans may never end without a change.
        """
        directory = self._run_directory
        storage.update_listings(list_roots(self._arguments.data))
        if self._list_changed_files():
            self._scan_files()
            if file_ids := self._list_changed_files():
                dropped_keys = self._corpus.drop_files(self._arguments.data, self._exclusions, file_ids)
                self.file_keys = numpy.setdiff1d(self.file_keys, dropped_keys)
                report_scan(self._corpus, self._arguments.data, directory / PROBLEMS_FILE_NAME)
        is_withdrawn = record_contracts(directory, self._corpus.list_digests())
        self._report_missing_files()
        return is_withdrawn

    def end_scan(self) -> None:
        """Follows record_scan. Ends the barrier, unless a pattern or the link of --data is new. Starts the thread."""
        if not self._is_selection_changed():
            self._barrier.end_scan()
        self._thread = threading.Thread(target=self._wait_for_change, daemon=True)
        self._thread.start()

    def _has_new_texts(self) -> bool:
        """Another process can store the text of an excluded file before a check of this one finds that file."""
        return get_text_revision(self._arguments.directory) != self._corpus.text_revision

    def _list_changed_files(self) -> list[int]:
        """Uses its own checker, because another thread may be using that of find_change."""
        with _open_checker(self._run_directory) as (thread, corpus):
            return thread.call_function(lambda: sorted(set(corpus.iterate_file_checks()) - {0}))

    def _scan_again(self) -> None:
        self.close()
        self._barrier.begin_scan()
        self._scan_files()
        if self.record_scan():
            raise ContractWithdrawnError
        self.end_scan()

    def _scan_files(self) -> None:
        # A deleted pattern applies until the next start, at which the agent detects a lost file.
        self._exclusions = list(dict.fromkeys(self._exclusions + list_exclusions(self._arguments)))
        self._redaction_revision = load_redactor(self._exclusions).revision
        problems_path = self._run_directory / PROBLEMS_FILE_NAME
        scan_contracts(self._corpus, self._arguments.data, self._exclusions, problems_path, self.file_keys)

    def _report_missing_files(self) -> None:
        """Appends to the report of the last scan, which names only the files that it has listed."""
        problems_path = self._run_directory / PROBLEMS_FILE_NAME
        if paths := list(self._corpus.iterate_missing_paths(self.used_file_keys)):
            with problems_path.open("a", encoding="utf-8") as file:
                file.writelines(f"{Problem(path, 'skipped', MISSING_FILE_DETAIL)}\n" for path in paths)
            message = "%d files are missing, such as %r (all are named in %s); they are read when they return"
            logger.warning(message, len(paths), storage.format_location(paths[0]), problems_path)
        # A file that exists although a scan has not listed it must not cause one scan after another.
        unlisted_paths = set(filter(storage.is_present, self._missing_paths))
        self._missing_paths = set(self._corpus.iterate_missing_paths(self.file_keys)) - unlisted_paths

    def _iterate_exclusion_checks(self, corpus: Corpus) -> Iterator[bool]:
        """Yields True if an exclusion covers a used file through a new link, and False at each other step."""
        if not self._exclusions:
            return
        selection = Selection(self._arguments.data, self._exclusions, self._arguments.directory, is_review=True)
        files = set[UnreadFile]()
        for file in selection.iterate_unread_files(may_have_excluded_text):
            files.update([file] if file and self._seen_files.get(file, 0) <= time.monotonic() else [])
            yield False
        for file in files:
            self._unread_files.put(file)
        self._seen_files = self._seen_files | dict.fromkeys(files, time.monotonic() + RETRY_INTERVAL_SECONDS)
        if inodes := set(_iterate_inodes(bytes(file.path) for file in files if file.is_linked and file.covers)):
            yield from (inode in inodes for inode in _iterate_inodes(corpus.list_used_paths()))

    def _iterate_file_checks(self, corpus: Corpus) -> Iterator[bool]:
        yield from map(bool, corpus.iterate_file_checks())
        for path in self._missing_paths:
            record_access(path)
            yield storage.is_present(path)

    def _run_check(
        self, checker: Checker, barrier: SendBarrier, on_poll: Callable[[], object] = lambda: None
    ) -> tuple[bool, float]:
        """Returns whether there is a change, and the duration in seconds. Acquires `barrier` if an access blocks.

        A check that has blocked is repeated, because its earlier results are outdated. That is omitted if the previous
        check blocked too, because each repetition beside a mount whose requests all time out only lengthens `barrier`.
        """
        thread, corpus = checker
        for _ in range(1 if thread.was_blocked else 2):
            start_time = time.monotonic()
            is_changed = thread.call_function(lambda: self._find_change(corpus), barrier.acquire, on_poll)
            duration_seconds = time.monotonic() - start_time
            if is_changed or not thread.was_blocked:
                return is_changed, duration_seconds
        return False, min(duration_seconds, MAXIMUM_BLOCKED_CHECK_SECONDS)

    def _find_change(self, corpus: Corpus) -> bool:
        """Checks the used files last, so that a slow excluded directory does not outdate their result."""
        storage.update_listings(list_roots(self._arguments.data))
        for is_changed in itertools.chain(self._iterate_exclusion_checks(corpus), self._iterate_file_checks(corpus)):
            if is_changed or self._stop_request.is_set():
                return is_changed
        return self._is_selection_changed()

    def _is_selection_changed(self) -> bool:
        if resolve_data_directories(self._arguments.data) != self._corpus.data_directories:
            return True  # A link has another target.
        if load_redactor(self._exclusions).revision != self._redaction_revision:
            return True
        return not set(self._exclusions).issuperset(list_exclusions(self._arguments))

    def _wait_for_stop(self, timeout_seconds: float) -> bool:
        """Returns whether a stop is requested. An expired heartbeat ends the wait, because only a check restores it."""
        interval_count = math.ceil(timeout_seconds)
        for _ in range(interval_count):
            if self._stop_request.wait(timeout_seconds / interval_count) or not self._barrier.renew_heartbeat():
                break
        return self._stop_request.is_set()

    def _wait_for_change(self) -> None:
        is_remote = any(map(storage.is_remote, list_roots(self._arguments.data)))
        pause_seconds = MINIMUM_REMOTE_PAUSE_SECONDS if is_remote else MINIMUM_PAUSE_SECONDS
        with _create_temporary_barrier(self._run_directory) as barrier:
            try:
                with _open_checker(self._run_directory) as checker:
                    while True:
                        has_expired, lapse_count = not self._barrier.renew_heartbeat(), self._barrier.lapse_count
                        is_changed, duration_seconds = self._run_check(checker, barrier, self._barrier.renew_heartbeat)
                        if is_changed:
                            break
                        self._barrier.renew_heartbeat()  # It counts a pause at the end of the check.
                        if has_expired and self._barrier.lapse_count == lapse_count:
                            self._barrier.write_heartbeat()
                        barrier.release()
                        if self._wait_for_stop(max(pause_seconds, PAUSE_FACTOR * duration_seconds)):
                            return
            except Exception as error:  # The scan raises it again if it lasts.
                logger.warning("cannot check the contracts, so nothing is sent until the next scan: %s", error)
            self._barrier.begin_scan()
