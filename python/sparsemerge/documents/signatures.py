"""Detects by its status whether a file has changed. Signatures are stored, so a change needs a new corpus format."""

import functools
import os
import stat
import zlib
from collections.abc import Callable, Sequence

from sparsemerge.documents import storage
from sparsemerge.documents.access_thread import map_accesses, record_access


def list_signatures(paths: Sequence[bytes]) -> list[str]:
    """Is get_signature for each of `paths`, in parallel on a file server."""

    @functools.cache
    def resolve_directory(directory: bytes) -> bytes:
        """Is os.path.realpath, with one access for each directory instead of one for each of its components."""
        parent, _, name = directory.rpartition(b"/")
        if not parent or name in (b"", b".", b"..") or os.path.islink(directory):  # noqa: PTH114
            return os.path.realpath(directory)
        return b"/".join([resolve_directory(parent).rstrip(b"/"), name])

    return map_accesses(lambda path: get_signature(path, resolve_directory), paths)


def get_signature(path: bytes, resolve_directory: Callable[[bytes], bytes] = os.path.realpath) -> str:
    """Includes the real location, because a file keeps its status when its directory is moved behind a link."""
    record_access(os.fsdecode(path))
    try:
        status, location = storage.get_status(path), resolve_directory(path.rpartition(b"/")[0])
        if stat.S_ISLNK(status.st_mode):
            status = os.lstat(location := os.path.realpath(path))
    except OSError:
        return ""  # read_file reports the cause.
    return f"{status.st_size} {status.st_mtime_ns} {status.st_ctime_ns} {zlib.crc32(location)}"
