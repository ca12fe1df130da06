"""Erases withdrawn text from the corpora of a member's stopped runs, which no scan of their own would reach."""

import contextlib
import logging
import sqlite3
from collections.abc import Sequence
from pathlib import Path

import filelock

from sparsemerge.documents.corpus_database import CorpusDatabase
from sparsemerge.documents.evaluation_set import record_former_contracts
from sparsemerge.run_directory import EXPERIMENTS_NAME

logger = logging.getLogger(__name__)


def erase_contracts(member_directory: Path, own_path: Path, digests: Sequence[int], key: bytes) -> None:
    """Removes `digests` from each corpus but `own_path` that is not in use. Its next scan reads their files again."""
    paths = [*member_directory.glob("corpus.sqlite"), *member_directory.glob(f"{EXPERIMENTS_NAME}/*/corpus.sqlite")]
    for path in (path for path in paths if digests and path != own_path):
        try:
            with (
                contextlib.suppress(filelock.Timeout),  # Its trainer notices the change.
                filelock.FileLock(path.with_name("corpus.lock"), timeout=0, mode=0o600),
                contextlib.closing(CorpusDatabase(path)) as database,
                database,
            ):
                _delete_contracts(database, digests, key)
        except (sqlite3.DatabaseError, OSError) as error:
            logger.warning("cannot erase withdrawn text from %s: %s; delete that file", path, error)


def _delete_contracts(database: CorpusDatabase, digests: Sequence[int], key: bytes) -> None:
    database.execute("CREATE TEMP TABLE erased (id INTEGER PRIMARY KEY)")
    query = "INSERT OR IGNORE INTO erased SELECT id FROM contracts WHERE digest = ?"
    database.executemany(query, ((digest,) for digest in digests))
    database.execute("UPDATE files SET signature = NULL WHERE id IN (SELECT file FROM copies WHERE contract IN erased)")
    database.execute("DELETE FROM copies WHERE contract IN erased")
    record_former_contracts(database, "id IN erased", key)
    database.execute("DELETE FROM contracts WHERE id IN erased")
