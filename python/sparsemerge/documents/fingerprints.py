"""Recognizes a file under another path by its metadata. Fingerprints are stored, so a change needs a new format."""

import ctypes
import dataclasses
import hashlib
import os
import stat
import struct

# Python's os.stat lacks the birth time on Linux. The layout of struct statx is the same on all architectures.
_STATX = getattr(ctypes.CDLL(None), "statx", None)
AT_FDCWD, STATX_BTIME, STATX_SIZE, STATX_BTIME_OFFSET = -100, 0x800, 256, 80


@dataclasses.dataclass(frozen=True)
class Fingerprints:
    """Signed 64-bit hashes of the metadata of one file or directory.

    Attributes:
        identity: Equal for all links to one inode, and for its versions in the snapshots of a file system.
        traits: A move to another file system, or on one without birth times, preserves at least one. So does a copy.
        birth_time: In nanoseconds, or 0 if the file system does not report it.
        change_time: In nanoseconds. A move updates it.
        device: Differs in each snapshot, and can change with each mount.
        modification_time: In nanoseconds.
        size: In bytes.
    """

    identity: int
    traits: tuple[int, ...]
    birth_time: int
    change_time: int
    device: int
    modification_time: int
    size: int

    @property
    def is_permanent(self) -> bool:
        """Whether `identity` includes the birth time. Otherwise a later file can reuse it."""
        return bool(self.birth_time)


def compute_fingerprints(real_path: str) -> Fingerprints:
    """Does not open the file. Raises OSError."""
    status, birth_time, name = os.lstat(real_path), _get_birth_time(real_path), real_path.rpartition("/")[2]
    traits: list[tuple[object, ...]] = []
    if stat.S_ISREG(status.st_mode) and status.st_size:
        traits = [(name, status.st_size), (status.st_size, status.st_mtime_ns // 1000)]
        traits += [] if birth_time else [(status.st_ino, name)]
    identity = _compute_hash((status.st_ino, birth_time or status.st_dev))
    trait_hashes = tuple(map(_compute_hash, traits))
    return Fingerprints(
        identity, trait_hashes, birth_time, status.st_ctime_ns, status.st_dev, status.st_mtime_ns, status.st_size
    )


def compute_path_identity(real_path: str) -> int:
    """Identifies a file that a save has replaced by another inode, as word processors do."""
    return _compute_hash(("path", real_path))


def compute_relative_identity(real_root: str, real_path: str) -> int:
    """Is a path identity that survives a change of `real_root`, if `real_path` is below it."""
    return compute_path_identity(real_path.removeprefix(f"{real_root}/"))


def compute_remainder_identity(identity: int, remainder: str) -> int:
    """Identifies a directory together with the part of a pattern that its entries must match."""
    return _compute_hash(("remainder", identity, remainder))


def compute_name_trait(real_root: str, real_path: str) -> int:
    """Is all that remains of a file below `real_root` that is moved and then replaced by a save."""
    return _compute_hash(("name", real_root, real_path.rpartition("/")[2]))


def compute_occurrence_trait(name_trait: int, index: int) -> int:
    """Records that more than `index` covered files have a name. For `index` 0 it is `name_trait`."""
    return name_trait ^ index


def compute_birth_trait(real_root: str, birth_time: int) -> int:
    """Also survives a new name if the save keeps the birth time, as Word's does on a Windows or macOS share."""
    return _compute_hash(("birth", real_root, birth_time))


def compute_copy_identities(real_root: str, real_path: str, fingerprints: Fingerprints) -> list[int]:
    """Identifies a copy of a covered file, also after an edit or a move, without equaling its own identities."""
    identities = [compute_path_identity(real_path), compute_relative_identity(real_root, real_path)]
    identities += [fingerprints.identity] if fingerprints.is_permanent else []
    return [_compute_hash(("copy", identity)) for identity in identities]


def compute_file_identity(real_path: str, fingerprints: Fingerprints) -> int:
    """Identifies a file with traits across mounts. Without birth times, that takes both its path and its inode."""
    if fingerprints.is_permanent:
        return fingerprints.identity
    return _compute_hash(("file", real_path, fingerprints.traits[-1]))


def compute_original_identity(file_identity: int, trait: int) -> int:
    """Identifies a file that had `trait` before an exclusion recorded it, so that `trait` does not make it a copy."""
    return _compute_hash(("original", file_identity, trait))


def compute_original_marker(value: int) -> int:
    """Records that an original has had `value` as a trait, as its file identity or as its relative identity."""
    return _compute_hash(("original", value))


def compute_covered_marker(real_root: str, real_path: str) -> int:
    """Records that a covered file has had this path below any `real_root`. It does not cover that path."""
    return _compute_hash(("covered", real_path.removeprefix(f"{real_root}/")))


def compute_version_identity(identity: int, trait: int) -> int:
    """Records that the file or path with `identity` has had `trait`. Both arguments are hashes already."""
    return identity ^ trait


def compute_state_hash(real_path: str, fingerprints: Fingerprints) -> int:
    """Changes with the path, birth time, size or modification time, but not with a mount or a permission."""
    return _compute_hash(("state", real_path, fingerprints.birth_time, fingerprints.traits[:2]))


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


def _compute_hash(values: tuple[object, ...]) -> int:
    return int.from_bytes(hashlib.blake2b(ascii(values).encode(), digest_size=8).digest(), signed=True)
