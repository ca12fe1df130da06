"""Accesses files in another thread, so that a mount that hangs is reported and does not delay a stop signal.

Only a fatal signal ends a system call on a hard NFS mount or on FUSE, and Python handles signals in the main thread.
"""

import concurrent.futures
import contextlib
import functools
import itertools
import logging
import os
import queue
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from typing import TypeVar

logger = logging.getLogger(__name__)

# An access counts as blocked after this many polls. Unlike a clock, they do not advance while the process is paused.
BLOCKED_POLL_COUNT, POLL_INTERVAL_SECONDS = 20, 0.25

# map_accesses uses this many threads once two samples of accesses have waited this long for each, as on a file server.
ACCESS_THREAD_COUNT, SAMPLE_LENGTH, MINIMUM_WAIT_SECONDS = 64, 4, 0.0002

Item = TypeVar("Item")
Result = TypeVar("Result")


class AccessThread(threading.Thread):
    """Calls functions in order until it is closed. Unlike an executor's thread, it is not joined at exit.

    Attributes:
        access: A new tuple for each call of record_access.
        was_blocked: Whether an access blocked during the last call_function.
    """

    def __init__(self, logs_blocking: bool = True) -> None:
        super().__init__(daemon=True)
        self._logs_blocking = logs_blocking
        self.access: tuple[str | None] = (None,)
        self.was_blocked = False
        self._jobs = queue.SimpleQueue[Callable[[], None] | None]()
        self.start()

    def run(self) -> None:
        """Overrides Thread.run."""
        while job := self._jobs.get():
            job()

    def close(self) -> None:
        """Ends the thread after the submitted functions, without waiting for them."""
        self._jobs.put(None)

    def submit_function(self, function: Callable[[], Result]) -> concurrent.futures.Future[Result]:
        """Returns at once."""
        future = concurrent.futures.Future[Result]()

        def set_outcome() -> None:
            record_access(None)
            try:
                future.set_result(function())
            except BaseException as error:
                future.set_exception(error)

        self._jobs.put(set_outcome)
        return future

    def call_function(
        self,
        function: Callable[[], Result],
        on_block: Callable[[], None] = lambda: None,
        on_poll: Callable[[], object] = lambda: None,
    ) -> Result:
        """Waits for the result of `function`. For each access that blocks, calls `on_block` and logs the path."""
        future, access, poll_count, self.was_blocked = self.submit_function(function), self.access, 0, False
        while concurrent.futures.wait([future], POLL_INTERVAL_SECONDS).not_done:
            on_poll()
            previous_access, access = access, self.access
            poll_count = poll_count + 1 if access is previous_access else 0
            if poll_count == BLOCKED_POLL_COUNT and access[0] and self._logs_blocking:
                self.was_blocked = True
                on_block()
                logger.warning("waiting for %s, whose file system does not respond; restore or unmount it", access[0])
        return future.result()


# Those of _map_in_threads. Starting one takes as long as several accesses.
_idle_threads = list[AccessThread]()
os.register_at_fork(after_in_child=_idle_threads.clear)


def call_in_access_thread(function: Callable[[], Result]) -> Result:
    """Is AccessThread.call_function in a new thread, unless the current thread is one."""
    if isinstance(threading.current_thread(), AccessThread):
        return function()
    with contextlib.closing(AccessThread()) as thread:
        return thread.call_function(function)


def iterate_in_access_thread(items: Iterator[Result], batch_size: int, path: str | None = None) -> Iterator[Result]:
    """Takes `batch_size` of `items` at a time in a new thread. `path` names the file from which all of them come."""

    def take_batch() -> list[Result]:
        record_access(path)
        return list(itertools.islice(items, batch_size))

    with contextlib.closing(AccessThread()) as thread:
        while batch := thread.call_function(take_batch):
            yield from batch


def map_accesses(function: Callable[[Item], Result], items: Sequence[Item]) -> list[Result]:
    """Returns the result for each item. On a local disk it uses no threads, which would be slower."""
    results, slow_count = list[Result](), 0
    while len(results) < len(items):
        # One slow sample can be a preemption.
        if slow_count >= 2 and len(items) > len(results) + SAMPLE_LENGTH:
            results += _map_in_threads(function, items[len(results) :])
        sample = items[len(results) : len(results) + min(len(results) or SAMPLE_LENGTH // 2, 64)]
        start_time = time.perf_counter() - time.thread_time()
        results += map(function, sample)
        wait_seconds = time.perf_counter() - time.thread_time() - start_time
        slow_count = slow_count + 1 if wait_seconds > MINIMUM_WAIT_SECONDS * len(sample) else 0
    record_access(None)
    return results


def _map_in_threads(function: Callable[[Item], Result], items: Sequence[Item]) -> list[Result]:
    thread_count, caller = min(ACCESS_THREAD_COUNT, len(items) // 2), threading.current_thread()
    bounds = [len(items) * index // thread_count for index in range(thread_count + 1)]
    jobs: list[tuple[AccessThread, concurrent.futures.Future[list[Result]]]] = []
    for start, end in itertools.pairwise(bounds):
        try:
            thread = _idle_threads.pop()
        except IndexError:
            thread = AccessThread()
        jobs.append((thread, thread.submit_function(functools.partial(list, map(function, items[start:end])))))
    for thread, future in jobs:
        while concurrent.futures.wait([future], POLL_INTERVAL_SECONDS / 2).not_done:
            if isinstance(caller, AccessThread):
                caller.access = thread.access
        _idle_threads.append(thread)
    return [result for _, future in jobs for result in future.result()]


def record_access(description: str | None) -> None:
    """Names what the current thread accesses until its next call, usually by a path. None precedes other long work."""
    if isinstance(thread := threading.current_thread(), AccessThread):
        thread.access = (description,)
