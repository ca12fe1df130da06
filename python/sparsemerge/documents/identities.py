"""Signed 64-bit hashes that identify a file or directory. They are stored, so a change needs a new format."""

import ctypes
import hashlib
import os
import re
import stat
import struct

from sparsemerge.documents.exclusions import Exclusion, compile_wildcards, list_spellings

# Python's os.stat lacks the birth time on Linux. The layout of struct statx is the same on all architectures.
_STATX = getattr(ctypes.CDLL(None), "statx", None)
AT_FDCWD, STATX_BTIME, STATX_SIZE, STATX_BTIME_OFFSET = -100, 0x800, 256, 80


def compute_identity(path: str, status: os.stat_result) -> int:
    """Is equal for all links to one inode. Without a birth time, a directory has only its path identity."""
    if birth_time := _get_birth_time(path):
        return compute_hash(status.st_ino, birth_time)
    if stat.S_ISREG(status.st_mode):  # A later file can reuse the inode.
        return compute_hash(status.st_ino, status.st_size, status.st_mtime_ns)
    return compute_path_identity(path)


def compute_path_identity(real_path: str) -> int:
    """Identifies a file that a save has replaced by another inode, as word processors do."""
    return compute_hash("path", real_path)


def compute_version(path: str, status: os.stat_result, *settings: object) -> int:
    """Identifies this version of a file, in the format that the suffix of `path` gives, together with `settings`."""
    suffix = path.rpartition("/")[2].partition(".")[2]
    return compute_hash(settings, suffix, status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns)


def list_legacy_identities(real_root: str, path: str, status: os.stat_result, migration_time: int) -> list[int]:
    """Returns the hashes by which release 0.5.0, which stored no fingerprints, recognized moved files and copies."""
    name, birth_time = path.rpartition("/")[2], _get_birth_time(path)
    hashes = [compute_path_identity(path.removeprefix(f"{real_root}/"))]
    if stat.S_ISREG(status.st_mode) and status.st_size:
        copied = [*hashes, compute_path_identity(path), compute_hash(status.st_ino, birth_time)]
        hashes += [compute_hash("copy", identity) for identity in copied]
        hashes += [compute_hash(name, status.st_size), compute_hash(status.st_size, status.st_mtime_ns // 1000)]
        hashes += [compute_hash(status.st_ino, name)]
        if status.st_ctime_ns < migration_time:  # A name alone identified a file only until the next scan.
            hashes += [compute_hash("name", real_root, name), compute_hash("birth", real_root, birth_time)]
    return hashes


def match_legacy_remainder(exclusion: Exclusion, parent_identity: int, name: str) -> bool:
    """Reports whether `name` matches the end of a pattern that release 0.5.0 stored for its directory."""
    return compute_hash("remainder", parent_identity, "") in exclusion.identities and any(
        compute_hash("remainder", parent_identity, suffix) in exclusion.identities
        and any(map(compile_wildcards([suffix]).match, list_spellings(name)))
        for form in exclusion.forms
        for suffix in (form[match.end() :] for match in re.finditer(r"(?<=/)|(?=\*)", form))
    )


def compute_hash(*values: object) -> int:
    """Depends on the `ascii` form of `values`."""
    return int.from_bytes(hashlib.blake2b(ascii(values).encode(), digest_size=8).digest(), signed=True)


def _get_birth_time(path: str) -> int:
    """Returns nanoseconds, or 0 if the file system does not report them."""
    buffer = ctypes.create_string_buffer(STATX_SIZE)
    if not _STATX or _STATX(AT_FDCWD, os.fsencode(path), 0, STATX_BTIME, buffer):
        return 0
    (mask,), (seconds, nanoseconds) = (
        struct.unpack_from("I", buffer),
        struct.unpack_from("qI", buffer, STATX_BTIME_OFFSET),
    )
    return seconds * 10**9 + nanoseconds if mask & STATX_BTIME else 0
