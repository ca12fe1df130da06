"""Stores a member's exclusions: the patterns in a text file that users edit, and what they have covered in SQLite.

The agent reads the text file too: see internal/member/exclusions.go.
"""

import collections
import contextlib
import dataclasses
import json
import os
import sqlite3
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy

from sparsemerge.documents.exclusions import Exclusion
from sparsemerge.documents.fingerprints import KEY_FILE_NAME, Fingerprints, compute_key_digest, decode_fingerprints
from sparsemerge.documents.identities import compute_hash
from sparsemerge.documents.readings import Readings, ReadingSettings
from sparsemerge.durable import replace_file
from sparsemerge.errors import SparsemergeError

EXCLUSIONS_FILE_NAME = "exclusions.txt"
DATABASE_FILE_NAME = "covered-files.sqlite"
# An empty file, which reveals the loss of the database.
MARKER_FILE_NAME = "covered-files.created"
# Only a line with the first prefix ends an exclusion, because a deleted line looks like a restored file.
LIFTED_PREFIX, CONFIRMED_PREFIX = "lifted:", "confirmed:"
# The agent counts such a line as a pattern, and so notices when a restored directory lacks it.
REVOKED_PREFIX = "revoked:"
RESERVED_PREFIXES = (LIFTED_PREFIX, CONFIRMED_PREFIX, REVOKED_PREFIX)
FORMAT_VERSION = 4
# `lift_count` counts the lines that lifted the pattern before it was added again. `is_lifted` is set from a lift until
# then. The other columns are those of Exclusion and ExcludedText.
VERSION_3_STATEMENTS = (
    """CREATE TABLE patterns (
        pattern BLOB PRIMARY KEY, lift_count INTEGER DEFAULT 0, is_lifted INTEGER DEFAULT 0, roots TEXT DEFAULT '[]',
        forms TEXT DEFAULT '[]', identities BLOB DEFAULT x'', directories TEXT DEFAULT '[]',
        migration_time INTEGER DEFAULT 0, generation INTEGER DEFAULT (random()), key_digest TEXT)""",
    """CREATE TABLE texts (
        generation INTEGER, digest INTEGER, location BLOB, group_key INTEGER, is_compared INTEGER, fingerprints BLOB,
        UNIQUE (generation, digest))""",
)
# `content` has the lists of a ReadingSettings as JSON.
VERSION_4_STATEMENTS = (
    "CREATE TABLE readings (version INTEGER PRIMARY KEY, settings INTEGER)",
    "CREATE TABLE reading_settings (id INTEGER PRIMARY KEY, digest INTEGER UNIQUE, content TEXT)",
    f"PRAGMA user_version = {FORMAT_VERSION}",
)
LOCK_TIMEOUT_SECONDS = 60
REMEDY = f"restore it, or replace {DATABASE_FILE_NAME} with an empty file and review the contracts with --print-text"


@dataclasses.dataclass(frozen=True)
class ExcludedText:
    """A document or record at `location`. Records with one `group_key` are one contract.

    For each "contract" value, there is also a text whose only fingerprint is the value's compute_group_key.
    That of a file without known text is the result of hash_checksum.
    Once it `is_compared` with the other contracts, its `fingerprints` lack those of common text.
    """

    exclusion: Exclusion
    location: str
    group_key: int
    is_compared: bool
    fingerprints: Fingerprints

    @property
    def has_sample(self) -> bool:
        """Is False if it stands for a "contract" value, or if all of its text is common."""
        return len(self.fingerprints) > 1


def list_patterns(directory: Path, flags: Sequence[str] = ()) -> list[str]:
    """Returns the stored patterns and `flags`. Writes nothing. Raises SparsemergeError if a stored pattern is lost."""
    rows = _list_rows(directory)  # Read first, because a pattern is written to the text file first.
    stored_patterns, lift_counts = _parse_lines(directory)
    patterns = list(dict.fromkeys([*stored_patterns, *map(_parse_flag, flags)]))
    path = directory / EXCLUSIONS_FILE_NAME
    if lost_patterns := [
        pattern
        for pattern, lift_count in rows.items()
        if pattern not in patterns and lift_counts[pattern] <= lift_count
    ]:
        raise SparsemergeError(
            f"{path} {'lacks' if path.exists() else 'is missing, and had'} {', '.join(map(repr, lost_patterns))}, so "
            "withheld contracts would be read; pass each pattern with --exclude again, or, to train on its files, "
            f"add a new line such as `{LIFTED_PREFIX} {lost_patterns[0]}` to that file"
        )
    return patterns


def list_new_patterns(directory: Path, patterns: Sequence[str]) -> list[str]:
    """Returns those of `patterns` that have not been stored."""
    known_patterns = {*_parse_lines(directory)[0], *_list_rows(directory)}
    return [pattern for pattern in patterns if pattern not in known_patterns]


def count_lifts(directory: Path) -> tuple[list[str], collections.Counter[str]]:
    """Returns the stored patterns, and the number of lines that lift each pattern."""
    return _parse_lines(directory)


def store_patterns(directory: Path, flags: Sequence[str]) -> None:
    """Appends `flags` to the text file, and forgets the patterns that were lifted."""
    if not (patterns := list_patterns(directory, flags)) and not _list_rows(directory):
        return
    with _open_database(directory, is_writable=True) as database:
        stored_patterns, lift_counts = _parse_lines(directory)
        ended_patterns = [pattern for pattern in _select_rows(database) if pattern not in patterns]
        lines = [pattern for pattern in patterns if pattern not in stored_patterns]
        # If the line that lifted a pattern was edited back, an older copy of the file would look like another lift.
        for pattern, lift_count in _select_rows(database, is_lifted=True).items():
            lines += [f"{LIFTED_PREFIX} {pattern}"] * (lift_count - lift_counts[pattern]) * (pattern in patterns)
        if lines:
            _append_lines(directory, lines)
        query = "REPLACE INTO patterns (pattern, lift_count, is_lifted) VALUES (?, ?, 1)"
        database.executemany(query, [(os.fsencode(pattern), lift_counts[pattern]) for pattern in ended_patterns])
        database.execute("DELETE FROM texts WHERE generation NOT IN (SELECT generation FROM patterns)")
        _insert_lines(database, directory)


def list_revocations(directory: Path) -> list[list[str]]:
    """Returns the `words` of each call of store_revocation."""
    lines = (line for line in _read_lines(directory) if line.startswith(REVOKED_PREFIX))
    return list(filter(None, (line.removeprefix(REVOKED_PREFIX).split() for line in lines)))


def store_revocation(directory: Path, words: Sequence[str]) -> None:
    """Appends a line with REVOKED_PREFIX to the text file."""
    with _open_database(directory, is_writable=True):  # The transaction excludes the file's other writers.
        _append_lines(directory, [" ".join([REVOKED_PREFIX, *words])])


def load_exclusions(directory: Path, patterns: Sequence[str]) -> list[Exclusion]:
    """Returns `patterns` with what is stored about them. Writes nothing."""
    with _open_database(directory, is_writable=False) as database:
        return [_select_exclusion(database, pattern) or Exclusion(pattern) for pattern in patterns]


def load_texts(directory: Path, exclusions: Sequence[Exclusion], key: bytes) -> Iterator[ExcludedText]:
    """Yields the stored texts of `exclusions`. Raises SparsemergeError if their fingerprints have another `key`."""
    with _open_database(directory, is_writable=False) as database:
        if database.execute("SELECT 1 FROM patterns WHERE key_digest != ?", [compute_key_digest(key)]).fetchone():
            path = directory / KEY_FILE_NAME
            raise SparsemergeError(f"{path} was lost or damaged, so a copy of excluded text would be read; {REMEDY}")
        query = "SELECT location, group_key, is_compared, fingerprints FROM texts WHERE generation = ? ORDER BY rowid"
        for exclusion in exclusions:
            for location, group_key, is_compared, content in database.execute(query, [exclusion.generation]):
                yield ExcludedText(
                    exclusion, os.fsdecode(location), group_key, is_compared, decode_fingerprints(content)
                )


def get_text_revision(directory: Path) -> tuple[int, ...]:
    """Changes when any process stores a text."""
    with _open_database(directory, is_writable=False) as database:
        return tuple(database.execute("SELECT count(*), coalesce(max(rowid), 0) FROM texts").fetchone())


def load_readings(directory: Path) -> Readings:
    """Call it before load_texts, whose result then has the texts of all these readings."""
    with _open_database(directory, is_writable=False) as database:
        rows = database.execute("SELECT id, content FROM reading_settings")
        settings = {row_id: ReadingSettings(*map(frozenset, json.loads(content))) for row_id, content in rows}
        return {version: settings[row_id] for version, row_id in database.execute("SELECT * FROM readings")}


def save_exclusions(
    directory: Path, exclusions: Sequence[Exclusion], texts: Sequence[ExcludedText], readings: Readings, key: bytes
) -> None:
    """Adds to what is stored about those of `exclusions` that are in the text file, in one durable transaction."""
    if not _parse_lines(directory)[0]:
        return
    query = """UPDATE patterns SET roots = ?, forms = ?, identities = ?, directories = ?, key_digest = ?
        WHERE generation = ?"""
    with _open_database(directory, is_writable=True) as database:
        _insert_lines(database, directory)
        generations = {}
        for item in exclusions:
            if stored := _select_exclusion(database, item.pattern):  # Another process may have added to it.
                generations[item] = item.generation = stored.generation
                roots, forms = (json.dumps(sorted(values)) for values in (item.roots | stored.roots, item.forms))
                identities = numpy.fromiter(item.identities | stored.identities, "<i8").tobytes()
                directories = json.dumps(list((item.directories | stored.directories).items()))
                database.execute(
                    query, [roots, forms, identities, directories, compute_key_digest(key), item.generation]
                )
        for text in texts:
            if text.exclusion in generations:
                row = [generations[text.exclusion], int(text.fingerprints[0]), os.fsencode(text.location)]
                row += [text.group_key, text.is_compared, text.fingerprints.tobytes()]
                database.execute("REPLACE INTO texts VALUES (?, ?, ?, ?, ?, ?)", row)
        if readings:
            _insert_readings(database, readings)


def _insert_readings(database: sqlite3.Connection, readings: Readings) -> None:
    ids = {}
    for settings in set(readings.values()):
        digest = compute_hash(content := json.dumps(list(map(sorted, settings))))
        database.execute("INSERT OR IGNORE INTO reading_settings VALUES (NULL, ?, ?)", [digest, content])
        (ids[settings],) = database.execute("SELECT id FROM reading_settings WHERE digest = ?", [digest]).fetchone()
    database.executemany("REPLACE INTO readings VALUES (?, ?)", ((key, ids[item]) for key, item in readings.items()))
    database.execute("DELETE FROM reading_settings WHERE id NOT IN (SELECT settings FROM readings)")


def _select_exclusion(database: sqlite3.Connection, pattern: str) -> Exclusion | None:
    query = """SELECT roots, forms, identities, directories, migration_time, generation
        FROM patterns WHERE pattern = ? AND NOT is_lifted"""
    if not (row := database.execute(query, [os.fsencode(pattern)]).fetchone()):
        return None
    roots, forms = (set(json.loads(text)) for text in row[:2])
    identities = set(numpy.frombuffer(row[2], "<i8").tolist())
    return Exclusion(pattern, roots, forms, identities, dict(json.loads(row[3])), *row[4:])


def _parse_flag(flag: str) -> str:
    pattern = flag.strip()
    if not pattern or "\n" in pattern or "\r" in pattern or pattern.startswith(RESERVED_PREFIXES):
        raise SparsemergeError(
            f"--exclude {flag!r} is empty, has a line break, or begins with one of {' '.join(RESERVED_PREFIXES)}; "
            "write ? for such a character"
        )
    return pattern


def _read_content(directory: Path) -> bytes:
    path = directory / EXCLUSIONS_FILE_NAME
    try:
        content = path.read_bytes()
    except FileNotFoundError:
        return b""
    if b"\0" in content:
        raise SparsemergeError(f"{path} contains NUL characters; save it as UTF-8")
    return content


def _read_lines(directory: Path) -> list[str]:
    return [os.fsdecode(line.removeprefix(b"\xef\xbb\xbf")).strip() for line in _read_content(directory).splitlines()]


def _append_lines(directory: Path, lines: Sequence[str]) -> None:
    content = b"\n".join([*_read_content(directory).splitlines(), *map(os.fsencode, lines), b""])
    replace_file(directory / EXCLUSIONS_FILE_NAME, content)


def _parse_lines(directory: Path) -> tuple[list[str], collections.Counter[str]]:
    """Returns the patterns, and the number of lines that lift each pattern."""
    lines = _read_lines(directory)
    lifted_patterns = (line.removeprefix(LIFTED_PREFIX).strip() for line in lines if line.startswith(LIFTED_PREFIX))
    patterns = [line for line in lines if line and not line.startswith(RESERVED_PREFIXES)]
    return patterns, collections.Counter(lifted_patterns)


def _list_rows(directory: Path) -> dict[str, int]:
    with _open_database(directory, is_writable=False) as database:
        return _select_rows(database)


def _select_rows(database: sqlite3.Connection, is_lifted: bool = False) -> dict[str, int]:
    rows = database.execute("SELECT pattern, lift_count FROM patterns WHERE is_lifted = ?", [is_lifted])
    return {os.fsdecode(pattern): lift_count for pattern, lift_count in rows}


def _insert_lines(database: sqlite3.Connection, directory: Path) -> None:
    patterns, lift_counts = _parse_lines(directory)
    query = """INSERT INTO patterns (pattern, lift_count) VALUES (?, ?)
        ON CONFLICT (pattern) DO UPDATE SET lift_count = ?, is_lifted = 0"""
    database.executemany(query, [(os.fsencode(item), lift_counts[item], lift_counts[item]) for item in patterns])


@contextlib.contextmanager
def _open_database(directory: Path, is_writable: bool) -> Iterator[sqlite3.Connection]:
    """Yields a transaction. Unless `is_writable`, a new or migrated database is in memory."""
    path, marker_path = directory / DATABASE_FILE_NAME, directory / MARKER_FILE_NAME
    if marker_path.exists() and not path.exists():
        raise SparsemergeError(f"{path} is missing, so excluded text that has moved would be read; {REMEDY}")
    if is_writable:
        path.touch(0o600)
    location = path if is_writable or (path.exists() and path.stat().st_size) else ":memory:"
    try:
        with contextlib.ExitStack() as resources:
            database = resources.enter_context(contextlib.closing(sqlite3.connect(location, LOCK_TIMEOUT_SECONDS)))
            # Without EXTRA, a power loss can restore the deleted journal, which undoes the commit.
            database.executescript("PRAGMA synchronous = EXTRA; PRAGMA secure_delete = ON")
            if not is_writable and _get_format_version(database) < FORMAT_VERSION:
                database.backup(database := resources.enter_context(contextlib.closing(sqlite3.connect(":memory:"))))
            with database:
                database.execute("BEGIN IMMEDIATE" if is_writable else "BEGIN")
                _migrate_database(database, directory)
                yield database
    except sqlite3.OperationalError as error:
        raise SparsemergeError(f"cannot use {path}: {error}") from error
    except sqlite3.DatabaseError as error:
        raise SparsemergeError(f"cannot read {path}: {error}; {REMEDY}") from error
    if is_writable and not marker_path.exists():
        replace_file(marker_path, b"")


def _get_format_version(database: sqlite3.Connection) -> int:
    return int(database.execute("PRAGMA user_version").fetchone()[0])


def _migrate_database(database: sqlite3.Connection, directory: Path) -> None:
    """A new database has the lines of the text file. Versions 1 and 2 have hashes of metadata instead of texts."""
    if (format_version := _get_format_version(database)) > FORMAT_VERSION:
        raise sqlite3.DatabaseError(f"its format version is {format_version}, expected at most {FORMAT_VERSION}")
    if format_version == FORMAT_VERSION:
        return
    for statement in (*(VERSION_3_STATEMENTS if format_version < 3 else ()), *VERSION_4_STATEMENTS):
        database.execute(statement)
    if not format_version:
        _insert_lines(database, directory)
    if format_version in (0, 3):
        return
    columns = "pattern, lift_count, is_lifted, roots, forms"
    query = f"INSERT INTO patterns ({columns}, identities, migration_time) VALUES (?, ?, ?, ?, ?, ?, {time.time_ns()})"
    for row in database.execute(f"SELECT {columns}, identities, traits, name_traits FROM exclusions").fetchall():
        database.execute(query, [*row[:-3], b"".join(row[-3:])])
    for table in ("exclusions", "selected_files"):
        database.execute(f"DROP TABLE IF EXISTS {table}")
