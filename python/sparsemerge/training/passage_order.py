"""Draws a corpus's passages without replacement, across restarts, runs and the processes of torchrun."""

import contextlib
import itertools
import json
import random
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import filelock

from sparsemerge.documents.corpus import Corpus
from sparsemerge.durable import overwrite_json
from sparsemerge.training.settings import list_record_kinds

FORMAT_VERSION = 1
# The format version, and the key that was drawn last.
POSITION = struct.Struct("<Iq")
LOCK_POLL_SECONDS = 0.0005
KEY_BITS = 63
# This many keys give the number of passages within about 3%.
SAMPLE_SIZE = 1000


def list_passages(corpus: Corpus, is_held_out: bool, objective: str, limit: int, **options: Any) -> list[int]:
    """Is Corpus.list_passages over all kinds of records in `objective`. Keys are hashes, so the kinds interleave."""
    lists = (corpus.list_passages(is_held_out, kind, limit=limit, **options) for kind in list_record_kinds(objective))
    return sorted(itertools.chain(*lists))[:limit]


def iterate_passage_keys(corpus: Corpus, objective: str, position_path: Path) -> Iterator[int]:
    """Yields the training passages in the cyclic order of their keys, which are hashes and survive changes of the data.

    All iterators with one `position_path` share the cycle. Without a valid file, it starts at a random key.
    """
    lock = filelock.FileLock(f"{position_path}.lock", mode=0o600)
    position_path.touch(0o600)
    while True:
        with lock.acquire(poll_interval=LOCK_POLL_SECONDS), position_path.open("r+b") as file:
            version, key = POSITION.unpack(file.read(POSITION.size).ljust(POSITION.size))
            key = key if version == FORMAT_VERSION else random.SystemRandom().getrandbits(KEY_BITS)
            (key,) = list_passages(corpus, False, objective, 1, after=key) or list_passages(corpus, False, objective, 1)
            file.seek(0)
            file.write(POSITION.pack(FORMAT_VERSION, key))
        yield key


def estimate_passage_count(corpus: Corpus, objective: str) -> float:
    """Returns the number of training passages, at least 1. A large one follows from the density of the first keys."""
    keys = list_passages(corpus, False, objective, SAMPLE_SIZE)
    return max(1, len(keys)) if len(keys) < SAMPLE_SIZE else SAMPLE_SIZE * 2**KEY_BITS / keys[-1]


class PositionCheckpoint:
    """Makes the passages of a round that the agent never accepted unused again. Only the main process needs one.

    Each method takes the agent's current status. Like the position, the checkpoint may be lost.
    """

    def __init__(self, position_path: Path) -> None:
        self._position_path = position_path
        self._path = position_path.with_suffix(".round.position")
        self._start = ""

    def restore_position(self, status: dict[str, Any]) -> None:
        """Precedes the first passage, and rewinds the position to the end of the last accepted round."""
        self._position_path.touch(0o600)
        with contextlib.suppress(FileNotFoundError, ValueError):
            fields = json.loads(self._path.read_bytes())
            if fields["format_version"] == FORMAT_VERSION:
                is_lost = fields["previous_delta"] == [status.get("run_id"), status["accepted_sequence"]]
                self._position_path.write_bytes(bytes.fromhex(fields["start" if is_lost else "end"]))
        self._start = self._position_path.read_bytes().hex()
        self.record_round(status)

    def record_round(self, status: dict[str, Any]) -> None:
        """Follows the last step of a round, and precedes its submission."""
        end = self._position_path.read_bytes().hex()
        previous_delta = [status.get("run_id"), status["accepted_sequence"]]
        fields = {"format_version": FORMAT_VERSION, "previous_delta": previous_delta, "start": self._start, "end": end}
        overwrite_json(self._path, fields)
        self._start = end
