"""Tells the monitor which passages the processes of a trainer have read, so that it checks their files first."""

import contextlib
import fcntl
import itertools
import os
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import IO, Any

from sparsemerge.documents.corpus import Corpus

FILE_NAME = "read-passages"
# A key, and whether it is of the evaluation set.
ENTRY = struct.Struct("<q?")
# What the residual has of earlier passages has mostly been sent or has decayed.
MAXIMUM_RECENT_COUNT = 20_000


class TrainingCorpus(Corpus):
    """A corpus that logs each passage that is read."""

    def get_record(self, key: int) -> dict[str, Any]:
        """Overrides Corpus.get_record."""
        query = """SELECT is_held_out > 0 FROM samples CROSS JOIN contracts ON id = contract
            WHERE samples.objective IN ('text', 'completion', 'chat') AND key = ? LIMIT 1"""
        record = super().get_record(key)
        with _lock_log(self.path.with_name(FILE_NAME)) as file:
            file.write(ENTRY.pack(key, self.query_number(query, key)))
        return record


class PassageLog:
    """Reads the log in `run_directory`. Only one process does.

    Attributes:
        held_out_keys: The trainer reads these passages once, and evaluates each version on them.
    """

    def __init__(self, run_directory: Path) -> None:
        self._path = run_directory / FILE_NAME
        self.held_out_keys, self._recent_keys = set[int](), dict[int, None]()
        with _lock_log(self._path) as file:
            file.truncate(0)

    def take_new_keys(self) -> list[int]:
        """Empties the file, and returns its keys. Raises struct.error after a short write, so that a scan follows."""
        with _lock_log(self._path) as file:
            content = file.read()
            file.truncate(0)
        entries = list(ENTRY.iter_unpack(content))
        for key, is_held_out in entries:
            self.held_out_keys.update([key] * is_held_out)
            self._recent_keys[key] = self._recent_keys.pop(key, None)
        if len(self._recent_keys) > 2 * MAXIMUM_RECENT_COUNT:
            self._recent_keys = dict.fromkeys(reversed(self.list_recent_keys()))
        return [key for key, _ in entries]

    def list_recent_keys(self) -> list[int]:
        """Returns the last MAXIMUM_RECENT_COUNT keys of take_new_keys, the newest first."""
        return list(itertools.islice(reversed(self._recent_keys), MAXIMUM_RECENT_COUNT))


@contextlib.contextmanager
def _lock_log(path: Path) -> Iterator[IO[bytes]]:
    with os.fdopen(os.open(path, os.O_RDWR | os.O_CREAT | os.O_APPEND, 0o600), "r+b", buffering=0) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        try:
            yield file
        finally:
            fcntl.flock(file, fcntl.LOCK_UN)  # A forked process can share the descriptor.
