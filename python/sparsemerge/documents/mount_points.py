"""Tells a share that is not mounted from an empty directory."""

import os
import re
from pathlib import Path

from sparsemerge.documents.access_thread import record_access

FSTAB_PATH = Path("/etc/fstab")


def list_mount_points() -> set[str]:
    """Returns the directories in FSTAB_PATH, whether they are mounted or not."""
    try:
        rows = [line.split() for line in FSTAB_PATH.read_bytes().splitlines()]
    except OSError:
        return set()
    paths = (os.fsdecode(row[1]) for row in rows if row[1:] and not row[0].startswith(b"#"))
    return {os.path.normpath(re.sub(r"\\([0-7]{3})", lambda match: chr(int(match[1], 8)), path)) for path in paths}


def is_unmounted(mount_point: str) -> bool:
    """A bind mount can have the device of its parent, so a directory with entries counts as mounted."""
    record_access(mount_point)
    try:
        return not (os.path.ismount(mount_point) or any(Path(mount_point).iterdir()))
    except OSError:  # The walk reports it.
        return True
