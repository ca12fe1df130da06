"""Joins the fingerprints of the records of each "contract" for a review, which has no corpus."""

import itertools
import sqlite3
from collections.abc import Iterator

from sparsemerge.documents.fingerprints import Fingerprints, decode_fingerprints, join_fingerprints


class RecordGroups(sqlite3.Connection):
    """A temporary database without text. The records of a contract can be anywhere in a collection of any size."""

    def __init__(self) -> None:
        super().__init__("")
        self.execute("CREATE TABLE records (group_key INTEGER, is_used INTEGER, content BLOB)")
        self.execute("CREATE INDEX records_by_group ON records (group_key)")

    def add_record(self, group_key: int, fingerprints: Fingerprints, is_used: bool) -> None:
        """A record `is_used` unless it lacks an approval."""
        self.execute("INSERT INTO records VALUES (?, ?, ?)", [group_key, is_used, fingerprints.tobytes()])

    def iterate_groups(self, is_used: bool) -> Iterator[Fingerprints]:
        """Yields the result of join_fingerprints for each group. With `is_used`, it omits the other records."""
        rows = self.execute(
            "SELECT group_key, content FROM records WHERE is_used >= ? ORDER BY group_key, rowid", [is_used]
        )
        for group_key, group in itertools.groupby(rows, lambda row: row[0]):
            yield join_fingerprints(group_key, [decode_fingerprints(content) for _, content in group])
