"""The SQLite file of a corpus."""

import contextlib
import itertools
import logging
import os
import sqlite3
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from sparsemerge.documents.contracts import decode_record
from sparsemerge.documents.fingerprints import Fingerprints, decode_fingerprints, join_fingerprints

logger = logging.getLogger(__name__)

# The files of a corpus of an earlier version are read again.
FORMAT_VERSION = 10
# The processes that check the files read the corpus while a scan writes it.
LOCK_TIMEOUT_SECONDS = 60
# The rows with Selection.own_comparisons.
COMPARISONS = "settings WHERE name LIKE 'comparison %'"
# The capacity of a slot is a multiple of this, so that a passage of a similar length can reuse it.
SLOT_ALIGNMENT_BYTES = 64
# A row of `contracts` is one distinct text, and `copies` lists the files that hold it. `group_key` is the digest of its
# "contract" field, or else its own digest. `unit` is the `group_key` of the group's representative draft. The first
# row of a group has the group's sketch. A `checksum` identifies the texts from which a sketch or the units were made.
# `dependencies` lists the files on which the contracts of a file depend: itself, and what a web page links.
# `approvals` lists those that they need. A file `is_retried` at each scan if its problem may be temporary.
# Until a scan has applied the exclusions to a contract, its `is_held_out` is NULL: see also documents.evaluation_set.
# A corpus before version 6 lacks these tables. It is rebuilt, and so loses its evaluation set.
VERSION_6_SCHEMA = """
CREATE TABLE files (id INTEGER PRIMARY KEY, path BLOB UNIQUE, signature TEXT, contract_count INTEGER, scan INTEGER);
CREATE TABLE dependencies (file INTEGER REFERENCES files ON DELETE CASCADE, path BLOB, signature TEXT);
CREATE TABLE problems (file INTEGER REFERENCES files ON DELETE CASCADE, kind TEXT, message TEXT);
CREATE TABLE contracts (
    id INTEGER PRIMARY KEY, digest INTEGER UNIQUE, objective TEXT, length INTEGER, group_key INTEGER,
    unit INTEGER, is_held_out INTEGER);
CREATE TABLE copies (
    file INTEGER REFERENCES files ON DELETE CASCADE, contract INTEGER, PRIMARY KEY (file, contract)) WITHOUT ROWID;
CREATE TABLE sketches (
    contract INTEGER PRIMARY KEY REFERENCES contracts ON DELETE CASCADE, checksum INTEGER, sketch BLOB);
CREATE TABLE absent_files (path BLOB UNIQUE);
CREATE TABLE absent_contracts (digest INTEGER PRIMARY KEY, is_held_out INTEGER);
CREATE TABLE grouping (checksum INTEGER);
CREATE TABLE samples (
    contract INTEGER REFERENCES contracts ON DELETE CASCADE, objective TEXT, key INTEGER, text TEXT,
    UNIQUE (contract, key));
CREATE INDEX dependencies_by_file ON dependencies (file);
CREATE INDEX problems_by_file ON problems (file);
CREATE INDEX copies_by_contract ON copies (contract);
CREATE INDEX contracts_by_group ON contracts (objective, group_key);
CREATE VIEW passages AS SELECT samples.rowid AS rowid, file, key, text FROM copies JOIN samples USING (contract);
"""
# The text of a passage is in a row of `slots`, which is overwritten and reused but never deleted or resized. Otherwise
# SQLite would move rows between pages, and leave old copies of them that `secure_delete` does not erase.
VERSION_9_CHANGES = """
ALTER TABLE files ADD COLUMN has_records INTEGER;
ALTER TABLE files ADD COLUMN is_retried INTEGER;
CREATE TABLE approvals (
    file INTEGER REFERENCES files ON DELETE CASCADE, key TEXT, is_given INTEGER, PRIMARY KEY (file, key)) WITHOUT ROWID;
CREATE TABLE fingerprints (contract INTEGER PRIMARY KEY REFERENCES contracts ON DELETE CASCADE, content BLOB);
CREATE TABLE settings (name TEXT PRIMARY KEY, value TEXT);
CREATE TABLE evaluation_contracts (digest INTEGER UNIQUE, objective TEXT, group_key INTEGER, content BLOB);
CREATE TABLE dropped_passages (objective TEXT, key INTEGER, PRIMARY KEY (objective, key)) WITHOUT ROWID;
CREATE TABLE former_contracts (digest INTEGER PRIMARY KEY, content BLOB);
INSERT INTO former_contracts SELECT digest, NULL FROM absent_contracts WHERE NOT is_held_out;
DROP TABLE absent_contracts; DROP TABLE grouping;
DROP TABLE IF EXISTS removed_sketches;
DROP VIEW passages;
ALTER TABLE samples RENAME TO old_samples;
CREATE TABLE samples (
    contract INTEGER REFERENCES contracts ON DELETE CASCADE, objective TEXT, key INTEGER, slot INTEGER,
    byte_count INTEGER, UNIQUE (contract, key));
CREATE TABLE slots (id INTEGER PRIMARY KEY, content BLOB);
CREATE TABLE free_slots (capacity INTEGER, slot INTEGER, PRIMARY KEY (capacity, slot)) WITHOUT ROWID;
CREATE TRIGGER erase_slot AFTER DELETE ON samples BEGIN
    UPDATE slots SET content = zeroblob(length(content)) WHERE id = old.slot;
    INSERT INTO free_slots SELECT length(content), id FROM slots WHERE id = old.slot;
END;
CREATE VIEW passages AS SELECT samples.rowid AS rowid, contract, file, objective, key,
    CAST(substr(content, 1, byte_count) AS TEXT) AS text
    FROM samples CROSS JOIN slots ON slots.id = slot LEFT JOIN copies USING (contract);
"""
# A problem has a `group_key` if it withholds all records of that group. `read_count` counts the added parts of a file
# whose reading was interrupted, and otherwise NULL. Conversations with one digest can differ in their other fields:
# `chat_sources` has the file that supplied the stored ones, and their digest, or 0 without any.
# A record of a group has its pseudonyms in `substitutes`, one per line. A file `lacks_shared_names` if it was read
# without the names that its contracts have in other files. `checksums` identifies the bytes of a document's copies.
VERSION_10_CHANGES = """
ALTER TABLE problems ADD COLUMN group_key INTEGER;
ALTER TABLE files ADD COLUMN read_count INTEGER;
ALTER TABLE files ADD COLUMN lacks_shared_names INTEGER;
ALTER TABLE contracts ADD COLUMN substitutes TEXT;
CREATE INDEX problems_by_group ON problems (group_key) WHERE group_key IS NOT NULL;
CREATE TABLE chat_sources (
    contract INTEGER PRIMARY KEY REFERENCES contracts ON DELETE CASCADE,
    file INTEGER REFERENCES files ON DELETE CASCADE, field_digest INTEGER);
CREATE INDEX chat_sources_by_file ON chat_sources (file);
CREATE TABLE checksums (
    contract INTEGER REFERENCES contracts ON DELETE CASCADE, checksum INTEGER, PRIMARY KEY (contract, checksum))
    WITHOUT ROWID;
DELETE FROM settings WHERE name = 'excluded_texts';
"""
# The journal of a withdrawal has the old text. Its deletion is the commit, and EXTRA makes that deletion durable.
CONNECTION_SETTINGS = """
PRAGMA foreign_keys = ON; PRAGMA secure_delete = ON; PRAGMA journal_mode = DELETE; PRAGMA synchronous = EXTRA;
PRAGMA temp_store = MEMORY; PRAGMA cache_size = -65536;
"""


def read_comparisons(path: Path) -> dict[str, bytes]:
    """Returns the rows of COMPARISONS in the corpus at `path`, if there is one. Writes nothing."""
    if not path.exists():
        return {}
    location = f"{path.absolute().as_uri()}?mode=ro"
    with contextlib.closing(sqlite3.connect(location, LOCK_TIMEOUT_SECONDS, uri=True)) as database:
        is_current = database.execute("PRAGMA user_version").fetchone()[0] == FORMAT_VERSION
        return dict(database.execute(f"SELECT name, value FROM {COMPARISONS}")) if is_current else {}


class CorpusDatabase(sqlite3.Connection):
    """A connection to the file at `path`, which it creates or migrates."""

    def __init__(self, path: Path) -> None:
        self.path = path
        path.touch(0o600)
        super().__init__(path, LOCK_TIMEOUT_SECONDS)
        if (format_version := self.query_number("PRAGMA user_version")) > FORMAT_VERSION:
            raise sqlite3.DatabaseError(f"its format version is {format_version}, expected at most {FORMAT_VERSION}")
        self.executescript(CONNECTION_SETTINGS)
        if format_version == FORMAT_VERSION:
            return
        if format_version:
            logger.info("rebuilding %s from the files, because its format version is %d", path, format_version)
        script = VERSION_9_CHANGES * (format_version < 9) + VERSION_10_CHANGES
        if format_version < 6:
            query = "SELECT type, name FROM sqlite_master WHERE type IN ('table', 'view') ORDER BY rowid DESC"
            script = "".join(f"DROP {kind} {name};" for kind, name in self.execute(query)) + VERSION_6_SCHEMA + script
        with self:
            self.executescript(f"BEGIN; {script} UPDATE files SET signature = NULL")
            if format_version < 9:
                self._move_old_passages()
            self.execute(f"PRAGMA user_version = {FORMAT_VERSION}")

    def _move_old_passages(self) -> None:
        """Deletes each batch at once, so that the next one reuses its pages."""
        query = "SELECT rowid, contract, objective, key, text FROM old_samples ORDER BY rowid LIMIT 1000"
        while rows := self.execute(query).fetchall():
            self.execute("DELETE FROM old_samples WHERE rowid <= ?", [rows[-1][0]])
            for row in rows:
                self.add_passage(*row[1:])
        self.execute("DROP TABLE old_samples")

    def add_passage(self, contract_id: int | None, objective: str, key: int, text: str) -> None:
        """Adds a row to `samples`."""
        byte_count = len(content := text.encode())
        content += bytes(-byte_count % SLOT_ALIGNMENT_BYTES)
        if slot := self.query_number("SELECT min(slot) FROM free_slots WHERE capacity = ?", len(content)):
            self.execute("DELETE FROM free_slots WHERE capacity = ? AND slot = ?", [len(content), slot])
            self.execute("UPDATE slots SET content = ? WHERE id = ?", [content, slot])
        else:
            slot = self.execute("INSERT INTO slots VALUES (NULL, ?)", [content]).lastrowid or 0
        self.execute("INSERT INTO samples VALUES (?, ?, ?, ?, ?)", [contract_id, objective, key, slot, byte_count])

    def query_number(self, query: str, *parameters: object) -> int:
        """Returns the only value of the only row, or 0 for NULL."""
        return self.execute(query, parameters).fetchone()[0] or 0

    def get_setting(self, name: str) -> str:
        """Returns "" if it was never set."""
        return self.execute("SELECT max(value) FROM settings WHERE name = ?", [name]).fetchone()[0] or ""

    def replace_setting(self, name: str, value: str) -> str:
        """Returns the previous result of get_setting."""
        previous = self.get_setting(name)
        self.execute("REPLACE INTO settings VALUES (?, ?)", [name, value])
        return previous

    def iterate_fingerprints(self, condition: str = "TRUE", *parameters: object) -> Iterator[tuple[int, Fingerprints]]:
        """Yields the id and the fingerprints of each row of `contracts` that meets the SQL `condition`."""
        query = "SELECT id, content FROM contracts NOT INDEXED CROSS JOIN fingerprints ON contract = id"
        rows = self.execute(f"{query} WHERE {condition}", parameters)
        return ((contract_id, decode_fingerprints(content)) for contract_id, content in rows)

    def iterate_groups(self, condition: str = "TRUE") -> Iterator[tuple[int, Fingerprints]]:
        """Yields the key and the joined fingerprints of each "contract" with a record that meets SQL `condition`."""
        query = f"""SELECT group_key, content FROM contracts CROSS JOIN fingerprints ON contract = id
            WHERE objective = ? AND group_key IN (
                SELECT group_key FROM contracts NOT INDEXED WHERE group_key != digest AND {condition})
            ORDER BY group_key, id"""
        for objective in ("text", "completion", "chat"):
            for group_key, rows in itertools.groupby(self.execute(query, [objective]), lambda row: row[0]):
                yield group_key, join_fingerprints(group_key, [decode_fingerprints(content) for _, content in rows])

    def list_passage_records(self, contract_id: int) -> list[tuple[int, dict[str, Any]]]:
        """Returns the key and the record of each passage, in the order of the text."""
        query = "SELECT key, objective, text FROM passages WHERE contract = ? GROUP BY rowid ORDER BY rowid"
        return [(key, decode_record(objective, text)) for key, objective, text in self.execute(query, [contract_id])]

    def list_group_passages(self, objective: str, group_key: int) -> list[int]:
        """Returns the keys of the passages of the contracts with `group_key`."""
        query = """SELECT DISTINCT key FROM contracts CROSS JOIN samples ON contract = id
            WHERE contracts.objective = ? AND group_key = ? ORDER BY key"""
        return [key for (key,) in self.execute(query, [objective, group_key])]

    def get_record(self, key: int) -> dict[str, Any]:
        """Returns a passage as {"text"}, or a whole record as {"prompt", "completion"} or {"messages"} with "path"."""
        query = """SELECT objective, text, path FROM passages CROSS JOIN files ON id = file
            WHERE objective IN ('text', 'completion', 'chat') AND key = ? LIMIT 1"""
        objective, text, path = self.execute(query, [key]).fetchone()
        return decode_record(objective, text) | ({} if objective == "text" else {"path": os.fsdecode(path)})
