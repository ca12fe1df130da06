"""Compares a corpus with the files, in steps whose duration does not depend on the size of the collection."""

import contextlib
import dataclasses
import os
import time
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from sparsemerge.documents import quarantine, storage
from sparsemerge.documents.access_thread import map_accesses, record_access
from sparsemerge.documents.corpus import Corpus
from sparsemerge.documents.directory_changes import DirectoryChecker
from sparsemerge.documents.exclusion_store import EXCLUSIONS_FILE_NAME
from sparsemerge.documents.listing import Roots, create_path_filter, list_roots
from sparsemerge.documents.selection import Selection, UnreadFile, may_have_excluded_text
from sparsemerge.documents.signatures import get_signature

STEP_SECONDS = 0.5
# A check of the recently read passages continues with older ones for this long.
RECENT_CHECK_SECONDS, PASSAGES_PER_BATCH = 0.1, 500
# The text of a passage with more copies stays in the corpus if these do.
MAXIMUM_COPY_COUNT = 16
# A file whose reading for excluded text has failed is reported again after this time, which then doubles.
RETRY_INTERVAL_SECONDS = 60


@dataclasses.dataclass
class Findings:
    """The result of a step.

    Attributes:
        changed_paths: The files of the corpus to read again.
        needs_scan: Whether an exclusion covers a used file through a new link.
        is_complete: Whether the step has ended a pass over the collection.
    """

    changed_paths: set[bytes] = dataclasses.field(default_factory=set)
    unread_files: set[UnreadFile] = dataclasses.field(default_factory=set)
    needs_scan: bool = False
    is_complete: bool = False


class UnreadFileFilter:
    """Passes each version of a file once, and again at growing intervals."""

    def __init__(self) -> None:
        self._retries = dict[UnreadFile, tuple[float, float]]()  # The time of the next report, and the interval.

    def select_files(self, files: Iterable[UnreadFile | None]) -> set[UnreadFile]:
        """Omits each None of Selection.iterate_unread_files."""
        selected_files, now = set[UnreadFile](), time.monotonic()
        for file in filter(None, files):
            due_time, interval_seconds = self._retries.get(file, (now, RETRY_INTERVAL_SECONDS))
            if due_time <= now:
                self._retries[file] = now + interval_seconds, 2 * interval_seconds
                selected_files.add(file)
        return selected_files


def has_link_to_used_file(corpus: Corpus, files: Iterable[UnreadFile]) -> bool:
    """Reports whether one of the covered `files` is a link to a file with contracts."""

    def get_inode(path: bytes) -> tuple[int, int] | None:
        record_access(os.fsdecode(path))
        with contextlib.suppress(OSError):
            status = os.stat(path)  # noqa: PTH116
            return status.st_dev, status.st_ino
        return None

    inodes = set(map_accesses(get_inode, [bytes(file.path) for file in files if file.is_linked and file.covers]))
    inodes.discard(None)
    return bool(inodes) and not inodes.isdisjoint(map_accesses(get_inode, corpus.list_used_paths()))


class ChangeFinder:
    """Reads the corpus at `database_path`, which was scanned with the `lines` of exclusions.txt, and writes nothing."""

    def __init__(self, database_path: Path, roots: Roots, lines: Sequence[str]) -> None:
        self._corpus, self._roots, self._lines = Corpus(database_path), list_roots(roots), lines
        self._corpus.execute(f"PRAGMA busy_timeout = {2**31 - 1}")  # The trainer may be updating it.
        self._approvals_signature, self._row_id = "", 0
        self._unread_file_filter = UnreadFileFilter()
        self._directory_checker: DirectoryChecker | None = None
        self._exclusion_steps = self._iterate_exclusion_steps()

    def check_passages(self, required_keys: Sequence[int], optional_keys: Sequence[int]) -> Findings:
        """Checks the approvals, the files of `required_keys` and, for a limited time, those of `optional_keys`."""
        file_ids = set[int]()
        names = quarantine.FILE_NAME, EXCLUSIONS_FILE_NAME  # The latter has the revocations.
        signature = " ".join(get_signature(bytes(self._corpus.directory / name)) for name in names)
        if signature != self._approvals_signature and not (file_ids := set(self._corpus.iterate_revoked_files())):
            self._approvals_signature = signature
        file_ids.update(self._check_passages(required_keys))
        end_time = time.monotonic() + RECENT_CHECK_SECONDS
        for start in range(0, len(optional_keys), PASSAGES_PER_BATCH):
            if time.monotonic() < end_time:
                file_ids.update(self._check_passages(optional_keys[start : start + PASSAGES_PER_BATCH]))
        return Findings(self._corpus.list_file_paths(file_ids))

    def sweep_passages(self, keys: Sequence[int]) -> Findings:
        """Makes a whole pass over the files of `keys`."""
        return Findings(self._corpus.list_file_paths(self._check_passages(keys)), is_complete=True)

    def sweep_directories(self) -> Findings:
        """Makes a whole pass over the largest directories."""
        self._directory_checker = self._directory_checker or DirectoryChecker(self._corpus)
        return Findings(self._corpus.list_file_paths(self._directory_checker.list_changed_files()), is_complete=True)

    def sweep_files(self, missing_paths: Sequence[str]) -> Findings:
        """Continues a pass over the used files, which ends with those of `missing_paths` that have returned."""
        if not self._row_id:
            storage.update_listings(self._roots)
        findings, end_time = Findings(), time.monotonic() + STEP_SECONDS
        while not (findings.is_complete or findings.changed_paths) and time.monotonic() < end_time:
            self._row_id, file_ids = self._corpus.check_next_files(self._row_id)
            findings = Findings(self._corpus.list_file_paths(file_ids), is_complete=not self._row_id)
        if findings.is_complete:
            findings.changed_paths.update(map(os.fsencode, list_present_paths(missing_paths)))
        return findings

    def sweep_exclusions(self) -> Findings:
        """Continues a pass over the files that may have excluded text."""
        return next(self._exclusion_steps)

    def _check_passages(self, keys: Sequence[int]) -> set[int]:
        query = f"""SELECT file, path, signature FROM samples CROSS JOIN copies USING (contract)
            CROSS JOIN dependencies USING (file)
            WHERE objective IN ('text', 'completion', 'chat') AND key = ? LIMIT {MAXIMUM_COPY_COUNT}"""
        rows = list({row for key in keys for row in self._corpus.execute(query, [key]).fetchall()})
        storage.update_objects([os.fsdecode(path) for _, path, _ in rows])
        return self._corpus.check_dependencies(rows)

    def _iterate_exclusion_steps(self) -> Iterator[Findings]:
        """Spends up to half of the time on the directories that are known to be covered, where most changes are."""
        covered_paths = set[Path]()
        while True:
            storage.update_listings(self._roots)
            selection = Selection(self._roots, self._lines, self._corpus.directory, is_review=True)
            files, end_time = list[UnreadFile | None](), time.monotonic() + STEP_SECONDS
            for file in selection.iterate_unread_files(may_have_excluded_text):
                files += [file] if file else []
                if (start_time := time.monotonic()) < end_time:
                    continue
                covered_paths |= selection.covered_directories
                files += selection.iterate_unread_files(create_path_filter(covered_paths, includes_covered=True))
                duration_seconds = time.monotonic() - start_time
                yield self._create_findings(files, is_complete=False)
                files.clear()
                end_time = time.monotonic() + max(STEP_SECONDS, duration_seconds)
            covered_paths = set(selection.covered_directories)
            yield self._create_findings(files, is_complete=True)

    def _create_findings(self, files: Iterable[UnreadFile | None], is_complete: bool) -> Findings:
        new_files = self._unread_file_filter.select_files(files)
        return Findings(set(), new_files, has_link_to_used_file(self._corpus, new_files), is_complete)


def list_present_paths(paths: Sequence[str]) -> list[str]:
    """Returns those of `paths` that exist."""

    def is_present(path: str) -> bool:
        record_access(path)
        return storage.is_present(path)

    return [path for path, flag in zip(paths, map_accesses(is_present, paths), strict=True) if flag]
