"""All passages of a member's contracts, in a SQLite file that is updated incrementally.

Passages and units are functions of the current files, whatever earlier scans read. A contract stays on its side of the
held-out split, also while its file is absent.
"""

import collections
import contextlib
import dataclasses
import functools
import hashlib
import itertools
import logging
import os
import shlex
import sqlite3
import stat
import time
import zlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

import numpy
from numpy.typing import NDArray

from sparsemerge.documents.contracts import Contract, decode_record
from sparsemerge.documents.extraction import Problem
from sparsemerge.documents.listing import FileSelection, resolve_data_directory, select_files
from sparsemerge.documents.parallel_reading import read_files
from sparsemerge.documents.similarity import (
    MINIMUM_EDIT_SIMILARITY,
    MINIMUM_SIMILARITY,
    compute_overlap,
    compute_similarity,
    compute_sketch,
    find_earlier_drafts,
    group_sketches,
    match_sketches,
)
from sparsemerge.errors import SparsemergeError

logger = logging.getLogger(__name__)

# Increase it also when a reader's output changes: the files of a corpus of an earlier version are read again.
FORMAT_VERSION = 9
# The first version with the tables of SCHEMA. An earlier corpus is rebuilt, and so loses its held-out split.
SCHEMA_VERSION = 6
PASSAGE_LENGTH = 4000
HELD_OUT_PERIOD = 20
# A larger group is a standard form, which can be most of a member's data.
MAXIMUM_HELD_OUT_GROUP_SIZE = 50
COMMIT_INTERVAL_SECONDS = 5
# A checksum sums digests without these low bits, so that it cannot overflow.
CHECKSUM_SHIFT = 28
MAXIMUM_SKETCHED_PASSAGES = 1000
FILE_CHECKS_PER_QUERY = 1000

# A row of `contracts` is one distinct text, and `copies` lists the files that hold it. `group_key` is the digest of its
# "contract" field, or else its own digest. `unit` is the `group_key` of the group's representative draft. The first
# row of a group has the group's sketch. A `checksum` identifies the texts from which a sketch or the units were made.
# `dependencies` lists the files on which the contracts of a file depend: itself, and what a web page links.
# `absent_files` and `absent_contracts` keep the sides of removed or replaced files and contracts, without any text.
# `removed_sketches` has rows only until the next grouping, because a sketch can reveal the words of a short text.
# It omits a contract with `is_edited`, whose side the new text of its file has inherited since the last grouping.
SCHEMA = f"""
BEGIN;
CREATE TABLE files (id INTEGER PRIMARY KEY, path BLOB UNIQUE, signature TEXT, contract_count INTEGER, scan INTEGER);
CREATE TABLE dependencies (file INTEGER REFERENCES files ON DELETE CASCADE, path BLOB, signature TEXT);
CREATE TABLE problems (file INTEGER REFERENCES files ON DELETE CASCADE, kind TEXT, message TEXT);
CREATE TABLE contracts (
    id INTEGER PRIMARY KEY, digest INTEGER UNIQUE, objective TEXT, length INTEGER, group_key INTEGER,
    unit INTEGER, is_held_out INTEGER, is_edited INTEGER DEFAULT 0);
CREATE TABLE copies (
    file INTEGER REFERENCES files ON DELETE CASCADE, contract INTEGER, PRIMARY KEY (file, contract)) WITHOUT ROWID;
CREATE TABLE sketches (
    contract INTEGER PRIMARY KEY REFERENCES contracts ON DELETE CASCADE, checksum INTEGER, sketch BLOB);
CREATE TABLE absent_files (path BLOB UNIQUE, is_held_out INTEGER);
CREATE TABLE absent_contracts (digest INTEGER PRIMARY KEY, is_held_out INTEGER);
CREATE TABLE removed_sketches (objective TEXT, is_held_out INTEGER, sketch BLOB);
CREATE TABLE grouping (checksum INTEGER);
CREATE TABLE samples (
    contract INTEGER REFERENCES contracts ON DELETE CASCADE, objective TEXT, key INTEGER, text TEXT,
    UNIQUE (contract, key));
CREATE INDEX dependencies_by_file ON dependencies (file);
CREATE INDEX problems_by_file ON problems (file);
CREATE INDEX copies_by_contract ON copies (contract);
CREATE INDEX contracts_by_group ON contracts (objective, group_key);
CREATE VIEW passages AS SELECT samples.rowid AS rowid, file, key, text FROM copies JOIN samples USING (contract);
PRAGMA user_version = {FORMAT_VERSION};
COMMIT;
"""
# Maps an SQL condition to the reason why its files prevent private training.
UNIT_PROBLEMS = {
    "group_key = digest AND contract_count > 1": 'Lines of {} may be of one contract; give each the field "contract".',
    "is_ambiguous AND NOT is_draft": "The near-duplicates of {} link contracts that do not resemble each other.",
    "is_ambiguous AND is_draft": "Remove or --exclude those near-duplicates, which are in {}.",
}
# The groups that the exhaustive search of private training finds to be drafts of another, or ambiguous.
CREATE_DRAFTS_TABLE = """
DROP TABLE IF EXISTS temp.drafts; CREATE TEMP TABLE drafts (group_key INTEGER PRIMARY KEY, is_draft, is_ambiguous);
"""
# The digest of a text includes its "contract" value, so groups with the same passages are compared by these sums.
INSERT_EXACT_COPIES = """
INSERT INTO drafts SELECT group_key, 1, 0 FROM (
    SELECT group_key, row_number() OVER (PARTITION BY sum(key >> 31), sum(key & 0x7FFFFFFF) ORDER BY group_key) AS rank
    FROM contracts CROSS JOIN samples ON contract = id WHERE contracts.objective = ? GROUP BY group_key)
WHERE rank > 1
"""
INSERT_ABSENT_FILES = """
REPLACE INTO absent_files (path, is_held_out) SELECT path, (
    SELECT max(is_held_out) FROM copies JOIN contracts ON contracts.id = contract
    WHERE file = files.id AND contract_count = 1) FROM files WHERE contract_count AND {}
"""
INSERT_ABSENT_CONTRACTS = """
REPLACE INTO absent_contracts SELECT digest, is_held_out FROM contracts WHERE id NOT IN (SELECT contract FROM copies)
"""
INSERT_REMOVED_SKETCHES = """
INSERT INTO removed_sketches SELECT objective, is_held_out, sketch FROM contracts CROSS JOIN sketches ON contract = id
WHERE is_held_out IS NOT NULL AND NOT is_edited AND id NOT IN (SELECT contract FROM copies)
"""
# A new record takes the side of its own "contract" value, because its unit can have contracts of both sides.
SELECT_GROUP_SIDES = f"""
SELECT max(is_held_out) AS side, objective, group_key FROM contracts WHERE group_key != digest
GROUP BY objective, group_key
HAVING count(*) <= {MAXIMUM_HELD_OUT_GROUP_SIZE} AND side IS NOT NULL AND count(is_held_out) < count(*)
"""
UPDATE_GROUP_SIDE = "UPDATE contracts SET is_held_out = ? WHERE objective = ? AND group_key = ?"
# The side of a removed file applies only to a unit without one, because an unrelated contract can reuse its path.
ASSIGN_SIDES = f"""
UPDATE contracts SET is_held_out = unit IN (SELECT unit FROM contracts GROUP BY unit HAVING coalesce(
    max(is_held_out),
    max((SELECT max(absent_files.is_held_out) FROM copies CROSS JOIN files ON files.id = file
        CROSS JOIN absent_files USING (path) WHERE contract = contracts.id AND contract_count = 1)),
    unit % {HELD_OUT_PERIOD} = 0) AND count(*) <= {MAXIMUM_HELD_OUT_GROUP_SIZE}) WHERE is_held_out IS NULL
"""
# Private training ignores `is_held_out`. This selects the passages that it reads in neither a contract nor its drafts.
# With `are_distinct`, it reads a near-duplicate by its own `group_key`, whatever its `unit`.
PRIVATE_HELD_OUT_CONDITION = f"""group_key % {HELD_OUT_PERIOD} = 0 AND NOT EXISTS (
    SELECT 1 FROM samples AS copy CROSS JOIN contracts AS owner ON owner.id = copy.contract
    WHERE copy.objective = samples.objective AND copy.key = samples.key
        AND (owner.unit % {HELD_OUT_PERIOD} OR owner.group_key % {HELD_OUT_PERIOD}))"""
CONNECTION_SETTINGS = """
PRAGMA foreign_keys = ON; PRAGMA secure_delete = ON; PRAGMA synchronous = NORMAL; PRAGMA temp_store = MEMORY;
PRAGMA cache_size = -65536;
"""
# Sorting once after the first scan avoids a random write per passage. The temporary files hold no text.
CREATE_KEY_INDEX = """
PRAGMA temp_store = FILE; CREATE INDEX IF NOT EXISTS samples_by_key ON samples (objective, key, contract);
PRAGMA temp_store = MEMORY;
"""

FileKeys = NDArray[numpy.int64]  # Sorted.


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
    sketch: bytes | None


class Corpus:
    """The passages at `database_path`, which only its owner can read. One unit in HELD_OUT_PERIOD is held out."""

    def __init__(self, database_path: Path) -> None:
        self._path, self.directory = database_path, database_path.parent
        self.data_directory = ""  # The real path of the last scan's root.
        try:
            self._database = _open_database(database_path)
        except sqlite3.DatabaseError as error:
            raise SparsemergeError(f"cannot open {database_path}: {error}; delete it to rebuild it") from error

    def close(self) -> None:
        """Closes the database."""
        self._database.close()

    def scan_files(
        self, root: Path, exclusions: Sequence[str] = (), file_keys: FileKeys | None = None
    ) -> CorpusSummary:
        """Reads new and changed files, and forgets removed and excluded ones. An interrupted scan resumes.

        With `file_keys`, a result of list_file_keys, all other files are reported instead of read.
        """
        with self._update_contracts():
            scan = self._query_number("SELECT max(scan) FROM files") + 1
            self.data_directory = resolve_data_directory(root)
            self._add_files(select_files(root, exclusions, self.directory, is_review=False), scan, file_keys)
            self._database.execute(INSERT_ABSENT_FILES.format("scan != ?"), [scan])
            self._database.execute("DELETE FROM files WHERE scan != ?", [scan])
        return self.compute_summary()

    def list_file_keys(self) -> FileKeys:
        """Identifies the files with contracts by their paths below the root, which can be a link that changes."""
        rows = self._database.execute("SELECT path FROM files WHERE contract_count")
        return numpy.sort(numpy.fromiter((self._compute_file_key(path) for (path,) in rows), numpy.int64))

    def list_used_paths(self) -> list[bytes]:
        """Returns the paths of the files with contracts."""
        return [path for (path,) in self._database.execute("SELECT path FROM files WHERE contract_count")]

    def compute_summary(self) -> CorpusSummary:
        """Counts the contracts and problems of the last scan."""
        contract_count = self._query_number("SELECT sum(contract_count) FROM files")
        return CorpusSummary(
            contract_count,
            dict(self._database.execute("SELECT kind, count(*) FROM problems GROUP BY kind")),
            contract_count - self._query_number("SELECT count(*) FROM contracts"),
            self._query_number("SELECT count(*) FROM contracts WHERE unit != group_key"),
        )

    def iterate_file_checks(self) -> Iterator[bool]:
        """Yields for each file on which a contract depends whether it was changed or removed since the last scan."""
        return (is_changed for _, is_changed in self._check_dependencies())

    def iterate_missing_paths(self, file_keys: FileKeys) -> Iterator[str]:
        """Yields the files among `file_keys` that the last scan has not listed, unless their directory is excluded."""
        query = "SELECT count(*) FROM files JOIN problems ON file = id WHERE path = ? AND kind = 'excluded'"

        @functools.lru_cache
        def is_excluded(path: bytes) -> bool:
            return bool(path) and (bool(self._query_number(query, path)) or is_excluded(path.rpartition(b"/")[0]))

        rows = self._database.execute("SELECT path FROM absent_files WHERE path NOT IN (SELECT path FROM files)")
        for (path,) in rows:
            if _has_key(file_keys, self._compute_file_key(path)) and not is_excluded(path):
                yield os.fsdecode(path)

    def drop_changed_files(self) -> bool:
        """Reports the files that have changed since the last scan as skipped. Returns whether there are any."""
        query = "SELECT path, scan FROM files WHERE id = ?"
        file_ids = sorted({file_id for file_id, is_changed in self._check_dependencies() if is_changed})
        with self._update_contracts() if file_ids else contextlib.nullcontext():
            for path, scan in [self._database.execute(query, [file_id]).fetchone() for file_id in file_ids]:
                detail = "it changed during a scan, and is read at the next start"
                self._add_file(Path(os.fsdecode(path)), None, scan, [Problem(os.fsdecode(path), "skipped", detail)])
        return bool(file_ids)

    def list_problems(self) -> Iterator[str]:
        """Yields one message per problem of the last scan."""
        return (message for (message,) in self._database.execute("SELECT message FROM problems"))

    def count_contracts(self, objective: str = "text") -> int:
        """Returns the number of distinct contracts that were read."""
        return self._query_number("SELECT count(*) FROM contracts WHERE objective = ?", objective)

    def list_digests(self) -> NDArray[numpy.int64]:
        """Returns the digest of each distinct contract that was read."""
        return numpy.fromiter((row[0] for row in self._database.execute("SELECT digest FROM contracts")), numpy.int64)

    def list_passages(
        self, is_held_out: bool, objective: str = "text", after: int = -1, limit: int = -1, is_private: bool = False
    ) -> list[int]:
        """Returns the first `limit` keys above `after`. A passage of any held-out contract is never for training.

        With `is_private`, it omits those that private training can read.
        """
        condition = PRIVATE_HELD_OUT_CONDITION if is_private else "TRUE"
        query = f"""SELECT key FROM samples CROSS JOIN contracts ON id = contract
            WHERE samples.objective = ? AND key > ? AND {condition}
            GROUP BY key HAVING max(is_held_out) = ? ORDER BY key LIMIT ?"""
        return [key for (key,) in self._database.execute(query, [objective, after, is_held_out, limit])]

    def list_held_out_units(self, objective: str, passage_limit: int, is_private: bool = False) -> list[list[int]]:
        """Returns the keys of each held-out unit's passages, up to a total of `passage_limit`.

        With `is_private`, it omits those that private training can read.
        """
        condition = PRIVATE_HELD_OUT_CONDITION if is_private else "TRUE"
        query = f"""SELECT unit, key FROM contracts CROSS JOIN samples ON contract = id
            WHERE is_held_out AND {condition} AND contracts.objective = ? ORDER BY unit, key LIMIT ?"""
        rows = self._database.execute(query, [objective, passage_limit])
        return [sorted({key for _, key in group}) for _, group in itertools.groupby(rows, lambda row: row[0])]

    def list_privacy_units(self, objective: str, are_distinct: bool) -> NDArray[numpy.int64]:
        """Returns the `group_key` of each contract for private training. Of its drafts, only the longest is used.

        Raises SparsemergeError if a contract may be several units or affect another one, unless `are_distinct` declares
        each document, each value of the field "contract" and each record without it a contract of its own.
        """
        self._database.executescript(CREATE_DRAFTS_TABLE)
        if not are_distinct:
            rows = [(key, unit != key, flag) for key, unit, flag in self._group_drafts(objective, is_exhaustive=True)]
            with self._database:
                self._database.executemany("INSERT INTO drafts VALUES (?, ?, ?)", rows)
        elif self._query_number("SELECT count(*) FROM contracts WHERE group_key != digest"):
            with self._database:
                self._database.execute(INSERT_EXACT_COPIES, [objective])
        problems = []
        for condition, problem in {} if are_distinct else UNIT_PROBLEMS.items():
            query = f"""SELECT DISTINCT path FROM contracts JOIN copies ON contract = contracts.id
                JOIN files ON files.id = file LEFT JOIN drafts USING (group_key) WHERE objective = ? AND {condition}"""
            if paths := [os.fsdecode(path) for (path,) in self._database.execute(query, [objective])]:
                problems.append(problem.format(shlex.join(paths)))
        if problems:
            raise SparsemergeError(
                f"private training must know which texts are one contract. {' '.join(problems)} If each document, "
                '"contract" value and line without one is another contract, pass --distinct-contracts instead'
            )
        # Unlike `is_held_out`, this split does not depend on other contracts.
        query = f"""SELECT DISTINCT group_key FROM contracts LEFT JOIN drafts USING (group_key)
            WHERE objective = ? AND group_key % {HELD_OUT_PERIOD} AND is_draft IS NOT 1 ORDER BY group_key"""
        return numpy.fromiter((key for (key,) in self._database.execute(query, [objective])), numpy.int64)

    def list_group_passages(self, objective: str, group_key: int) -> list[int]:
        """Returns the keys of the passages of one entry of list_privacy_units."""
        query = """SELECT DISTINCT key FROM contracts CROSS JOIN samples ON contract = id
            WHERE contracts.objective = ? AND group_key = ? ORDER BY key"""
        return [key for (key,) in self._database.execute(query, [objective, group_key])]

    def get_record(self, key: int) -> dict[str, Any]:
        """Returns a passage as {"text"}, or a whole record as {"prompt", "completion"} or {"messages"} with "path"."""
        query = """SELECT objective, text, path FROM samples JOIN copies USING (contract) JOIN files ON id = file
            WHERE objective IN ('text', 'completion', 'chat') AND key = ? LIMIT 1"""
        objective, text, path = self._database.execute(query, [key]).fetchone()
        return decode_record(objective, text) | ({} if objective == "text" else {"path": os.fsdecode(path)})

    @contextlib.contextmanager
    def _update_contracts(self) -> Iterator[None]:
        """Encloses a transaction that changes `files`, and then updates the contracts and their units."""
        try:
            with self._database:
                yield
                self._database.execute(INSERT_ABSENT_CONTRACTS)
                self._database.execute(INSERT_REMOVED_SKETCHES)
                self._database.execute("DELETE FROM contracts WHERE id NOT IN (SELECT contract FROM copies)")
            self._database.executescript(CREATE_KEY_INDEX)
            with self._database:
                self._assign_units()
                self._database.execute("DELETE FROM removed_sketches")
        except sqlite3.OperationalError as error:
            message = f"cannot update the corpus in {self.directory}, which needs 1.1 times the size of the text"
            raise SparsemergeError(f"{message}: {error}") from error
        except sqlite3.DatabaseError as error:
            raise SparsemergeError(f"cannot read {self._path}: {error}; delete it to rebuild it") from error

    def _check_dependencies(self) -> Iterator[tuple[int, bool]]:
        query = "SELECT rowid, file, path, signature FROM dependencies WHERE rowid > ? ORDER BY rowid LIMIT ?"
        row_id = 0
        while rows := self._database.execute(query, [row_id, FILE_CHECKS_PER_QUERY]).fetchall():
            row_id, resolve_directory = rows[-1][0], functools.cache(os.path.realpath)
            for _, file_id, path, signature in rows:
                yield file_id, _get_signature(path, resolve_directory) != signature

    def _compute_file_key(self, path: bytes) -> int:
        return _compute_key(ascii(path.removeprefix(os.fsencode(self.data_directory)).lstrip(b"/")), "path")

    def _query_number(self, query: str, *parameters: object) -> int:
        return self._database.execute(query, parameters).fetchone()[0] or 0

    def _list_changed_files(
        self, items: Iterable[Path | Problem], scan: int, file_keys: FileKeys | None
    ) -> Iterator[Path | Problem]:
        """Omits the files that need not be read again, and marks them as seen by `scan`."""
        query = """SELECT id, signature, contract_count,
            EXISTS (SELECT 1 FROM problems WHERE file = files.id AND kind = 'unreadable') FROM files WHERE path = ?"""
        resolve_directory = functools.lru_cache(maxsize=1)(os.path.realpath)
        for item in items:
            if isinstance(item, Problem):
                yield item
                continue
            row = self._database.execute(query, [os.fsencode(item)]).fetchone()
            file_id, signature, contract_count, is_unreadable = row or (None, None, 0, False)
            is_changed = signature != _get_signature(os.fsencode(item), resolve_directory)
            may_be_read = file_keys is None or _has_key(file_keys, self._compute_file_key(os.fsencode(item)))
            # A file that could not be read is tried again, because the cause may have been temporary.
            if may_be_read and (is_changed or is_unreadable):
                yield item
            elif is_changed or (contract_count and not may_be_read):  # Another command may have read it.
                yield Problem(str(item), "skipped", "it is new to the running trainer, and is read at the next start")
            else:
                self._database.execute("UPDATE files SET scan = ? WHERE id = ?", [scan, file_id])

    def _add_files(self, selection: FileSelection, scan: int, file_keys: FileKeys | None) -> None:
        items = self._list_changed_files(selection, scan, file_keys)
        signatures: collections.deque[str | None] = collections.deque()

        def record_signature(item: Path | Problem) -> Path | Problem:
            """Precedes the read, so that the next scan detects a change during it."""
            signatures.append(_get_signature(os.fsencode(item)) if isinstance(item, Path) else None)
            return item

        commit_time = time.monotonic()
        for path, results in read_files(map(record_signature, items), _index_contract):
            self._add_file(path, signatures.popleft(), scan, selection.verify_results(path, results))
            if time.monotonic() - commit_time > COMMIT_INTERVAL_SECONDS:
                self._database.commit()
                commit_time = time.monotonic()

    def _add_file(
        self, path: Path, signature: str | None, scan: int, results: Iterable[_IndexedContract | Problem]
    ) -> None:
        execute, encoded_path = self._database.execute, os.fsencode(path)
        old_id, old_sketch = self._get_document_sketch(encoded_path)
        execute(INSERT_ABSENT_FILES.format("path = ?"), [encoded_path])
        (was_held_out,) = execute("SELECT max(is_held_out) FROM absent_files WHERE path = ?", [encoded_path]).fetchone()
        execute("DELETE FROM files WHERE path = ?", [encoded_path])
        file_id = execute("INSERT INTO files VALUES (NULL, ?, NULL, 0, ?)", [encoded_path, scan]).lastrowid
        contract_count, linked_paths = 0, set[bytes]()
        for result in results:
            if isinstance(result, Problem):
                execute("INSERT INTO problems VALUES (?, ?, ?)", [file_id, result.kind, str(result)])
            else:
                contract_count, contract_id = contract_count + 1, self._add_contract(result)
                linked_paths.update(map(os.fsencode, result.contract.linked_paths))
                execute("REPLACE INTO copies VALUES (?, ?)", [file_id, contract_id])
        if contract_count:
            rows = [(encoded_path, signature), *((linked, _get_signature(linked)) for linked in sorted(linked_paths))]
            self._database.executemany("INSERT INTO dependencies VALUES (?, ?, ?)", [(file_id, *row) for row in rows])
        # Without a signature, each scan reads the file again.
        query = "UPDATE files SET contract_count = ?, signature = ? WHERE id = ?"
        execute(query, [contract_count, None if linked_paths else signature, file_id])
        if not old_id or contract_count != 1:
            return
        new_id, new_sketch = self._get_document_sketch(encoded_path)
        similarity = compute_similarity(old_sketch, new_sketch) if old_sketch and new_sketch else 0
        # An edited document stays on its side.
        if similarity >= MINIMUM_EDIT_SIMILARITY or self._has_common_text(old_id, new_id):
            query = "UPDATE contracts SET is_held_out = ? WHERE id = ? AND is_held_out IS NULL"
            execute(query, [was_held_out, contract_id])
        if similarity >= MINIMUM_SIMILARITY:
            execute("UPDATE contracts SET is_edited = 1 WHERE id = ? AND id != ?", [old_id, contract_id])

    def _has_common_text(self, old_id: int, new_id: int) -> bool:
        """Reports whether one contract contains most of the other, even without a sketch or at very different lengths.

        A record with another "contract" value is no edit, because it must get the side of its own group.
        """
        query = "SELECT nullif(group_key, digest) FROM contracts WHERE id = ?"
        old_group, new_group = (self._database.execute(query, [item]).fetchone()[0] for item in (old_id, new_id))
        if new_group not in {None, old_group}:
            return False
        query, texts = "SELECT objective, text FROM samples WHERE contract = ? ORDER BY rowid", []
        for contract_id in (old_id, new_id):
            rows = self._database.execute(query, [contract_id])
            texts.append("".join(_get_compared_text(decode_record(objective, text)) for objective, text in rows))
        return compute_overlap(*texts) >= MINIMUM_SIMILARITY

    def _get_document_sketch(self, path: bytes) -> tuple[int, bytes]:
        """Returns the id and the sketch of the only contract at `path`, or 0 and an empty sketch."""
        query = """SELECT contract, coalesce(sketch, x'') FROM files JOIN copies ON file = id
            LEFT JOIN sketches USING (contract) WHERE path = ? AND contract_count = 1"""
        return self._database.execute(query, [path]).fetchone() or (0, b"")

    def _add_contract(self, indexed: _IndexedContract) -> int | None:
        if known_id := self._query_number("SELECT max(id) FROM contracts WHERE digest = ?", indexed.digest):
            return known_id
        contract = indexed.contract
        group_key = _compute_key(ascii(contract.group), "group") if contract.group else indexed.digest
        query = """INSERT INTO contracts (digest, objective, length, group_key, is_held_out)
            VALUES (?, ?, ?, ?, (SELECT is_held_out FROM absent_contracts WHERE digest = ?))"""
        values = [indexed.digest, contract.objective, len(contract.text), group_key, indexed.digest]
        contract_id = self._database.execute(query, values).lastrowid
        rows = [(contract_id, contract.objective, key, text) for key, text in indexed.passages.items()]
        self._database.executemany("INSERT INTO samples VALUES (?, ?, ?, ?)", rows)
        if indexed.sketch:
            values = [contract_id, indexed.digest >> CHECKSUM_SHIFT, indexed.sketch]
            self._database.execute("INSERT INTO sketches VALUES (?, ?, ?)", values)
        return contract_id

    def _assign_units(self) -> None:
        """Sets `unit` and each missing `is_held_out`, unless no contract has changed."""
        execute = self._database.execute
        checksum = self._query_number("SELECT sum(digest >> ?) FROM contracts", CHECKSUM_SHIFT)
        # Contracts that return after an interrupted scan restore the checksum, but have no unit.
        is_grouped = not self._query_number("SELECT count(*) FROM contracts WHERE unit IS NULL")
        if is_grouped and checksum == self._query_number("SELECT max(checksum) FROM grouping"):
            return
        execute("REPLACE INTO grouping (rowid, checksum) VALUES (1, ?)", [checksum])
        execute("UPDATE contracts SET unit = group_key, is_edited = 0")
        objectives = [objective for (objective,) in execute("SELECT DISTINCT objective FROM contracts")]
        for objective in objectives:
            for group_key, unit, _ in self._group_drafts(objective, is_exhaustive=False):
                execute(
                    "UPDATE contracts SET unit = ? WHERE objective = ? AND group_key = ?", [unit, objective, group_key]
                )
            self._inherit_sides(objective)
        group_sides = execute(SELECT_GROUP_SIDES).fetchall()  # UPDATE with a FROM clause needs SQLite 3.33.
        self._database.executemany(f"{UPDATE_GROUP_SIDE} AND is_held_out IS NULL", group_sides)
        new_drafts = {objective: self._list_new_drafts(objective) for objective in objectives}
        execute(ASSIGN_SIDES)
        for objective in objectives:
            for group_key, source_id in new_drafts[objective]:
                side = self._query_number("SELECT is_held_out FROM contracts WHERE id = ?", int(source_id))
                execute(UPDATE_GROUP_SIDE, [side, objective, int(group_key)])
            if not self.list_passages(False, objective, limit=1):  # Holding out would leave nothing to train on.
                execute("UPDATE contracts SET is_held_out = 0 WHERE objective = ?", [objective])

    def _inherit_sides(self, objective: str) -> None:
        """Gives each group without a side that of the removed contract of which it is a draft."""
        execute = self._database.execute
        old_query = "SELECT is_held_out, sketch FROM removed_sketches WHERE objective = ? ORDER BY rowid"
        if not (sides := [side for side, _ in execute(old_query, [objective])]):
            return
        ids, group_keys = self._list_groups(objective, has_side=False)
        if not len(ids):
            return
        retained_ids, _ = self._list_groups(objective, has_side=True)
        old_sketches = (sketch for _, sketch in execute(old_query, [objective]))
        sketches = itertools.chain(self._iterate_sketches(ids), old_sketches, self._iterate_sketches(retained_ids))
        matches = match_sketches(sketches, len(ids), len(sides), len(retained_ids), self.directory)
        for index in numpy.flatnonzero(matches >= 0):
            execute(UPDATE_GROUP_SIDE, [sides[matches[index]], objective, int(group_keys[index])])

    def _list_new_drafts(self, objective: str) -> NDArray[numpy.int64]:
        """Returns rows of the key of a group without a side and the id of the present contract of which it is a draft.

        Among contracts from one form, the two can be in different units. A contract's row precedes those of its drafts.
        """
        new_ids, group_keys = self._list_groups(objective, has_side=False)
        if not len(new_ids):
            return numpy.empty((0, 2), numpy.int64)
        ids = numpy.concatenate([self._list_groups(objective, has_side=True)[0], new_ids])
        matches = find_earlier_drafts(self._iterate_sketches(ids), len(ids), len(new_ids), self.directory)
        return numpy.column_stack([group_keys, ids[matches]])[matches >= 0]

    def _list_groups(self, objective: str, has_side: bool) -> NDArray[numpy.int64]:
        """Returns two rows: the first id and the key of each group."""
        query = """SELECT min(id), group_key FROM contracts WHERE objective = ?
            GROUP BY group_key HAVING (max(is_held_out) IS NOT NULL) = ? ORDER BY group_key"""
        return numpy.fromiter(self._database.execute(query, [objective, has_side]), "2i8").T

    def _iterate_sketches(self, contract_ids: Iterable[int]) -> Iterator[bytes]:
        query = "SELECT sketch FROM sketches WHERE contract = ?"
        return (self._database.execute(query, [int(item)]).fetchone()[0] for item in contract_ids)

    def _group_drafts(self, objective: str, is_exhaustive: bool) -> Iterator[tuple[int, int, bool]]:
        """Yields the key, the unit and the ambiguity of each group that is a draft of another one or ambiguous."""
        groups = numpy.fromiter(self._update_sketches(objective), "3i8")
        # The longest text comes first, so that a blank form does not represent the contracts that were made from it.
        _, ids, group_keys = groups[numpy.argsort(-groups[:, 0], kind="stable")].T
        indices, is_ambiguous = group_sketches(self._iterate_sketches(ids), len(ids), self.directory, is_exhaustive)
        for index in numpy.flatnonzero(is_ambiguous | (ids[indices] != ids)):
            unit, group_key = group_keys[[indices[index], index]].tolist()
            yield group_key, unit, bool(is_ambiguous[index])

    def _update_sketches(self, objective: str) -> Iterator[tuple[int, int, int]]:
        """Yields the length, first id and key of each group, after computing its sketch if its texts have changed."""
        execute = self._database.execute
        query = """SELECT sum(length), min(id), group_key, sum(digest >> ?) FROM contracts WHERE objective = ?
            GROUP BY group_key ORDER BY group_key"""
        for length, first_id, group_key, checksum in execute(query, [CHECKSUM_SHIFT, objective]):
            if checksum != self._query_number("SELECT max(checksum) FROM sketches WHERE contract = ?", first_id):
                keys = self.list_group_passages(objective, group_key)[:MAXIMUM_SKETCHED_PASSAGES]
                sketch = compute_sketch(" ".join(sorted(_get_compared_text(self.get_record(key)) for key in keys)))
                execute("REPLACE INTO sketches VALUES (?, ?, ?)", [first_id, checksum, sketch])
            yield length, first_id, group_key


def _open_database(path: Path) -> sqlite3.Connection:
    path.touch(0o600)
    database = sqlite3.connect(path)
    (format_version,) = database.execute("PRAGMA user_version").fetchone()
    if format_version > FORMAT_VERSION:
        raise sqlite3.DatabaseError(f"its format version is {format_version}, expected at most {FORMAT_VERSION}")
    database.executescript(CONNECTION_SETTINGS)
    if 0 < format_version < FORMAT_VERSION:
        logger.info("rebuilding %s from the files, because its format version is %d", path, format_version)
    if format_version < SCHEMA_VERSION:
        query = "SELECT type, name FROM sqlite_master WHERE type IN ('table', 'view') ORDER BY rowid DESC"
        database.executescript("".join(f"DROP {kind} {name};" for kind, name in database.execute(query)))
        database.executescript(SCHEMA)
    elif format_version < FORMAT_VERSION:  # The next scan treats each file as edited.
        database.executescript(
            f"BEGIN; UPDATE files SET signature = NULL; PRAGMA user_version = {FORMAT_VERSION}; COMMIT;"
        )
    return database


def _index_contract(contract: Contract) -> _IndexedContract:
    content = contract.identifying_text
    if contract.objective == "text":
        texts = (content[start : start + PASSAGE_LENGTH] for start in range(0, len(content), PASSAGE_LENGTH))
        passages = {_compute_key(text, "text"): text for text in texts}
    else:
        passages = {_compute_key(content, contract.objective): contract.text}
    digest = _compute_key(content, contract.objective + (ascii(contract.group) if contract.group else ""))
    sketch = None if contract.group else compute_sketch(_get_compared_text(contract.training_record))
    return _IndexedContract(contract, digest, passages, sketch)


def _get_compared_text(record: dict[str, Any]) -> str:
    """Omits system messages, which unrelated conversations share."""
    if "messages" in record:
        return " ".join(turn["content"] for turn in record["messages"] if turn["role"] != "system")
    return record["text"] if "text" in record else f"{record['prompt']} {record['completion']}"


def _get_signature(path: bytes, resolve_directory: Callable[[bytes], bytes] = os.path.realpath) -> str:
    """Includes the real location, because a file keeps its status when its directory is moved behind a link."""
    try:
        status, location = os.lstat(path), resolve_directory(path.rpartition(b"/")[0])
        if stat.S_ISLNK(status.st_mode):
            status = os.lstat(location := os.path.realpath(path))
    except OSError:
        return ""  # read_file reports the cause.
    return f"{status.st_size} {status.st_mtime_ns} {status.st_ctime_ns} {zlib.crc32(location)}"


def _has_key(keys: FileKeys, key: int) -> bool:
    return bool(keys.searchsorted(key, "right") > keys.searchsorted(key))


def _compute_key(text: str, kind: str) -> int:
    content = text if kind == "text" else f"{kind}\0{text}"
    return int.from_bytes(hashlib.sha256(content.encode()).digest()[:8]) >> 1
