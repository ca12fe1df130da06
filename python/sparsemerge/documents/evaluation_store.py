"""Keeps the evaluation set in the member directory, so that all runs share it and it outlasts a corpus."""

import contextlib
import json
import sqlite3
from collections.abc import Iterator
from pathlib import Path

import filelock

from sparsemerge.documents.corpus_database import CorpusDatabase
from sparsemerge.durable import replace_file
from sparsemerge.errors import SparsemergeError

FILE_NAME, FORMAT_VERSION = "evaluation-set.json", 1
PRODUCTION_TIMEOUT_SECONDS = 3600
SELECT_ROWS = "SELECT digest, objective, group_key, content FROM evaluation_contracts ORDER BY digest"

Row = tuple[int, str, int, bytes]  # Of `evaluation_contracts`.


@contextlib.contextmanager
def share_evaluation_set(database: CorpusDatabase, directory: Path, key_digest: str) -> Iterator[list[Row] | None]:
    """Encloses a transaction of `database`, whose set it stores before the commit. Yields the stored set, if any.

    An experiment stores only a first set. Later changes stay in its corpus, because production may have other data.
    """
    path = directory / FILE_NAME
    with filelock.FileLock(f"{path}.lock", mode=0o600), database:
        stored_rows = _read_file(path, key_digest)
        is_experiment = database.path.parent != directory
        if stored_rows is None and is_experiment:
            stored_rows = _read_corpus(directory, key_digest)
        yield stored_rows
        if is_experiment and stored_rows:
            return
        if (rows := database.execute(SELECT_ROWS).fetchall()) != (stored_rows or []):
            contracts = [[*row[:3], row[3].hex()] for row in rows]
            content = {"format_version": FORMAT_VERSION, "key_digest": key_digest, "contracts": contracts}
            replace_file(path, json.dumps(content).encode())


def _read_file(path: Path, key_digest: str) -> list[Row] | None:
    """Returns None if it is missing, or if its fingerprints have a lost key."""
    try:
        content = json.loads(path.read_bytes())
        if (version := content["format_version"]) != FORMAT_VERSION:
            raise SparsemergeError(f"{path} has format version {version}, expected {FORMAT_VERSION}; upgrade")
        rows = [(digest, objective, key, bytes.fromhex(text)) for digest, objective, key, text in content["contracts"]]
        return rows if content["key_digest"] == key_digest else None
    except FileNotFoundError:
        return None
    except (ValueError, LookupError, TypeError) as error:
        raise SparsemergeError(f"{path} is damaged: {error}; delete it to rebuild it from the corpus") from error


def _read_corpus(directory: Path, key_digest: str) -> list[Row] | None:
    """Returns the set of the production run, which takes precedence over that of an experiment."""
    if not (path := directory / "corpus.sqlite").exists():
        return None
    with (
        contextlib.suppress(sqlite3.DatabaseError),  # It is damaged, or predates these tables.
        contextlib.closing(sqlite3.connect(path, PRODUCTION_TIMEOUT_SECONDS)) as database,
    ):
        if database.execute("SELECT 1 FROM settings WHERE name = 'key' AND value = ?", [key_digest]).fetchone():
            return database.execute(SELECT_ROWS).fetchall() or None
    return None
