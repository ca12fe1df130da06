"""Detects contracts that are removed, changed or excluded while the trainer runs."""

import argparse
import contextlib
import itertools
import logging
import math
import os
import sys
import threading
import time
from collections.abc import Callable, Collection, Iterator
from pathlib import Path

import numpy

from sparsemerge.agent.send_barrier import SendBarrier
from sparsemerge.commands.corpus_sweeper import CorpusSweeper
from sparsemerge.commands.scan import PROBLEMS_FILE_NAME, list_exclusions, open_corpus, report_scan
from sparsemerge.documents import storage
from sparsemerge.documents.access_thread import AccessThread, call_in_access_thread
from sparsemerge.documents.change_finder import UnreadFileFilter, has_link_to_used_file, list_present_paths
from sparsemerge.documents.corpus import Corpus, FileKeys
from sparsemerge.documents.exclusion_store import get_text_revision
from sparsemerge.documents.exclusions import SKIP_PREFIX
from sparsemerge.documents.extraction import Problem
from sparsemerge.documents.listing import list_roots, resolve_data_directories
from sparsemerge.documents.passage_log import PassageLog
from sparsemerge.documents.selection import Selection, UnreadFile, may_have_excluded_text
from sparsemerge.errors import ContractWithdrawnError
from sparsemerge.privacy.withdrawal import record_contracts
from sparsemerge.redaction.settings import is_redaction_line, load_redactor
from sparsemerge.run_directory import get_run_directory

logger = logging.getLogger(__name__)

# The thread pauses for this multiple of its last check's duration, which bounds the load on the file server.
PAUSE_FACTOR, MINIMUM_PAUSE_SECONDS = 3, 0.25
# S3 charges for each request.
MINIMUM_REMOTE_PAUSE_SECONDS = 5
# A check that has blocked counts with at most this duration, so that a long outage causes no long pause.
MAXIMUM_BLOCKED_CHECK_SECONDS = 20
# A collection is large if it has more used files, or if this many complete checks in a row take longer than this.
MAXIMUM_SMALL_FILE_COUNT, SLOW_CHECK_COUNT, MAXIMUM_CHECK_SECONDS = 2000, 3, 1
# More changed files than this, as after the loss of a mount, cause a complete scan.
MAXIMUM_CHANGED_COUNT = 1000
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
        contextlib.ExitStack() as resources,
    ):
        monitor = CorpusMonitor(arguments, corpus, checker, exclusions, redaction_revision, barrier)
        for stop in (monitor.stop_sweeper, monitor.close):
            resources.callback(stop)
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


class CorpusMonitor:
    """Compares `corpus`, which was scanned with `exclusions`, with the files and the stored exclusions.

    The agent also sends without a request of the trainer, so a thread repeats the comparison and starts `barrier` at a
    change. Only the trainer's thread scans, because it reads the corpus. It compares through `checker`.

    In a large collection, a check covers the settings and the files of the recently read passages. A CorpusSweeper
    covers the rest, and a scan reads only the files that have changed.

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
        self._unread_file_filter = UnreadFileFilter()
        self._unread_files = set[UnreadFile]()  # The checks have found them, and check_contracts has not read them.
        self._missing_paths, self._unlisted_paths = list[str](), set[str]()
        self._passage_log, self._passage_log_mutex = PassageLog(self._run_directory), threading.Lock()
        self._sweeper: CorpusSweeper | None = None
        self._slow_check_count = 0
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

    def stop_sweeper(self) -> None:
        """Starts a barrier that lasts until the next scan, which must be complete."""
        self._barrier.acquire()
        if self._sweeper:
            self._sweeper.close()
        self._sweeper = None

    def find_change(self) -> bool:
        """Checks the files, in any thread. Returns whether check_contracts may have anything to do."""
        thread = self._thread
        try:
            with self._checker_mutex, _create_temporary_barrier(self._run_directory) as barrier:
                is_requested = self._barrier.is_check_requested()
                is_changed, _ = self._run_check(self._checker, barrier)
                is_changed = is_changed or not self._answer_request(is_requested) or bool(self._unread_files)
        except Exception:  # check_contracts raises it again if it lasts.
            return True
        # A scan ends a check early, and replaces the thread.
        return is_changed or not (thread and not self._stop_request.is_set() and thread.is_alive())

    def check_contracts(self) -> None:
        """Checks the files and scans again after a change.

        Raises ContractWithdrawnError if a contract is gone. Call end_scan to continue after that.
        """
        with self._checker_mutex, _create_temporary_barrier(self._run_directory) as barrier:
            is_changed, _ = self._run_check(self._checker, barrier)
            # The thread does not read these, because it would block all updates beside a busy excluded directory.
            if is_changed or self._withhold_files():
                self._scan_again()
        self.resolve_change()

    def resolve_change(self) -> None:
        """Is check_contracts if the thread has found a change, and otherwise returns at once."""
        if self._thread and not self._thread.is_alive():
            self._scan_again()

    def record_scan(self, paths: Collection[bytes] | None = None, returned_paths: Collection[bytes] = ()) -> bool:
        """Returns whether a contract was withdrawn, until the end of the scan of `paths` that has just completed.

        Changes during that scan are read by a second one. A file that changes during the second one is dropped, because
        further scans may never end without a change. `returned_paths` are the missing files that existed at its start.
        """
        directory, expected_paths = self._run_directory, {*returned_paths, *(paths or ())}
        if paths is None:
            storage.update_listings(list_roots(self._arguments.data))
        if file_ids := self._list_changed_files(paths):
            self._scan_files(paths := self._corpus.list_file_paths(file_ids) if self._is_large() else None)
            if file_ids := self._list_changed_files(paths):
                dropped_keys = self._corpus.drop_files(self._arguments.data, self._exclusions, file_ids)
                self.file_keys = numpy.setdiff1d(self.file_keys, dropped_keys)
                report_scan(self._corpus, self._arguments.data, directory / PROBLEMS_FILE_NAME)
        if self._withhold_files():
            report_scan(self._corpus, self._arguments.data, directory / PROBLEMS_FILE_NAME)
        is_withdrawn = record_contracts(directory, self._corpus.list_digests())
        self._report_missing_files(expected_paths)
        return is_withdrawn

    def end_scan(self) -> None:
        """Follows record_scan. Ends the barrier, unless a pattern or the link of --data is new. Starts the thread."""
        if self._is_large():
            self._start_sweeper()
        if not self._is_selection_changed():
            self._barrier.end_scan()
        self._thread = threading.Thread(target=self._wait_for_change, daemon=True)
        self._thread.start()

    def _is_large(self) -> bool:
        query = "SELECT count(*) FROM (SELECT 1 FROM dependencies LIMIT ?)"
        file_count = self._corpus.query_number(query, MAXIMUM_SMALL_FILE_COUNT + 1)
        return (
            bool(self._sweeper) or file_count > MAXIMUM_SMALL_FILE_COUNT or self._slow_check_count >= SLOW_CHECK_COUNT
        )

    def _start_sweeper(self) -> None:
        self._sweeper = self._sweeper or CorpusSweeper(
            self._corpus.path, self._arguments.data, self._exclusions, self._get_pause_seconds(), self._add_unread_files
        )
        self._sweeper.missing_paths = self._missing_paths

    def _get_pause_seconds(self) -> float:
        is_remote = any(map(storage.is_remote, list_roots(self._arguments.data)))
        return MINIMUM_REMOTE_PAUSE_SECONDS if is_remote else MINIMUM_PAUSE_SECONDS

    def _add_unread_files(self, files: set[UnreadFile]) -> None:
        self._unread_files |= files
        if any(file.covers for file in files):
            self._barrier.request_check()

    def _has_new_texts(self) -> bool:
        """Another process can store the text of an excluded file before a check of this one finds that file."""
        return get_text_revision(self._arguments.directory) != self._corpus.text_revision

    def _withhold_files(self) -> bool:
        """Returns whether the unread files or the new texts have withheld a contract."""
        is_changed = False
        for _ in range(2):  # The texts that the first call stores are new too.
            if (files := self._unread_files.copy()) or self._has_new_texts():
                is_changed |= self._corpus.withhold_files(self._arguments.data, self._exclusions, files)
                if is_changed:
                    self._barrier.acquire()
                self._unread_files -= files
        return is_changed

    def _list_changed_files(self, paths: Collection[bytes] | None) -> list[int]:
        """Uses its own checker, because another thread may be using that of find_change."""
        with _open_checker(self._run_directory) as (thread, corpus):
            if paths is not None:
                return sorted(thread.call_function(lambda: corpus.check_files(paths)))
            return thread.call_function(lambda: sorted(set(corpus.iterate_file_checks()) - {0}))

    def _scan_again(self) -> None:
        self.close()
        self._barrier.begin_scan()
        returned_paths = set(map(os.fsencode, call_in_access_thread(lambda: list_present_paths(self._missing_paths))))
        paths = self._take_changed_paths(returned_paths)
        self._scan_files(paths)
        if self.record_scan(paths, returned_paths):
            raise ContractWithdrawnError
        self.end_scan()

    def _take_changed_paths(self, returned_paths: set[bytes]) -> set[bytes] | None:
        """Returns None if the scan must be complete. Adds the new patterns, and the paths that they cover."""
        if not self._sweeper or (findings := self._sweeper.take_findings()).needs_scan:
            return None
        changed_paths = findings.changed_paths | returned_paths
        if len(changed_paths) > MAXIMUM_CHANGED_COUNT or call_in_access_thread(self._is_reading_changed):
            return None
        if not (new_lines := self._list_new_lines()):
            return changed_paths
        if any(line.startswith(SKIP_PREFIX) or is_redaction_line(line) for line in new_lines):
            return None
        self.stop_sweeper()
        self._exclusions = self._exclusions + new_lines
        if (paths := self._corpus.record_new_patterns(self._arguments.data, self._exclusions)) is None:
            return None
        # A file that was deleted before the pattern was added is no longer covered.
        return paths | changed_paths | self._corpus.list_file_paths(self._list_changed_files(None))

    def _scan_files(self, paths: Collection[bytes] | None) -> None:
        if paths is None:
            self.stop_sweeper()
            # A deleted pattern applies until the next start, at which the agent detects a lost file.
            self._exclusions = self._exclusions + self._list_new_lines()
            self._redaction_revision = load_redactor(self._exclusions).revision
            self._unread_files.clear()
        self._corpus.scan_files(self._arguments.data, self._exclusions, self.file_keys, paths)
        report_scan(self._corpus, self._arguments.data, self._run_directory / PROBLEMS_FILE_NAME)

    def _report_missing_files(self, expected_paths: Collection[bytes]) -> None:
        """Appends to the report of the last scan, which names only the files that it has listed.

        That scan has looked for `expected_paths`. Any other missing file may have returned too late for it.
        """
        problems_path = self._run_directory / PROBLEMS_FILE_NAME
        if paths := list(self._corpus.iterate_missing_paths(self.used_file_keys)):
            with problems_path.open("a", encoding="utf-8") as file:
                file.writelines(f"{Problem(path, 'skipped', MISSING_FILE_DETAIL)}\n" for path in paths)
            message = "%d files are missing, such as %r (all are named in %s); they are read when they return"
            logger.warning(message, len(paths), storage.format_location(paths[0]), problems_path)
        # A file that exists although a scan has not listed it must not cause one scan after another.
        unlisted_paths = {
            path for path in self._missing_paths if os.fsencode(path) in expected_paths and storage.is_present(path)
        }
        # They add up over successive such scans, or two of them would alternate. Any other scan watches them again.
        self._unlisted_paths = self._unlisted_paths | unlisted_paths if unlisted_paths else set()
        self._missing_paths = sorted(set(self._corpus.iterate_missing_paths(self.file_keys)) - self._unlisted_paths)

    def _iterate_exclusion_checks(self, corpus: Corpus) -> Iterator[bool]:
        """Yields True if an exclusion covers a used file through a new link, and False at each other step."""
        if not self._exclusions:
            return
        selection = Selection(self._arguments.data, self._exclusions, self._arguments.directory, is_review=True)
        files = []
        for file in selection.iterate_unread_files(may_have_excluded_text):
            files += [file] if file else []
            yield False
        self._add_unread_files(new_files := self._unread_file_filter.select_files(files))
        yield has_link_to_used_file(corpus, new_files)

    def _iterate_file_checks(self, corpus: Corpus) -> Iterator[bool]:
        yield from map(bool, corpus.iterate_file_checks())
        yield bool(list_present_paths(self._missing_paths))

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
        with self._passage_log_mutex:  # The check that has taken a passage ends first.
            if sweeper := self._sweeper:
                return sweeper.find_change(self._passage_log) or self._is_selection_changed()
            self._passage_log.take_new_keys()
        storage.update_listings(list_roots(self._arguments.data))
        for is_changed in itertools.chain(self._iterate_exclusion_checks(corpus), self._iterate_file_checks(corpus)):
            if is_changed or self._stop_request.is_set():
                return is_changed
        return self._is_selection_changed()

    def _is_selection_changed(self) -> bool:
        return self._is_reading_changed() or bool(self._list_new_lines())

    def _is_reading_changed(self) -> bool:
        """Reports whether a link of --data has another target, or a list of --redact other terms."""
        if resolve_data_directories(self._arguments.data) != self._corpus.data_directories:
            return True
        return load_redactor(self._exclusions).revision != self._redaction_revision

    def _list_new_lines(self) -> list[str]:
        known_lines = set(self._exclusions)
        return [line for line in list_exclusions(self._arguments) if line not in known_lines]

    def _answer_request(self, is_requested: bool) -> bool:
        """Follows a check that has found no change. Returns whether the agent may take an update from its residual."""
        if self._stop_request.is_set():  # It may have ended the check.
            return False
        if any(file.covers for file in self._unread_files.copy()) or self._has_new_texts():
            self._barrier.request_check()
            return False
        if is_requested:
            self._barrier.confirm_check()
        return True

    def _record_duration(self, duration_seconds: float) -> None:
        if not self._sweeper:
            self._slow_check_count = self._slow_check_count + 1 if duration_seconds > MAXIMUM_CHECK_SECONDS else 0
            if self._slow_check_count >= SLOW_CHECK_COUNT:
                self._start_sweeper()

    def _wait_for_stop(self, timeout_seconds: float) -> bool:
        """Returns whether a stop is requested. An expired heartbeat ends the wait, because only a check restores it."""
        interval_count = math.ceil(timeout_seconds)
        for _ in range(interval_count):
            if self._stop_request.wait(timeout_seconds / interval_count) or not self._barrier.renew_heartbeat():
                break
        return self._stop_request.is_set()

    def _wait_for_change(self) -> None:
        with _create_temporary_barrier(self._run_directory) as barrier:
            try:
                with _open_checker(self._run_directory) as checker:
                    while True:
                        has_expired, lapse_count = not self._barrier.renew_heartbeat(), self._barrier.lapse_count
                        is_requested = self._barrier.is_check_requested()
                        is_changed, duration_seconds = self._run_check(checker, barrier, self._barrier.renew_heartbeat)
                        if is_changed:
                            break
                        self._barrier.renew_heartbeat()  # It counts a pause at the end of the check.
                        if has_expired and self._barrier.lapse_count == lapse_count:
                            self._barrier.write_heartbeat()
                        self._answer_request(is_requested)
                        self._record_duration(0 if checker[0].was_blocked else duration_seconds)
                        barrier.release()
                        if self._wait_for_stop(max(self._get_pause_seconds(), PAUSE_FACTOR * duration_seconds)):
                            return
            except Exception as error:  # The scan raises it again if it lasts.
                logger.warning("cannot check the contracts, so nothing is sent until the next scan: %s", error)
            self._barrier.begin_scan()
