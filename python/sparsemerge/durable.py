"""Writes files that survive a crash or a power loss."""

import os
from pathlib import Path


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


def sync_path(path: Path) -> None:
    """Returns once the content of a file, or the entries of a directory, are durable."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
