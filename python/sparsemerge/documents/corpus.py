"""A bounded uniform sample of a member's contracts, in a SQLite file that is updated incrementally.

The sample holds the passages with the smallest digests. It therefore does not depend on the order of the files, and
neither memory nor the size of the sample grows with the number of contracts.
"""

import dataclasses
import hashlib
import itertools
import logging
import os
import sqlite3
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from pathlib import Path

from sparsemerge.documents.contracts import Contract, Problem, is_json_lines, list_files, read_file
from sparsemerge.errors import SparsemergeError
from sparsemerge.process_pool import create_process_pool
from sparsemerge.training.hardware import count_cores

logger = logging.getLogger(__name__)

FORMAT_VERSION = 1
PASSAGE_LENGTH = 4000
# About 1 GB of text, or 200 million tokens.
DEFAULT_PASSAGE_LIMIT = 250_000
HELD_OUT_PERIOD = 20
FILES_PER_TRANSACTION = 256
PROGRESS_INTERVAL_SECONDS = 10
LARGEST_KEY = 2**63 - 1

SCHEMA = f"""
PRAGMA foreign_keys = ON;
PRAGMA secure_delete = ON;
PRAGMA synchronous = NORMAL;
PRAGMA temp_store = MEMORY;
PRAGMA user_version = {FORMAT_VERSION};
CREATE TABLE IF NOT EXISTS files (
    id INTEGER PRIMARY KEY, path BLOB UNIQUE, signature TEXT, contract_count INTEGER, scan INTEGER);
CREATE TABLE IF NOT EXISTS problems (file INTEGER REFERENCES files ON DELETE CASCADE, kind TEXT, message TEXT);
CREATE TABLE IF NOT EXISTS passages (
    file INTEGER REFERENCES files ON DELETE CASCADE, key INTEGER, is_held_out INTEGER, text TEXT, UNIQUE (file, key));
CREATE INDEX IF NOT EXISTS problems_by_file ON problems (file);
CREATE INDEX IF NOT EXISTS passages_by_key ON passages (key, is_held_out);
"""


@dataclasses.dataclass(frozen=True)
class CorpusSummary:
    """The number of contracts that were read, and of problems by kind."""

    contract_count: int
    problem_counts: dict[str, int]


class Corpus:
    """The sample at `database_path`, which only its owner can read. One contract in HELD_OUT_PERIOD is held out."""

    def __init__(self, database_path: Path, passage_limit: int = DEFAULT_PASSAGE_LIMIT) -> None:
        database_path.touch(0o600)
        self._directory = database_path.parent.resolve()
        self._database = sqlite3.connect(database_path)
        self._passage_limit = passage_limit
        self._key_limit = LARGEST_KEY
        self._insertion_count = 0
        try:
            (format_version,) = self._database.execute("PRAGMA user_version").fetchone()
            if format_version not in (0, FORMAT_VERSION):
                raise sqlite3.DatabaseError(f"its format version is {format_version}, expected {FORMAT_VERSION}")
            self._database.executescript(SCHEMA)
        except sqlite3.DatabaseError as error:
            raise SparsemergeError(f"cannot open {database_path}: {error}; delete it to rebuild it") from error

    def close(self) -> None:
        """Closes the database."""
        self._database.close()

    def scan_files(self, root: Path) -> CorpusSummary:
        """Reads new and changed files, and forgets removed ones. An interrupted scan resumes."""
        (scan,) = self._database.execute("SELECT coalesce(max(scan), 0) + 1 FROM files").fetchone()
        files = (item for item in list_files(root.resolve()) if not self._is_own_file(item))
        file_count, progress_time = 0, time.monotonic()
        with create_process_pool(count_cores()) as executor:
            while items := list(itertools.islice(files, FILES_PER_TRANSACTION)):
                with self._database:
                    self._scan_batch(items, scan, executor)
                file_count += len(items)
                if time.monotonic() - progress_time > PROGRESS_INTERVAL_SECONDS:
                    progress_time = time.monotonic()
                    logger.info("reading contracts: %d files so far", file_count)
        with self._database:
            self._database.execute("DELETE FROM files WHERE scan != ?", [scan])
            self._evict_passages()
        (contract_count,) = self._database.execute("SELECT total(contract_count) FROM files").fetchone()
        problem_counts = dict(self._database.execute("SELECT kind, count(*) FROM problems GROUP BY kind"))
        return CorpusSummary(int(contract_count), problem_counts)

    def list_problems(self) -> Iterator[str]:
        """Yields one message per problem of the last scan."""
        return (message for (message,) in self._database.execute("SELECT message FROM problems"))

    def list_passages(self, is_held_out: bool) -> list[int]:
        """Returns keys in ascending order. A passage that occurs in any held-out contract is never for training."""
        query = "SELECT key FROM passages GROUP BY key HAVING max(is_held_out) = ? ORDER BY key"
        return [key for (key,) in self._database.execute(query, [is_held_out])]

    def get_passage(self, key: int) -> str:
        """Returns the text of a passage."""
        return self._database.execute("SELECT text FROM passages WHERE key = ?", [key]).fetchone()[0]

    def _is_own_file(self, item: Path | Problem) -> bool:
        return isinstance(item, Path) and item.is_relative_to(self._directory)

    def _scan_batch(self, items: list[Path | Problem], scan: int, executor: ProcessPoolExecutor) -> None:
        documents = {}
        for item in items:
            if isinstance(item, Problem):
                self._add_file(Path(item.location), "", scan, [item])
                continue
            signature = _get_signature(item)
            # A file that could not be read is tried again, because the cause may have been temporary.
            query = """UPDATE files SET scan = ? WHERE path = ? AND signature = ?
                AND NOT EXISTS (SELECT 1 FROM problems WHERE file = files.id AND kind = 'unreadable')"""
            if self._database.execute(query, [scan, os.fsencode(item), signature]).rowcount:
                continue
            if is_json_lines(item):
                self._add_file(item, signature, scan, read_file(item))
            else:
                documents[item] = signature
        try:
            for path, results in zip(documents, executor.map(_read_document, documents), strict=True):
                self._add_file(path, documents[path], scan, results)
        except BrokenProcessPool as error:
            paths = list(documents)
            raise SparsemergeError(
                f"a parser crashed or ran out of memory on a file between {paths[0]} and {paths[-1]}; "
                "move damaged or very large files out of the data directory"
            ) from error

    def _add_file(self, path: Path, signature: str, scan: int, results: Iterable[Contract | Problem]) -> None:
        self._database.execute("DELETE FROM files WHERE path = ?", [os.fsencode(path)])
        query = "INSERT INTO files VALUES (NULL, ?, ?, 0, ?)"
        file_id = self._database.execute(query, [os.fsencode(path), signature, scan]).lastrowid
        contract_count = 0
        for result in results:
            if isinstance(result, Problem):
                self._database.execute("INSERT INTO problems VALUES (?, ?, ?)", [file_id, result.kind, str(result)])
                continue
            contract_count += 1
            is_held_out = _compute_key(result.text) % HELD_OUT_PERIOD == 0
            for start in range(0, len(result.text), PASSAGE_LENGTH):
                text = result.text[start : start + PASSAGE_LENGTH]
                if (key := _compute_key(text)) < self._key_limit:
                    query = "INSERT OR IGNORE INTO passages VALUES (?, ?, ?, ?)"
                    self._insertion_count += self._database.execute(query, [file_id, key, is_held_out, text]).rowcount
            if self._insertion_count > self._passage_limit // 10:
                self._evict_passages()
        self._database.execute("UPDATE files SET contract_count = ? WHERE id = ?", [contract_count, file_id])

    def _evict_passages(self) -> None:
        self._insertion_count = 0
        query = "SELECT key FROM passages ORDER BY key LIMIT 1 OFFSET ?"
        if row := self._database.execute(query, [self._passage_limit]).fetchone():
            (self._key_limit,) = row
            self._database.execute("DELETE FROM passages WHERE key >= ?", row)


def _read_document(path: Path) -> list[Contract | Problem]:
    return list(read_file(path))


def _get_signature(path: Path) -> str:
    try:
        status = path.stat()
    except OSError:
        return ""  # read_file reports the cause.
    return f"{status.st_size} {status.st_mtime_ns} {status.st_ctime_ns}"


def _compute_key(text: str) -> int:
    return int.from_bytes(hashlib.sha256(text.encode()).digest()[:8]) >> 1
