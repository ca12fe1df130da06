"""Keeps a file with doubts out of training until its content is approved, and stores the approvals."""

import contextlib
import hashlib
import os
import shlex
import sqlite3
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple

from sparsemerge.documents.extraction import Extraction, Problem
from sparsemerge.errors import SparsemergeError

if TYPE_CHECKING:
    from sparsemerge.documents.contracts import Contract

FILE_NAME, FORMAT_VERSION = "approvals.sqlite", 1
LOCK_TIMEOUT_SECONDS = 60
SCHEMA = f"""
BEGIN IMMEDIATE;
CREATE TABLE IF NOT EXISTS approvals (key TEXT, path BLOB, reasons TEXT, PRIMARY KEY (key, path)) WITHOUT ROWID;
PRAGMA user_version = {FORMAT_VERSION};
COMMIT;
"""


class Approval(NamedTuple):
    """`key` alone decides. The absolute `path` and the `reasons` select it for revocation if its file is absent."""

    key: str
    path: Path
    reasons: tuple[str, ...]


def compute_approval_key(content: bytes, extraction: Extraction) -> str:
    """Identifies a file's `content`, its linked files and its text. Returns "" if `extraction` has no doubts."""
    if not extraction.doubts:
        return ""
    parts = content, extraction.linked_digest, extraction.text.encode(errors="surrogatepass")
    return hashlib.sha256(b"".join(hashlib.sha256(part).digest() for part in parts)).hexdigest()


def check_quarantine(contract: "Contract", approved_keys: frozenset[str]) -> Problem | None:
    """Returns the Problem that replaces `contract` if it has doubts and is not approved."""
    if not contract.doubts or contract.approval_key in approved_keys:
        return None
    return Problem(contract.identifier, "quarantined", f"it may have hidden text ({', '.join(contract.reasons)})")


def describe_quarantine(file_count: int, data_paths: Iterable[Path], member_directory: Path) -> str:
    """Returns a sentence with the command that lists the quarantined files."""
    flags = [f"--directory={member_directory}"] * (member_directory / "member.toml").exists()
    command = shlex.join(["sparsemerge-review", "list", *(f"--data={path}" for path in data_paths), *flags])
    return f"{file_count} quarantined files need approval; review them with `{command}` and any --exclude flags"


def load_approved_keys(member_directory: Path) -> frozenset[str]:
    """Returns the `approval_key` of each approved contract."""
    return frozenset(key for (key,) in _query_rows(member_directory, "SELECT key FROM approvals"))


def load_approvals(member_directory: Path) -> list[Approval]:
    """Returns all approvals, including those of changed, removed and excluded files."""
    rows = _query_rows(member_directory, "SELECT key, path, reasons FROM approvals")
    return [Approval(key, Path(os.fsdecode(path)), tuple(reasons.split())) for key, path, reasons in rows]


def store_approvals(member_directory: Path, approvals: Iterable[Approval]) -> None:
    """Adds all of `approvals` durably, or none."""
    rows = [(key, os.fsencode(path), " ".join(reasons)) for key, path, reasons in approvals]
    with _open_database(member_directory) as database:
        database.executemany("REPLACE INTO approvals VALUES (?, ?, ?)", rows)


def revoke_approvals(member_directory: Path, keys: Iterable[str]) -> None:
    """Deletes all approvals with one of `keys` durably, or none."""
    with _open_database(member_directory) as database:
        database.executemany("DELETE FROM approvals WHERE key = ?", [(key,) for key in keys])


def _query_rows(member_directory: Path, query: str) -> list[Any]:
    if not (member_directory / FILE_NAME).exists():
        return []
    with _open_database(member_directory) as database:
        return database.execute(query).fetchall()


@contextlib.contextmanager
def _open_database(member_directory: Path) -> Iterator[sqlite3.Connection]:
    """Encloses one transaction."""
    if not (path := member_directory / FILE_NAME).exists():
        path.touch(0o600)
    try:
        with contextlib.closing(sqlite3.connect(path, timeout=LOCK_TIMEOUT_SECONDS)) as database, database:
            database.executescript("PRAGMA synchronous = EXTRA; PRAGMA secure_delete = ON")
            (version,) = database.execute("PRAGMA user_version").fetchone()
            if version > FORMAT_VERSION:
                raise SparsemergeError(f"{path} has format version {version}, expected {FORMAT_VERSION}; upgrade")
            if not version:
                database.executescript(SCHEMA)
            yield database
    except sqlite3.OperationalError as error:
        raise SparsemergeError(f"cannot access {path}: {error}") from error
    except sqlite3.DatabaseError as error:
        raise SparsemergeError(f"{path} is damaged: {error}; restore it, or delete it and approve again") from error
