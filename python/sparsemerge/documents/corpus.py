"""All passages of a member's contracts, in a SQLite file that is updated incrementally."""

import contextlib
import dataclasses
import functools
import itertools
import operator
import os
import sqlite3
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from pathlib import Path

import numpy
from numpy.typing import NDArray

from sparsemerge.documents import corpus_units, storage
from sparsemerge.documents.access_thread import call_in_access_thread
from sparsemerge.documents.corpus_database import CorpusDatabase
from sparsemerge.documents.corpus_scan import CorpusScan
from sparsemerge.documents.evaluation_set import HELD_OUT_PERIOD
from sparsemerge.documents.exclusion_store import get_text_revision
from sparsemerge.documents.fingerprints import compute_key, compute_key_digest, load_key
from sparsemerge.documents.listing import Roots, list_roots, resolve_data_directories
from sparsemerge.documents.other_runs import list_other_roots, select_present_roots
from sparsemerge.documents.quarantine import load_approved_keys
from sparsemerge.documents.readings import READER_VERSION
from sparsemerge.documents.selection import Selection, UnreadFile
from sparsemerge.documents.signatures import list_signatures
from sparsemerge.errors import SparsemergeError
from sparsemerge.run_directory import find_member_directory

FILE_CHECKS_PER_QUERY = 4000
# A scan of more objects of S3 than this lists the roots instead of sending one request for each object.
MAXIMUM_OBJECT_REQUEST_COUNT = 1000
# Private training ignores `is_held_out`. This selects the passages that it reads in neither a contract nor its drafts.
# With `are_distinct`, it reads a near-duplicate by its own `group_key`, whatever its `unit`.
PRIVATE_HELD_OUT_CONDITION = f"""group_key % {HELD_OUT_PERIOD} = 0 AND NOT EXISTS (
    SELECT 1 FROM samples AS copy CROSS JOIN contracts AS owner ON owner.id = copy.contract
    WHERE copy.objective = samples.objective AND copy.key = samples.key
        AND (owner.unit % {HELD_OUT_PERIOD} OR owner.group_key % {HELD_OUT_PERIOD}))"""

FileKeys = NDArray[numpy.int64]  # Sorted.


@dataclasses.dataclass(frozen=True)
class CorpusSummary:
    """The numbers of contracts that were read, of problems by kind, and of contracts that repeat another one."""

    contract_count: int
    problem_counts: dict[str, int]
    duplicate_count: int = 0
    near_duplicate_count: int = 0


class Corpus(CorpusDatabase):
    """The passages at `database_path`, which only its owner can read. `directory` is the member's."""

    list_privacy_units = corpus_units.list_privacy_units

    def __init__(self, database_path: Path) -> None:
        self.directory = find_member_directory(database_path.parent)
        self.data_directories: list[str] = []  # The real paths of the last scan's roots.
        self.text_revision: tuple[int, ...] = ()  # The result of get_text_revision before the last update.
        self._root_revisions = dict[str, str]()  # Of the other runs' roots that this instance has read, by setting.
        with self._translate_errors():
            super().__init__(database_path)

    def scan_files(
        self,
        roots: Roots,
        lines: Sequence[str] = (),
        file_keys: FileKeys | None = None,
        paths: Collection[bytes] | None = None,
    ) -> CorpusSummary:
        """Reads new and changed files, and forgets removed ones and all that the `lines` of exclusions.txt exclude.

        With `file_keys`, a result of list_file_keys, all other files are reported instead of read.
        With `paths`, it follows a scan with the same other arguments, and accesses only those files.
        """
        if paths is not None and self.get_setting("key") != compute_key_digest(load_key(self.directory, False)):
            paths = None  # With a new key, all fingerprints are computed again.
        if paths is None:
            storage.update_listings(list_roots(roots))
            self.data_directories = call_in_access_thread(lambda: resolve_data_directories(roots))
        elif sum(map(storage.is_remote, paths)) > MAXIMUM_OBJECT_REQUEST_COUNT:
            storage.update_listings(list_roots(roots))
        else:
            call_in_access_thread(lambda: storage.update_objects(list(map(os.fsdecode, paths))))
        self.text_revision = get_text_revision(self.directory)
        if paths is None:
            selection = self._record_patterns(roots, lines, Selection.record_covered_files)
        else:
            (selection := Selection(roots, lines, self.directory, paths=paths)).record_covered_files()
        with self._translate_errors():
            CorpusScan(self, selection).read_files(lambda path: file_keys is None or self._has_file(file_keys, path))
        return self.compute_summary()

    def record_new_patterns(self, roots: Roots, lines: Sequence[str]) -> set[bytes] | None:
        """Follows scan_files without some patterns of --exclude in `lines`, and stores what those cover.

        Returns the `paths` with which scan_files applies them, or None if a link needs a complete scan.
        """
        storage.update_listings(list_roots(roots))
        selection = self._record_patterns(roots, lines, Selection.record_new_patterns)
        if selection.has_covered_links:
            return None
        directories = set(map(bytes, selection.covered_directories))
        files = itertools.filterfalse(self._is_excluded_file, map(bytes, selection.covered_files))
        paths = directories.union(files, map(bytes, selection.incomplete_files))
        return paths.union(*map(self.list_paths_below, directories))

    def _record_patterns(self, roots: Roots, lines: Sequence[str], record: Callable[[Selection], None]) -> Selection:
        """Calls `record`. Raises SparsemergeError if a pattern matches in the data of none of the member's runs.

        For each new pattern, it also reads the excluded files of the other runs, whose trainers may be slow or stopped.
        The first call of each instance repeats that for the runs that had any.
        """

        def compute_revision(other_roots: list[Path]) -> str:
            generations = sorted(exclusion.generation for exclusion in selection.exclusions)
            return str(compute_key(ascii((READER_VERSION, generations, other_roots)), "roots"))

        selection, read_roots = Selection(roots, lines, self.directory), dict[str, list[Path]]()  # By setting.
        covered_names = set[str]()
        for path, items in list_other_roots(self.path.parent, roots).items() if selection.exclusions else ():
            name = f"roots of {path.relative_to(self.directory)}"
            revision = self._root_revisions.get(name) or self.get_setting(name)
            if revision == compute_revision(items):  # Their mount may hang.
                continue
            if revision == compute_revision(select_present_roots(path, items, lists_objects=False)):
                continue
            read_roots[name] = select_present_roots(path, items, lists_objects=True)
            try:
                if read_roots[name]:
                    (other := Selection(read_roots[name], lines, self.directory)).record_new_patterns()
                    covered_names.update([name] if other.covered_directories or other.covered_files else [])
            except SparsemergeError as error:
                raise SparsemergeError(
                    f"{error}. That is another run's data; if it has ended, delete {path}"
                ) from error
        storage.retain_listings(list_roots(roots))
        record(selection := Selection(roots, lines, self.directory) if read_roots else selection)
        selection.check_patterns()
        with self._translate_errors(), self:
            for name, items in read_roots.items():
                self._root_revisions[name] = revision = compute_revision(items)
                self.replace_setting(name, "" if name in covered_names else revision)
        return selection

    def update_units(self) -> None:
        """Groups the drafts, which a scan with `paths` omits. Precedes a query with `is_private`."""
        with self._translate_errors(), self:
            corpus_units.assign_units(self)

    def _is_excluded_file(self, path: bytes) -> bool:
        """Reports whether the last scan has recorded `path` as excluded, without a signature and without contracts."""
        query = """SELECT count(*) FROM files CROSS JOIN problems ON file = id
            WHERE path = ? AND signature IS NULL AND contract_count = 0 AND kind = 'excluded'"""
        return bool(self.query_number(query, path))

    def list_paths_below(self, directory: bytes) -> list[bytes]:
        """Returns those of the files and problems of the last scan."""
        query = "SELECT path FROM files WHERE path > ? AND path < ?"
        return [path for (path,) in self.execute(query, get_path_range(directory))]

    def withhold_files(self, roots: Roots, lines: Sequence[str], files: Collection[UnreadFile]) -> bool:
        """Follows scan_files. Removes what overlaps `files` or any stored text, and returns whether there is any."""
        text_revision = get_text_revision(self.directory)
        call_in_access_thread(lambda: storage.update_objects([str(file.path) for file in files]))
        (selection := Selection(roots, lines, self.directory)).record_covered_files(files)
        with self._translate_errors():
            is_changed = CorpusScan(self, selection).withhold_texts()
        self.text_revision = text_revision
        return is_changed

    def drop_files(self, roots: Roots, lines: Sequence[str], file_ids: Iterable[int]) -> FileKeys:
        """Reports the files, which have changed since the last scan, as skipped. Returns their keys."""
        file_keys = self.list_file_keys()
        with self._translate_errors():
            CorpusScan(self, Selection(roots, lines, self.directory, paths=())).drop_files(file_ids)
        return numpy.setdiff1d(file_keys, self.list_file_keys())

    def list_file_keys(self) -> FileKeys:
        """Identifies the files with contracts by their paths below the root, which can be a link that changes."""
        return numpy.sort(numpy.fromiter(map(self._compute_file_key, self.list_used_paths()), numpy.int64))

    def list_used_paths(self) -> list[bytes]:
        """Returns the paths of the files with contracts."""
        return [path for (path,) in self.execute("SELECT path FROM files WHERE contract_count")]

    def compute_summary(self) -> CorpusSummary:
        """Counts the contracts and problems of the last scan."""
        contract_count = self.query_number("SELECT sum(contract_count) FROM files")
        return CorpusSummary(
            contract_count,
            dict(self.execute("SELECT kind, count(*) FROM problems GROUP BY kind")),
            contract_count - self.query_number("SELECT count(*) FROM contracts"),
            self.query_number("SELECT count(*) FROM contracts WHERE unit != group_key"),
        )

    def iterate_file_checks(self) -> Iterator[int]:
        """Yields the id of each file whose contracts depend on a changed approval or file, and 0 for other batches."""
        yield from self.iterate_revoked_files()
        row_id, file_ids = self.check_next_files(0)
        while row_id:
            yield from file_ids or [0]
            row_id, file_ids = self.check_next_files(row_id)

    def iterate_revoked_files(self) -> Iterator[int]:
        """Yields the id of each file whose contracts have lost an approval."""
        query = "SELECT id, key FROM approvals CROSS JOIN files ON id = file WHERE is_given AND contract_count"
        if rows := self.execute(query).fetchall():
            approved_keys = load_approved_keys(self.directory)
            yield from (file_id for file_id, key in rows if key not in approved_keys)

    def check_next_files(self, row_id: int) -> tuple[int, set[int]]:
        """Checks a batch of `dependencies` after `row_id`. Returns its last row, or 0, and the changed files."""
        query = "SELECT rowid, file, path, signature FROM dependencies WHERE rowid > ? ORDER BY rowid LIMIT ?"
        rows = self.execute(query, [row_id, FILE_CHECKS_PER_QUERY]).fetchall()
        return rows[-1][0] if rows else 0, self.check_dependencies([row[1:] for row in rows])

    def check_files(self, paths: Iterable[bytes]) -> set[int]:
        """Returns the ids of the files with `paths` whose contracts depend on a changed file."""
        query = """SELECT file, dependencies.path, dependencies.signature
            FROM files CROSS JOIN dependencies ON file = id WHERE files.path = ?"""
        rows = [row for path in paths for row in self.execute(query, [path]).fetchall()]
        storage.update_objects([os.fsdecode(path) for _, path, _ in rows])
        return self.check_dependencies(rows)

    @staticmethod
    def check_dependencies(rows: Sequence[tuple[int, bytes, str]]) -> set[int]:
        """Takes the file, the path and the signature of rows of `dependencies`. Returns the files with a change."""
        signatures = list_signatures([path for _, path, _ in rows])
        return {row[0] for row, signature in zip(rows, signatures, strict=True) if row[2] != signature}

    def list_file_paths(self, file_ids: Iterable[int]) -> set[bytes]:
        """Omits the files that are no longer in the corpus."""
        query = "SELECT path FROM files WHERE id = ?"
        return {path for file_id in file_ids for (path,) in self.execute(query, [file_id]).fetchall()}

    def iterate_missing_paths(self, file_keys: FileKeys) -> Iterator[str]:
        """Yields the files among `file_keys` that the last scan has not listed, unless it omitted a parent."""
        query = (
            "SELECT count(*) FROM files JOIN problems ON file = id WHERE path = ? AND kind IN ('excluded', 'skipped')"
        )

        @functools.lru_cache
        def is_excluded(path: bytes) -> bool:
            return bool(path) and (bool(self.query_number(query, path)) or is_excluded(path.rpartition(b"/")[0]))

        rows = self.execute("SELECT path FROM absent_files WHERE path NOT IN (SELECT path FROM files)")
        for (path,) in rows:
            if self._has_file(file_keys, path) and not is_excluded(path):
                yield os.fsdecode(path)

    def list_problems(self) -> Iterator[str]:
        """Yields one message per problem of the last scan."""
        return (message for (message,) in self.execute("SELECT message FROM problems"))

    def count_contracts(self, objective: str = "text") -> int:
        """Returns the number of distinct contracts that were read."""
        return self.query_number("SELECT count(*) FROM contracts WHERE objective = ?", objective)

    def count_dropped_passages(self) -> int:
        """Returns the number of passages that are not trained on because they overlap the evaluation set."""
        return self.query_number(
            "SELECT count(DISTINCT key) FROM dropped_passages CROSS JOIN samples USING (objective, key)"
        )

    def list_digests(self) -> NDArray[numpy.int64]:
        """Returns the digest of each distinct contract that was read."""
        query = "SELECT digest, coalesce(field_digest, 0) FROM contracts LEFT JOIN chat_sources ON contract = id"
        return numpy.fromiter(itertools.starmap(operator.xor, self.execute(query)), numpy.int64)

    def list_passages(
        self, is_held_out: bool, objective: str = "text", after: int = -1, limit: int = -1, is_private: bool = False
    ) -> list[int]:
        """Returns the first `limit` keys above `after`, of the evaluation set or of all that does not overlap it.

        With `is_private`, it omits those that private training can read.
        """
        condition = PRIVATE_HELD_OUT_CONDITION if is_private else "TRUE"
        if is_held_out:  # In the order of the keys, the search for these few passages would visit all others.
            query = f"""SELECT DISTINCT key FROM contracts NOT INDEXED CROSS JOIN samples ON contract = id
                WHERE is_held_out > 0 AND +samples.objective = ?1 AND +key > ?2 AND {condition} ORDER BY key LIMIT ?3"""
        else:
            query = f"""SELECT key FROM samples CROSS JOIN contracts ON id = contract
                WHERE samples.objective = ?1 AND key > ?2 AND {condition}
                    AND NOT EXISTS (SELECT 1 FROM dropped_passages WHERE objective = ?1 AND key = samples.key)
                GROUP BY key HAVING max(is_held_out) <= 0 ORDER BY key LIMIT ?3"""
        return [key for (key,) in self.execute(query, [objective, after, limit])]

    def list_all_passages(self, objective: str, limit: int) -> list[int]:
        """Returns the first `limit` keys, whatever their side."""
        query = "SELECT DISTINCT key FROM samples WHERE objective = ? ORDER BY key LIMIT ?"
        return [key for (key,) in self.execute(query, [objective, limit])]

    def list_held_out_units(self, objective: str, passage_limit: int, is_private: bool = False) -> list[list[int]]:
        """Returns the keys of each held-out unit's passages, up to a total of `passage_limit`.

        With `is_private`, it omits those that private training can read.
        """
        condition = PRIVATE_HELD_OUT_CONDITION if is_private else "TRUE"
        query = f"""SELECT unit, key FROM contracts CROSS JOIN samples ON contract = id
            WHERE is_held_out > 0 AND {condition} AND contracts.objective = ? ORDER BY unit, key LIMIT ?"""
        rows = self.execute(query, [objective, passage_limit])
        return [sorted({key for _, key in group}) for _, group in itertools.groupby(rows, lambda row: row[0])]

    @contextlib.contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except sqlite3.OperationalError as error:
            message = f"cannot update the corpus in {self.directory}, which needs 1.4 times the size of the text"
            raise SparsemergeError(f"{message}: {error}") from error
        except sqlite3.DatabaseError as error:
            raise SparsemergeError(f"cannot read {self.path}: {error}; delete it to rebuild it") from error

    def _compute_file_key(self, path: bytes) -> int:
        for index, directory in enumerate(self.data_directories):
            if path.startswith(prefix := os.fsencode(directory.rstrip("/") + "/")):
                return compute_key(ascii((index, path.removeprefix(prefix))), "path")
        return compute_key(ascii(path), "path")

    def _has_file(self, file_keys: FileKeys, path: bytes) -> bool:
        key = self._compute_file_key(path)
        return bool(file_keys.searchsorted(key, "right") > file_keys.searchsorted(key))


def get_path_range(directory: bytes) -> tuple[bytes, bytes]:
    """Returns the bounds between which the paths below `directory` sort. The character 0 follows the slash."""
    return directory.rstrip(b"/") + b"/", directory.rstrip(b"/") + b"0"
