"""Draws a corpus's passages without replacement, across restarts, runs and the processes of torchrun."""

import random
import struct
from collections.abc import Iterator
from pathlib import Path

import filelock

from sparsemerge.documents.corpus import Corpus

FORMAT_VERSION = 1
# The format version, and the key that was drawn last.
POSITION = struct.Struct("<Iq")
LOCK_POLL_SECONDS = 0.0005
KEY_BITS = 63
# This many keys give the number of passages within about 3%.
SAMPLE_SIZE = 1000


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
            (key,) = corpus.list_passages(False, objective, key, 1) or corpus.list_passages(False, objective, limit=1)
            file.seek(0)
            file.write(POSITION.pack(FORMAT_VERSION, key))
        yield key


def estimate_passage_count(corpus: Corpus, objective: str) -> float:
    """Returns the number of training passages, at least 1. A large one follows from the density of the first keys."""
    keys = corpus.list_passages(False, objective, limit=SAMPLE_SIZE)
    return max(1, len(keys)) if len(keys) < SAMPLE_SIZE else SAMPLE_SIZE * 2**KEY_BITS / keys[-1]
