"""Erases withdrawn text from the corpora of a member's stopped runs, which no scan of their own would reach."""

import contextlib
import logging
import sqlite3
from collections.abc import Sequence
from pathlib import Path

import filelock

from sparsemerge.documents.corpus_database import CorpusDatabase
from sparsemerge.documents.evaluation_set import record_former_contracts
from sparsemerge.documents.text_matcher import TextMatcher
from sparsemerge.run_directory import EXPERIMENTS_NAME

logger = logging.getLogger(__name__)


def erase_contracts(
    member_directory: Path, own_path: Path, digests: Sequence[int], matcher: TextMatcher, key: bytes
) -> None:
    """Removes `digests`, and what overlaps `matcher`, from each corpus but `own_path` that is not in use.

    Its next scan reads their files again.
    """
    paths = [*member_directory.glob("corpus.sqlite"), *member_directory.glob(f"{EXPERIMENTS_NAME}/*/corpus.sqlite")]
    for path in (path for path in paths if (digests or matcher.groups) and path != own_path):
        try:
            with (
                contextlib.suppress(filelock.Timeout),  # Its trainer notices the change.
                filelock.FileLock(path.with_name("corpus.lock"), timeout=0, mode=0o600),
                contextlib.closing(CorpusDatabase(path)) as database,
                database,
            ):
                _delete_contracts(database, digests, matcher, key)
        except (sqlite3.DatabaseError, OSError) as error:
            logger.warning("cannot erase withdrawn text from %s: %s; delete that file", path, error)


def _delete_contracts(database: CorpusDatabase, digests: Sequence[int], matcher: TextMatcher, key: bytes) -> None:
    database.execute("CREATE TEMP TABLE erased (id INTEGER PRIMARY KEY)")
    query = "INSERT OR IGNORE INTO erased SELECT id FROM contracts WHERE digest = ?"
    database.executemany(query, ((digest,) for digest in digests))
    hits = matcher.index.select_hits(database.iterate_fingerprints()) if matcher.groups else ()
    rows = [(contract_id,) for contract_id, fingerprints in hits if matcher.describe_overlap(fingerprints)]
    database.executemany("INSERT OR IGNORE INTO erased VALUES (?)", rows)
    database.execute("UPDATE files SET signature = NULL WHERE id IN (SELECT file FROM copies WHERE contract IN erased)")
    database.execute("DELETE FROM copies WHERE contract IN erased")
    record_former_contracts(database, "id IN erased", key)
    database.execute("DELETE FROM contracts WHERE id IN erased")
