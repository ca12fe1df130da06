"""Writes files that survive a crash or, with the functions that sync them, a power loss."""

import json
import os
from pathlib import Path

SECTOR_SIZE = 512


def replace_file(path: Path, content: bytes) -> None:
    """Replaces `path` atomically with a file that only its owner can read, and returns once that is durable."""
    temporary_path = path.with_name(f"{path.name}.new")
    temporary_path.touch(0o600)
    with temporary_path.open("wb") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
    temporary_path.replace(path)
    sync_path(path.parent)


def overwrite_json(path: Path, fields: dict[str, object]) -> None:
    """Updates a small file that only its owner can read, in one write, which a killed process cannot interrupt.

    It is not synced. Padding keeps its size constant, which spares the file system the allocation of a block and the
    early write-back that follow a truncation or a replacement.
    """
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o600)
    with os.fdopen(descriptor, "wb") as file:
        file.write(json.dumps(fields).encode().ljust(max(SECTOR_SIZE, os.fstat(descriptor).st_size)))


def sync_path(path: Path) -> None:
    """Returns once the content of a file, or the entries of a directory, are durable."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
