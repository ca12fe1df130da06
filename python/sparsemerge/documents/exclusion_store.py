"""Stores a member's exclusions: the patterns in a text file that users edit, and what they have covered in SQLite.

The agent reads the text file too: see internal/member/exclusions.go.
"""

import collections
import contextlib
import json
import os
import sqlite3
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy
from numpy.typing import NDArray

from sparsemerge.documents.exclusions import Exclusion
from sparsemerge.durable import replace_file
from sparsemerge.errors import SparsemergeError

EXCLUSIONS_FILE_NAME = "exclusions.txt"
DATABASE_FILE_NAME = "covered-files.sqlite"
# An empty file, which reveals the loss of the database.
MARKER_FILE_NAME = "covered-files.created"
# Only a line with the first prefix ends an exclusion, because a deleted line looks like a restored file.
LIFTED_PREFIX, CONFIRMED_PREFIX = "lifted:", "confirmed:"
FORMAT_VERSION = 2
# Version 1. `lift_count` counts the lines that lifted the pattern before it was added again. `is_lifted` is set from
# a lift until then. The other columns are those of Exclusion.
SCHEMA = """CREATE TABLE exclusions (
    pattern BLOB PRIMARY KEY, lift_count INTEGER DEFAULT 0, is_lifted INTEGER DEFAULT 0,
    may_have_character_class INTEGER DEFAULT 0, roots TEXT DEFAULT '[]', forms TEXT DEFAULT '[]',
    identities BLOB DEFAULT x'', traits BLOB DEFAULT x'', name_traits BLOB DEFAULT x'',
    denial_time INTEGER DEFAULT 0, other_identities BLOB DEFAULT x'', scan_time INTEGER DEFAULT 0)"""
# Version 2. `scan_time` applies only while `scan_times` is NULL. `selected_files` has the row of load_selected_files.
MIGRATION_STATEMENTS = (
    "ALTER TABLE exclusions ADD COLUMN scan_times TEXT",
    "CREATE TABLE selected_files (hashes BLOB)",
    "INSERT INTO selected_files VALUES (x'')",
)
MAXIMUM_SELECTED_FILE_COUNT = 4_000_000  # Twice the files of the largest member.
LOCK_TIMEOUT_SECONDS = 60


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
            content = b"\n".join([*_read_content(directory).splitlines(), *map(os.fsencode, lines), b""])
            replace_file(directory / EXCLUSIONS_FILE_NAME, content)
        query = "REPLACE INTO exclusions (pattern, lift_count, is_lifted) VALUES (?, ?, 1)"
        database.executemany(query, [(os.fsencode(pattern), lift_counts[pattern]) for pattern in ended_patterns])
        _insert_lines(database, directory)


def load_exclusions(directory: Path, patterns: Sequence[str]) -> list[Exclusion]:
    """Returns `patterns` with what is stored about them. Writes nothing."""
    with _open_database(directory, is_writable=False) as database:
        scan_times = "scan_times" if _get_format_version(database) > 1 else "NULL"
        query = f"""SELECT roots, forms, identities, traits, name_traits, denial_time, other_identities,
            may_have_character_class, scan_time, {scan_times} FROM exclusions WHERE pattern = ?"""
        rows = {pattern: database.execute(query, [os.fsencode(pattern)]).fetchone() for pattern in patterns}
    return [_decode_exclusion(pattern, *row) if row else Exclusion(pattern) for pattern, row in rows.items()]


def load_selected_files(directory: Path) -> NDArray[numpy.int64]:
    """Returns the sorted hashes of the file versions that a scan with all patterns has selected for reading."""
    with _open_database(directory, is_writable=False) as database:
        return numpy.sort(_select_file_hashes(database))


def save_exclusions(directory: Path, exclusions: Sequence[Exclusion], selected_files: Sequence[int] = ()) -> None:
    """Stores what a complete walk has learned about those of `exclusions` that are in the text file.

    Adds `selected_files` to the result of load_selected_files, which loses the hashes that were added longest ago.
    """
    if not _parse_lines(directory)[0]:
        return
    query = """UPDATE exclusions SET scan_times = ?, denial_time = ?, may_have_character_class = ?, roots = ?,
        forms = ?, identities = ?, traits = ?, name_traits = ?, other_identities = ?
        WHERE NOT is_lifted AND pattern = ?"""
    with _open_database(directory, is_writable=True) as database:
        _insert_lines(database, directory)
        for item in exclusions:
            texts = [json.dumps(sorted(values)) for values in (item.roots, item.forms)]
            hash_sets = (item.identities, item.traits, item.name_traits, item.other_identities)
            blobs = [numpy.fromiter(values, "<i8").tobytes() for values in hash_sets]
            fields = [json.dumps(item.scan_times), item.denial_time, item.may_have_character_class]
            database.execute(query, [*fields, *texts, *blobs, os.fsencode(item.pattern)])
        if selected_files:
            old_hashes, new_hashes = _select_file_hashes(database), numpy.asarray(selected_files, "<i8")
            hashes = numpy.concatenate([old_hashes[numpy.isin(old_hashes, new_hashes, invert=True)], new_hashes])
            database.execute("UPDATE selected_files SET hashes = ?", [hashes[-MAXIMUM_SELECTED_FILE_COUNT:].tobytes()])


def _select_file_hashes(database: sqlite3.Connection) -> NDArray[numpy.int64]:
    if _get_format_version(database) == 1:
        return numpy.empty(0, "<i8")
    return numpy.frombuffer(database.execute("SELECT hashes FROM selected_files").fetchone()[0], "<i8")


def _get_format_version(database: sqlite3.Connection) -> int:
    return int(database.execute("PRAGMA user_version").fetchone()[0])


def _decode_exclusion(
    pattern: str,
    roots: str,
    forms: str,
    identities: bytes,
    traits: bytes,
    name_traits: bytes,
    denial_time: int,
    other_identities: bytes,
    may_have_character_class: int,
    scan_time: int,
    scan_times: str | None,
) -> Exclusion:
    """Version 1 has not stored the root of its last scan. Among dated exports, that is the last one in sorted order."""
    return Exclusion(
        pattern,
        roots=set(json.loads(roots)),
        forms=set(json.loads(forms)),
        identities=set(numpy.frombuffer(identities, "<i8").tolist()),
        traits=set(numpy.frombuffer(traits, "<i8").tolist()),
        name_traits=set(numpy.frombuffer(name_traits, "<i8").tolist()),
        denial_time=denial_time,
        other_identities=set(numpy.frombuffer(other_identities, "<i8").tolist()),
        may_have_character_class=bool(may_have_character_class),
        scan_times=json.loads(scan_times) if scan_times else dict.fromkeys(json.loads(roots)[-1:], scan_time),
    )


def _parse_flag(flag: str) -> str:
    pattern = flag.strip()
    if not pattern or "\n" in pattern or "\r" in pattern or pattern.startswith((LIFTED_PREFIX, CONFIRMED_PREFIX)):
        raise SparsemergeError(
            f"--exclude {flag!r} is empty, has a line break, or begins with `{LIFTED_PREFIX}` or `{CONFIRMED_PREFIX}`; "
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


def _parse_lines(directory: Path) -> tuple[list[str], collections.Counter[str]]:
    """Returns the patterns, and the number of lines that lift each pattern."""
    lines = [os.fsdecode(line.removeprefix(b"\xef\xbb\xbf")).strip() for line in _read_content(directory).splitlines()]
    lifted_patterns = (line.removeprefix(LIFTED_PREFIX).strip() for line in lines if line.startswith(LIFTED_PREFIX))
    patterns = [line for line in lines if line and not line.startswith((LIFTED_PREFIX, CONFIRMED_PREFIX))]
    return patterns, collections.Counter(lifted_patterns)


def _list_rows(directory: Path) -> dict[str, int]:
    with _open_database(directory, is_writable=False) as database:
        return _select_rows(database)


def _select_rows(database: sqlite3.Connection, is_lifted: bool = False) -> dict[str, int]:
    rows = database.execute("SELECT pattern, lift_count FROM exclusions WHERE is_lifted = ?", [is_lifted])
    return {os.fsdecode(pattern): lift_count for pattern, lift_count in rows}


def _insert_lines(database: sqlite3.Connection, directory: Path) -> None:
    patterns, lift_counts = _parse_lines(directory)
    query = """INSERT INTO exclusions (pattern, lift_count) VALUES (?, ?)
        ON CONFLICT (pattern) DO UPDATE SET lift_count = ?, is_lifted = 0"""
    database.executemany(query, [(os.fsencode(item), lift_counts[item], lift_counts[item]) for item in patterns])


@contextlib.contextmanager
def _open_database(directory: Path, is_writable: bool) -> Iterator[sqlite3.Connection]:
    """Yields a transaction. A new database has the lines of the text file, and is in memory unless `is_writable`.

    Only a writable one is migrated from version 1.
    """
    path, marker_path = directory / DATABASE_FILE_NAME, directory / MARKER_FILE_NAME
    remedy = "restore it, or replace it with an empty file and review the contracts with --print-text"
    if marker_path.exists() and not path.exists():
        raise SparsemergeError(f"{path} is missing, so an excluded file that has moved would be read; {remedy}")
    if is_writable:
        path.touch(0o600)
    location = path if is_writable or (path.exists() and path.stat().st_size) else ":memory:"
    try:
        with contextlib.closing(sqlite3.connect(location, LOCK_TIMEOUT_SECONDS)) as database, database:
            database.execute("BEGIN IMMEDIATE" if is_writable else "BEGIN")
            format_version = _get_format_version(database)
            if format_version > FORMAT_VERSION:
                raise sqlite3.DatabaseError(
                    f"its format version is {format_version}, expected at most {FORMAT_VERSION}"
                )
            if not format_version:
                database.execute(SCHEMA)
                database.execute("PRAGMA user_version = 1")
                _insert_lines(database, directory)
                database.execute("UPDATE exclusions SET may_have_character_class = 1")
            if is_writable and format_version < FORMAT_VERSION:
                for statement in (*MIGRATION_STATEMENTS, f"PRAGMA user_version = {FORMAT_VERSION}"):
                    database.execute(statement)
            yield database
    except sqlite3.OperationalError as error:
        raise SparsemergeError(f"cannot use {path}: {error}") from error
    except sqlite3.DatabaseError as error:
        raise SparsemergeError(f"cannot read {path}: {error}; {remedy}") from error
    if is_writable and not marker_path.exists():
        replace_file(marker_path, b"")
