"""Reads the memory and CPU limits of this process's control groups, in versions 1 and 2."""

import contextlib
import math
from collections.abc import Iterator
from pathlib import Path

CGROUP_ROOT = Path("/sys/fs/cgroup")
MEMBERSHIP_PATH = Path("/proc/self/cgroup")
# Each file with a limit, and the counters of memory.stat that the kernel cannot reclaim without swap.
MEMORY_LIMITS = {
    "memory.max": ("anon", "shmem"),
    "memory.high": ("anon", "shmem"),
    "memory.limit_in_bytes": ("total_rss", "total_shmem"),
}
# The files that together contain a quota and its period.
CPU_LIMITS = (("cpu.max",), ("cpu.cfs_quota_us", "cpu.cfs_period_us"))


def read_free_bytes() -> float:
    """Returns the memory that remains below the tightest limit, or infinity."""
    free_bytes = math.inf
    for directory in _iterate_groups("memory"):
        for file_name, counter_names in MEMORY_LIMITS.items():
            with contextlib.suppress(OSError, ValueError):  # Without a limit, the file is absent or has "max".
                limit = int((directory / file_name).read_text())
                counters = dict(line.split() for line in (directory / "memory.stat").read_text().splitlines())
                free_bytes = min(free_bytes, limit - sum(int(counters.get(name, 0)) for name in counter_names))
    return free_bytes


def read_core_quota() -> float:
    """Returns the tightest CPU quota in cores, or infinity."""
    core_count = math.inf
    for directory in _iterate_groups("cpu"):
        for file_names in CPU_LIMITS:
            with contextlib.suppress(OSError, ValueError):
                quota, period = map(int, " ".join((directory / name).read_text() for name in file_names).split())
                if quota > 0:  # Version 1 has -1 for no limit.
                    core_count = min(core_count, quota / period)
    return core_count


def _iterate_groups(controller: str) -> Iterator[Path]:
    """Yields the directories of the process's group and of its ancestors.

    Some may not exist, because a container can have its own group mounted as the root.
    """
    groups = {"": Path(), controller: Path()}  # Version 2 has one hierarchy, which names no controller.
    with contextlib.suppress(OSError):
        for line in MEMBERSHIP_PATH.read_text().splitlines():
            _, controllers, path = line.split(":", 2)
            groups |= dict.fromkeys(groups.keys() & controllers.split(","), Path(path.lstrip("/")))
    for hierarchy, group in groups.items():
        yield from (CGROUP_ROOT / hierarchy / path for path in (group, *group.parents))
