"""Exchanges deltas, tasks and vectors with the agent in the background, so that training never waits for them."""

import concurrent.futures
import contextlib
import logging
import time
from collections.abc import Callable
from concurrent.futures import CancelledError, Future
from typing import Any

import torch

from sparsemerge.agent.client import ObsoleteTaskError, Task
from sparsemerge.agent.prefetch import Prefetcher, run_in_background
from sparsemerge.agent.progress import format_counters, show_downloads
from sparsemerge.errors import RunReplacedError, SparsemergeError
from sparsemerge.training.interrupts import InterruptMonitor
from sparsemerge.training.processes import get_rank, run_on_main, share_vectors
from sparsemerge.training.shared_agent import SharedAgent

logger = logging.getLogger(__name__)

# A loop that is left waits this long for the agent to accept its last delta, which needs the cluster.
CLOSE_TIMEOUT_SECONDS = 30
MONITOR_POLL_SECONDS = 0.1
COUNTER_INTERVAL_SECONDS = 60


class _ContractChangeError(Exception):
    """A delta was not submitted, because the trainer's thread must first scan the contracts."""


class Pipeline:
    """Every process makes the same calls and gets the same results. Only the main process has threads.

    Args:
        agent: The member's agent.
        task: The first task.
        needs_version: Says by a version's number whether its own weights are needed.

    Attributes:
        task: The newest task that was received.
        has_task: False from a submission until the next task is received.
        is_delta_discarded: Whether the agent refused the delta before `task` as obsolete.
        check_seconds: How long the check of the contracts has delayed the last delta.
    """

    def __init__(self, agent: SharedAgent, task: Task, needs_version: Callable[[int], bool]) -> None:
        self.task = task
        self.has_task, self.is_delta_discarded = True, False
        self.check_seconds = self._counter_time = 0.0
        self._agent = agent
        self._needs_version = needs_version
        self._end_time = time.monotonic() + task.training_seconds
        self._prefetcher: Prefetcher | None = None
        self._submission_end: Future[None] | None = None
        self._next_task: Future[tuple[Task, float, bool]] = Future()
        self._is_closed = False
        self.interrupts = InterruptMonitor()

    def __enter__(self) -> None:
        pass

    def __exit__(self, exception_type: type[BaseException] | None, *details: object) -> None:
        """Stops fetching, and completes a submission that is in progress unless the process was interrupted."""
        if self._prefetcher:
            self._prefetcher.stop_fetching()
        # A long poll outlasts the context. It must not retain the model through the callback or a stored traceback.
        self._prefetcher, self._needs_version = None, lambda _: False
        if self._submission_end and exception_type is not KeyboardInterrupt and not self.interrupts.is_interrupted:
            concurrent.futures.wait([self._submission_end], CLOSE_TIMEOUT_SECONDS)
        self._is_closed = True

    def get_remaining_seconds(self) -> float:
        """Returns the time until the task's submission or, without a task, until training must pause."""
        return run_on_main(lambda: self._end_time - time.monotonic())

    def submit_delta(self, fields: dict[str, Any], prefetched_version: int | None) -> None:
        """Starts to check the contracts, to submit the task's `result_path` with `fields`, and to await the next task.

        Vectors are fetched from `prefetched_version` on. If that is None, call wait_for_vectors after receive_task.
        """
        self.has_task, self._end_time = False, time.monotonic() + self.task.overlap_seconds
        if get_rank() == 0:
            self._submission = fields, prefetched_version
            self.interrupts.is_interrupted = False  # The loop body has handled an earlier interrupt.
            self._start_submission(is_checked=False)

    def _start_submission(self, is_checked: bool) -> None:
        task, (fields, prefetched_version) = self.task, self._submission
        connection, prefetcher = self._agent.get_connection(), self._replace_prefetcher()

        def send_request() -> None:
            self._check_open()
            connection.client.submit_delta(task, **fields)

        def send_delta() -> bool:
            if not is_checked:
                start_time, is_changed = time.monotonic(), self._agent.find_contract_change()
                self.check_seconds = time.monotonic() - start_time
                if is_changed:
                    raise _ContractChangeError
            try:
                connection.repeat_request(send_request)
            except ObsoleteTaskError as error:
                logger.warning("round %d is discarded: %s", task.round, error)
                return False
            if prefetched_version is not None:
                prefetcher.start_fetching(prefetched_version)
            counters = ""
            if time.monotonic() >= self._counter_time:
                counters = "; " + format_counters(connection.repeat_request(connection.client.get_status))
                self._counter_time = time.monotonic() + COUNTER_INTERVAL_SECONDS
            logger.info("round %d: trained %d steps%s", task.round, fields["step_count"], counters)
            return True

        def send_and_wait() -> tuple[Task, float, bool]:
            try:
                is_accepted = send_delta()
            finally:
                submission_end.set_result(None)
            return self._wait_for_task(task if is_accepted else None)

        self._submission_end = submission_end = Future[None]()
        self._next_task = run_in_background(send_and_wait)

    def skip_submission(self) -> None:
        """Starts to await the next task, whose delta will include the change of this one."""
        task, self.has_task, self._end_time = self.task, False, time.monotonic() + self.task.overlap_seconds
        if get_rank() == 0:
            self._next_task = run_in_background(lambda: self._wait_for_task(task))

    def _wait_for_task(self, previous: Task | None) -> tuple[Task, float, bool]:
        """Returns the next task, its end, and whether the training for `previous` is discarded, as with None."""
        try:
            task = self._agent.get_connection().wait_for_task(previous, self._check_open)
        except ObsoleteTaskError as error:
            if not previous:
                raise
            logger.warning("round %d is discarded: %s", previous.round, error)
            return self._wait_for_task(None)
        return task, time.monotonic() + task.training_seconds, not previous

    def _check_open(self) -> None:
        if self._is_closed:  # The next Pipeline can get the same task, and write another delta to its file.
            raise CancelledError

    def receive_task(self, is_required: bool = True) -> bool:
        """Returns whether the task after the last submission has arrived, after waiting for it if `is_required`."""

        def get_outcome() -> tuple[Task, float, bool] | None:
            if not (is_required or self._next_task.done()):
                return None
            if not self._next_task.done():  # On a terminal, show_downloads starts a thread.
                with show_downloads(self._agent.get_connection().client):
                    while concurrent.futures.wait([self._next_task], MONITOR_POLL_SECONDS).not_done:
                        self._agent.resolve_change()
            with contextlib.suppress(_ContractChangeError):
                return self._next_task.result()
            assert self._agent.monitor
            self._agent.monitor.check_contracts()
            self._start_submission(is_checked=True)
            return get_outcome()

        if outcome := run_on_main(get_outcome):
            if outcome[0].run_id != self.task.run_id:
                raise RunReplacedError
            self.task, self._end_time, self.is_delta_discarded = outcome
        self.has_task = bool(outcome)
        return self.has_task

    def wait_for_vectors(self, minimum_version: int) -> None:
        """Returns once take_vectors has a start point of at least `minimum_version`, and fetches the later ones."""

        def fetch_vectors() -> None:
            prefetcher = self._replace_prefetcher()
            prefetcher.start_fetching(prefetcher.fetch_vectors(minimum_version))

        run_on_main(fetch_vectors)

    def take_vectors(self) -> dict[str, tuple[int, torch.Tensor]]:
        """Returns the version and the values of each new vector, under prefetch.START, PREVIEW or VERSION."""
        if self._is_closed:
            raise SparsemergeError("the iterator of iterate_rounds is closed; train each round inside its for loop")
        return share_vectors(self._prefetcher.take_vectors if self._prefetcher else dict)

    def _replace_prefetcher(self) -> Prefetcher:
        if self._prefetcher:
            self._prefetcher.stop_fetching()
        self._prefetcher = Prefetcher(self._agent.get_connection(), self.task.run_id, self._needs_version)
        return self._prefetcher
