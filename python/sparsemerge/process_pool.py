"""A pool of forked processes that never outlive their parent."""

import gc
import multiprocessing
import os
import signal
import threading
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor

from sparsemerge.container_limits import read_core_quota


def count_cores() -> int:
    """Returns the number of cores that this process can keep busy within its affinity and its container's quota."""
    core_count = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    return max(1, int(min(core_count, read_core_quota())))


def create_process_pool(process_count: int, initialize: Callable[[], None] | None = None) -> ProcessPoolExecutor:
    """Returns a pool that forks all its processes at its first job. Each of them calls `initialize`."""
    return ProcessPoolExecutor(process_count, multiprocessing.get_context("fork"), initialize_process, (initialize,))


def initialize_process(initialize: Callable[[], None] | None = None) -> None:
    """Prepares a forked process, so that it exits with its parent, and then calls `initialize`."""
    gc.freeze()  # Collections would otherwise traverse, and so copy, every inherited object.
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The parent handles Ctrl-C and shuts the pool down.
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    threading.Thread(target=_exit_with_parent, daemon=True).start()
    if initialize:
        initialize()


def _exit_with_parent() -> None:
    """After a SIGKILL of the parent, an idle process would otherwise keep the parent's file locks for ever."""
    parent = multiprocessing.parent_process()
    assert parent is not None
    parent.join()
    os._exit(1)
