"""A bounded uniform sample of a member's contracts, in a SQLite file that is updated incrementally.

The sample holds the passages whose digests are below a limit that depends only on the total number of passages. It is
therefore a function of the current files, whatever their order and whatever earlier scans read.
"""

import collections
import dataclasses
import hashlib
import itertools
import logging
import math
import os
import sqlite3
import time
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

import numpy

from sparsemerge.documents.contracts import Contract, decode_record
from sparsemerge.documents.extraction import Problem
from sparsemerge.documents.parallel_reading import list_files_with_progress, read_files
from sparsemerge.documents.similarity import compute_sketch, group_sketches
from sparsemerge.errors import SparsemergeError

logger = logging.getLogger(__name__)

# Increase it also when a reader's output changes: a corpus of an earlier version is rebuilt from the files.
FORMAT_VERSION = 4
PASSAGE_LENGTH = 4000
# About 1 GB of text, or 200 million tokens.
DEFAULT_PASSAGE_LIMIT = 250_000
# The key limit changes in steps, so that one contract rarely affects the sample of the others, and a removal rarely
# requires reading files again.
LIMIT_STEPS_PER_HALVING = 4
HELD_OUT_PERIOD = 20
# A larger group is a standard form, which can be most of a member's data.
MAXIMUM_HELD_OUT_GROUP_SIZE = 50
COMMIT_INTERVAL_SECONDS = 5
LARGEST_KEY = 2**63 - 1

# A row of `contracts` is one distinct text, and `copies` lists the files that hold it. `omitted_key` is the smallest
# key of its passages that are not in `samples`. `unit` is the smallest digest among its near-duplicates.
SCHEMA = f"""
BEGIN;
CREATE TABLE files (id INTEGER PRIMARY KEY, path BLOB UNIQUE, signature TEXT, contract_count INTEGER, scan INTEGER);
CREATE TABLE problems (file INTEGER REFERENCES files ON DELETE CASCADE, kind TEXT, message TEXT);
CREATE TABLE contracts (
    id INTEGER PRIMARY KEY, digest INTEGER UNIQUE, objective TEXT, passage_count INTEGER, omitted_key INTEGER);
CREATE TABLE copies (
    file INTEGER REFERENCES files ON DELETE CASCADE, contract INTEGER, PRIMARY KEY (file, contract)) WITHOUT ROWID;
CREATE TABLE sketches (
    contract INTEGER PRIMARY KEY REFERENCES contracts ON DELETE CASCADE, sketch BLOB, group_key INTEGER);
CREATE TABLE units (
    contract INTEGER PRIMARY KEY REFERENCES contracts ON DELETE CASCADE, unit INTEGER, is_held_out INTEGER);
CREATE TABLE samples (
    contract INTEGER REFERENCES contracts ON DELETE CASCADE, key INTEGER, text TEXT, UNIQUE (contract, key));
CREATE INDEX problems_by_file ON problems (file);
CREATE INDEX samples_by_key ON samples (key, contract);
CREATE VIEW passages AS SELECT samples.rowid AS rowid, file, key, text FROM copies JOIN samples USING (contract);
PRAGMA user_version = {FORMAT_VERSION};
COMMIT;
"""
CONNECTION_SETTINGS = """
PRAGMA foreign_keys = ON; PRAGMA secure_delete = ON; PRAGMA synchronous = NORMAL; PRAGMA temp_store = MEMORY;
PRAGMA cache_size = -65536;
"""


@dataclasses.dataclass(frozen=True)
class CorpusSummary:
    """The numbers of contracts that were read, of problems by kind, and of contracts that repeat another one."""

    contract_count: int
    problem_counts: dict[str, int]
    duplicate_count: int = 0
    near_duplicate_count: int = 0


@dataclasses.dataclass(frozen=True)
class _IndexedContract:
    contract: Contract
    digest: int
    passages: dict[int, str]


class Corpus:
    """The sample at `database_path`, which only its owner can read. One contract in HELD_OUT_PERIOD is held out.

    `passage_limit` bounds the expected number of passages.
    """

    def __init__(self, database_path: Path, passage_limit: int = DEFAULT_PASSAGE_LIMIT) -> None:
        self._directory = database_path.parent
        self._passage_limit = passage_limit
        self._passage_count = 0
        self._key_limit = LARGEST_KEY
        try:
            self._database = _open_database(database_path)
        except sqlite3.DatabaseError as error:
            raise SparsemergeError(f"cannot open {database_path}: {error}; delete it to rebuild it") from error

    def close(self) -> None:
        """Closes the database."""
        self._database.close()

    def scan_files(self, root: Path, exclusions: Sequence[str] = ()) -> CorpusSummary:
        """Reads new and changed files, and forgets removed and excluded ones. An interrupted scan resumes."""
        scan = self._query_number("SELECT max(scan) FROM files") + 1
        with self._database:
            self._remove_unreferenced_contracts()
            items = list_files_with_progress(root.resolve(), exclusions, self._directory)
            self._add_files((item for item in items if not self._keep_unchanged_file(item, scan)), scan)
            self._database.execute("DELETE FROM files WHERE scan != ?", [scan])
            self._remove_unreferenced_contracts()
            # Removals can raise the key limit above passages that an earlier limit omitted.
            query = """SELECT path FROM files WHERE id IN (SELECT min(file) FROM copies
                JOIN contracts ON contracts.id = contract WHERE omitted_key < ? GROUP BY contract)"""
            if rows := self._database.execute(query, [self._key_limit]).fetchall():
                logger.info("reading %d files again to keep the sample uniform", len(rows))
                self._add_files((Path(os.fsdecode(path)) for (path,) in rows), scan)
                self._remove_unreferenced_contracts()
            self._assign_units()
        contract_count = self._query_number("SELECT sum(contract_count) FROM files")
        return CorpusSummary(
            contract_count,
            dict(self._database.execute("SELECT kind, count(*) FROM problems GROUP BY kind")),
            contract_count - self._query_number("SELECT count(*) FROM contracts"),
            self._query_number("SELECT count(*) - count(DISTINCT unit) FROM units"),
        )

    def list_problems(self) -> Iterator[str]:
        """Yields one message per problem of the last scan."""
        return (message for (message,) in self._database.execute("SELECT message FROM problems"))

    def count_contracts(self, objective: str = "text") -> int:
        """Returns the number of distinct contracts that were read, whether or not they are in the sample."""
        return self._query_number("SELECT count(*) FROM contracts WHERE objective = ?", objective)

    def count_passages(self) -> dict[str, int]:
        """Returns the number of passages of each objective that has any."""
        query = "SELECT objective, count(DISTINCT key) FROM samples JOIN contracts ON id = contract GROUP BY objective"
        return dict(self._database.execute(query))

    def list_passages(self, is_held_out: bool, objective: str = "text") -> list[int]:
        """Returns keys in ascending order. A passage that occurs in any held-out contract is never for training.

        Nothing is held out if that would leave nothing to train on.
        """
        held_out, training = (set(itertools.chain(*self.list_contracts(flag, objective))) for flag in (True, False))
        if not (training := training - held_out):
            held_out, training = training, held_out
        return sorted(held_out if is_held_out else training)

    def list_contracts(self, is_held_out: bool, objective: str = "text") -> list[list[int]]:
        """Returns the keys of each contract's passages. A contract and its near-duplicates are one entry."""
        query = """SELECT DISTINCT unit, key FROM units JOIN contracts ON id = units.contract
            JOIN samples ON samples.contract = id WHERE is_held_out = ? AND objective = ? ORDER BY unit, key"""
        rows = self._database.execute(query, [is_held_out, objective])
        return [[key for _, key in group] for _, group in itertools.groupby(rows, lambda row: row[0])]

    def get_record(self, key: int) -> dict[str, Any]:
        """Returns a passage as {"text"}, or a whole record as {"prompt", "completion"} or {"messages"}."""
        query = "SELECT objective, text FROM samples JOIN contracts ON id = contract WHERE key = ?"
        return decode_record(*self._database.execute(query, [key]).fetchone())

    def _query_number(self, query: str, *parameters: object) -> int:
        return self._database.execute(query, parameters).fetchone()[0] or 0

    def _keep_unchanged_file(self, item: Path | Problem, scan: int) -> bool:
        if isinstance(item, Problem):
            return False
        # A file that could not be read is tried again, because the cause may have been temporary.
        query = """UPDATE files SET scan = ? WHERE path = ? AND signature = ?
            AND NOT EXISTS (SELECT 1 FROM problems WHERE file = files.id AND kind = 'unreadable')"""
        return self._database.execute(query, [scan, os.fsencode(item), _get_signature(item)]).rowcount > 0

    def _add_files(self, items: Iterable[Path | Problem], scan: int) -> None:
        signatures: collections.deque[str | None] = collections.deque()

        def record_signature(item: Path | Problem) -> Path | Problem:
            """Precedes the read, so that the next scan detects a change during it."""
            signatures.append(_get_signature(item) if isinstance(item, Path) else None)
            return item

        commit_time = time.monotonic()
        for path, results in read_files(map(record_signature, items), _index_contract):
            self._add_file(path, signatures.popleft(), scan, results)
            if time.monotonic() - commit_time > COMMIT_INTERVAL_SECONDS:
                self._database.commit()
                commit_time = time.monotonic()

    def _add_file(
        self, path: Path, signature: str | None, scan: int, results: Iterable[_IndexedContract | Problem]
    ) -> None:
        self._database.execute("DELETE FROM files WHERE path = ?", [os.fsencode(path)])
        query = "INSERT INTO files VALUES (NULL, ?, NULL, 0, ?)"
        file_id = self._database.execute(query, [os.fsencode(path), scan]).lastrowid
        contract_count = 0
        for result in results:
            if isinstance(result, Problem):
                self._database.execute("INSERT INTO problems VALUES (?, ?, ?)", [file_id, result.kind, str(result)])
            else:
                contract_count += 1
                signature = None if result.contract.has_linked_files else signature  # Each scan reads it again.
                self._database.execute("REPLACE INTO copies VALUES (?, ?)", [file_id, self._add_contract(result)])
        query = "UPDATE files SET contract_count = ?, signature = ? WHERE id = ?"
        self._database.execute(query, [contract_count, signature, file_id])

    def _add_contract(self, indexed: _IndexedContract) -> int:
        contract, passages = indexed.contract, indexed.passages
        omitted_key = min((key for key in passages if key >= self._key_limit), default=LARGEST_KEY)
        query = "UPDATE contracts SET omitted_key = ? WHERE digest = ?"
        if not self._database.execute(query, [omitted_key, indexed.digest]).rowcount:
            query = "INSERT INTO contracts VALUES (NULL, ?, ?, ?, ?)"
            self._database.execute(query, [indexed.digest, contract.objective, len(passages), omitted_key])
            self._passage_count += len(passages)
        contract_id = self._query_number("SELECT id FROM contracts WHERE digest = ?", indexed.digest)
        rows = [(contract_id, key, text) for key, text in passages.items() if key < self._key_limit]
        if rows and self._database.executemany("INSERT OR IGNORE INTO samples VALUES (?, ?, ?)", rows).rowcount:
            group_key = _compute_key(ascii(contract.group), "group") if contract.group else indexed.digest
            query = "INSERT OR IGNORE INTO sketches VALUES (?, ?, ?)"
            self._database.execute(query, [contract_id, compute_sketch(_get_compared_text(contract)), group_key])
        self._update_key_limit()
        return contract_id

    def _update_key_limit(self) -> None:
        halvings = math.log2(max(1, self._passage_count / self._passage_limit))
        fraction = 0.5 ** (math.ceil(halvings * LIMIT_STEPS_PER_HALVING) / LIMIT_STEPS_PER_HALVING)
        previous_limit, self._key_limit = self._key_limit, min(LARGEST_KEY, int(LARGEST_KEY * fraction))
        if self._key_limit < previous_limit:
            query = """UPDATE contracts
                SET omitted_key = (SELECT min(key) FROM samples WHERE contract = id AND key >= :limit)
                WHERE id IN (SELECT contract FROM samples WHERE key >= :limit)"""
            self._database.execute(query, {"limit": self._key_limit})
            self._database.execute("DELETE FROM samples WHERE key >= ?", [self._key_limit])
            self._database.execute("DELETE FROM sketches WHERE contract NOT IN (SELECT contract FROM samples)")

    def _remove_unreferenced_contracts(self) -> None:
        self._database.execute("DELETE FROM contracts WHERE id NOT IN (SELECT contract FROM copies)")
        self._passage_count = self._query_number("SELECT sum(passage_count) FROM contracts")
        self._update_key_limit()

    def _assign_units(self) -> None:
        source = "FROM contracts JOIN sketches ON contract = id ORDER BY digest"
        rows = self._database.execute(f"SELECT id, group_key {source}")
        contract_ids, group_keys = numpy.fromiter(rows, numpy.dtype((numpy.int64, 2))).T
        sketches = b"".join(sketch for (sketch,) in self._database.execute(f"SELECT sketch {source}"))
        labels = group_sketches(sketches, group_keys)
        units = numpy.full(len(labels), LARGEST_KEY)
        numpy.minimum.at(units, labels, group_keys)
        is_small = numpy.bincount(labels)[labels] <= MAXIMUM_HELD_OUT_GROUP_SIZE
        columns = (contract_ids, units[labels], is_small & (units[labels] % HELD_OUT_PERIOD == 0))
        self._database.execute("DELETE FROM units")
        self._database.executemany("INSERT INTO units VALUES (?, ?, ?)", numpy.stack(columns, 1).tolist())


def _open_database(path: Path) -> sqlite3.Connection:
    path.touch(0o600)
    database = sqlite3.connect(path)
    (format_version,) = database.execute("PRAGMA user_version").fetchone()
    if format_version > FORMAT_VERSION:
        raise sqlite3.DatabaseError(f"its format version is {format_version}, expected at most {FORMAT_VERSION}")
    database.executescript(CONNECTION_SETTINGS)
    if 0 < format_version < FORMAT_VERSION:
        logger.info("rebuilding %s, because format version %d can hold hidden or deleted text", path, format_version)
    if format_version < FORMAT_VERSION:
        query = "SELECT type, name FROM sqlite_master WHERE type IN ('table', 'view') ORDER BY rowid DESC"
        database.executescript("".join(f"DROP {kind} {name};" for kind, name in database.execute(query)))
        database.executescript(SCHEMA)
    return database


def _index_contract(contract: Contract) -> _IndexedContract:
    length = PASSAGE_LENGTH if contract.objective == "text" else len(contract.text)
    texts = (contract.text[start : start + length] for start in range(0, len(contract.text), length))
    passages = {_compute_key(text, contract.objective): text for text in texts}
    return _IndexedContract(contract, _compute_key(contract.text, contract.objective), passages)


def _get_compared_text(contract: Contract) -> str:
    """Omits system messages, which unrelated conversations share."""
    if contract.objective == "chat":
        return " ".join(turn["content"] for turn in contract.training_record["messages"] if turn["role"] != "system")
    return " ".join(contract.training_record.values())


def _get_signature(path: Path) -> str:
    try:
        status = path.stat()
    except OSError:
        return ""  # read_file reports the cause.
    return f"{status.st_size} {status.st_mtime_ns} {status.st_ctime_ns}"


def _compute_key(text: str, kind: str) -> int:
    content = text if kind == "text" else f"{kind}\0{text}"
    return int.from_bytes(hashlib.sha256(content.encode()).digest()[:8]) >> 1
