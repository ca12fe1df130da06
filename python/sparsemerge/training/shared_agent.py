"""The requests of all of a member's processes to its one agent."""

import contextlib
import functools
import itertools
import logging
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, Protocol, TypeVar

from sparsemerge.agent.client import AgentClient, ObsoleteTaskError, Run, Task
from sparsemerge.agent.connection import AgentConnection
from sparsemerge.agent.prefetch import run_in_background
from sparsemerge.agent.progress import show_downloads
from sparsemerge.agent.send_barrier import SendBarrier
from sparsemerge.documents.exclusion_store import EXCLUSIONS_FILE_NAME
from sparsemerge.errors import RevokedError
from sparsemerge.privacy.ledger import lock_ledger
from sparsemerge.privacy.withdrawal import DISCARD_REQUEST_FILE_NAME
from sparsemerge.training.processes import run_on_main

logger = logging.getLogger(__name__)

Result = TypeVar("Result")

UNDECIDED_POLL_SECONDS = 10


class ContractMonitor(Protocol):
    """Detects that what was trained or evaluated so far must not be sent."""

    def find_change(self) -> bool:
        """Precedes each delta and each loss, in any thread. Returns False only if check_contracts would do nothing."""

    def check_contracts(self) -> None:
        """Handles a change in the trainer's thread, and raises if a contract was withdrawn."""

    def resolve_change(self) -> None:
        """Is called repeatedly during a wait for a task, and raises likewise."""


class SharedAgent:
    """Every process makes the same calls. The main process sends the requests, and repeats them through outages.

    Until the first request for a task the agent sends nothing, because the caller may still add a restriction.

    Attributes:
        monitor: The main process's monitor of the contracts, if there is one.
    """

    def __init__(self, member_directory: Path, experiment: str = "") -> None:
        self._client = AgentClient(member_directory, experiment)
        self._connection: AgentConnection | None = None
        self._barrier = SendBarrier(self._client.run_directory)
        self.monitor: ContractMonitor | None = None
        self._final_reports: list[Callable[[], None]] = []
        self._is_undecided = False
        run_on_main(self._open_connection)

    def close(self, cause: str = "") -> None:
        """Stops the agent if this process started it. `cause` is that of AgentClient.announce_absence."""
        if self._connection:
            self._connection.close(cause)
        self._barrier.release()

    @contextlib.contextmanager
    def reserve_budget(self) -> Iterator[None]:
        """Keeps the trainers of other runs from the privacy ledger."""
        with contextlib.ExitStack() as stack:

            def acquire_lock() -> None:
                stack.callback(lock_ledger(self._client.member_directory).release)

            run_on_main(acquire_lock)
            yield

    def check_contracts(self) -> None:
        """Calls the monitor's method of this name."""
        run_on_main(lambda: self.monitor.check_contracts() if self.monitor else None)

    def find_contract_change(self) -> bool:
        """Calls the monitor's find_change. Only the main process calls it."""
        return self.monitor.find_change() if self.monitor else False

    def resolve_change(self) -> None:
        """Calls the monitor's method of this name. Only the main process calls it."""
        if self.monitor:
            self.monitor.resolve_change()

    def get_status(self) -> dict[str, Any]:
        """Returns the agent's status."""
        return run_on_main(lambda: self._repeat_request(self._client.get_status))

    def get_connection(self) -> AgentConnection:
        """Returns the connection, which only the main process has."""
        assert self._connection
        return self._connection

    def wait_for_run(self) -> Run:
        """Returns the current run as soon as the agent has its specification."""
        return self._wait_on_main(lambda: self.get_connection().repeat_poll(self._client.get_run))

    def announce_preparation(self) -> None:
        """Starts the agent and its downloads, and makes a first round wait for this member."""
        self.get_status()
        run_on_main(self._client.announce_preparation)

    def wait_for_result(
        self, run_id: str, last_if_undecided: bool = False, held_version: int | None = None
    ) -> dict[str, Any]:
        """Returns the agent's description of the version that a finished run delivers."""
        send_request = functools.partial(self._client.get_result, run_id, last_if_undecided, held_version)
        result = run_on_main(lambda: self.request_after_reports(send_request))
        self._is_undecided = bool(result.get("is_undecided"))
        return result

    def request_after_reports(self, send_request: Callable[[], Result]) -> Result:
        """Precedes each attempt by the finished run's losses, which a restarted agent has lost and a barrier cancels.

        Only the main process calls it.
        """

        def send_requests() -> Result:
            for repeat_report in self._final_reports:
                repeat_report()
            return send_request()

        return self._repeat_request(send_requests)

    def wait_for_next_run(self, final_task: Task) -> None:
        """Waits until `final_task` is not the last task any more, or its undecided result has been decided."""
        self.announce_preparation()
        for second in itertools.count(1):
            status = self.get_status()
            if status["member_state"] == "revoked":
                raise RevokedError
            # A recreated state has no run at first. An extension may have begun and ended during an outage.
            is_replaced = status.get("run_id", final_task.run_id) != final_task.run_id
            if is_replaced or status["version"] > final_task.version or status["run_state"] not in ("finished", ""):
                return
            if second % UNDECIDED_POLL_SECONDS == 0 and self._is_undecided and self._is_result_decided(final_task):
                return
            time.sleep(1)

    def wait_for_task(self) -> Task:
        """Returns the first task. training.pipeline gets the later ones."""
        self._final_reports.clear()  # The caller may have withdrawn a contract since.
        self._barrier.release()
        return self._wait_on_main(lambda: self.get_connection().wait_for_task(None, self.resolve_change))

    def send_losses(
        self, task: Task, loss: float, base_loss: float, is_awaited: bool, is_public: bool = False, damage: float = 0
    ) -> None:
        """Sends the losses of `task.version` and of the base model to the operator."""

        def send_request() -> None:
            with contextlib.suppress(ObsoleteTaskError):
                self._client.report_evaluation(task, loss, base_loss, is_public, damage)

        def repeat_report(restriction_times: dict[str, int | None]) -> None:
            if self.monitor:  # Its check covers every pattern so far.
                restriction_times[EXCLUSIONS_FILE_NAME] = self._list_restriction_times()[EXCLUSIONS_FILE_NAME]
                self.monitor.check_contracts()
            if self._list_restriction_times() == restriction_times:
                send_request()

        def check_and_send() -> None:
            if self.monitor:
                self.monitor.check_contracts()
            restriction_times = self._list_restriction_times()
            send_request()
            self._final_reports.append(functools.partial(repeat_report, restriction_times))

        def send_valid_losses() -> None:
            if min(loss, base_loss) < 0:
                logger.warning("the losses of version %d are not reported, because one is negative", task.version)
            elif is_awaited:
                self._repeat_request(check_and_send)
            else:  # It is not repeated, because a contract could be withdrawn meanwhile.
                run_in_background(lambda: None if self.find_contract_change() else send_request())

        run_on_main(send_valid_losses)

    def withdraw_from_run(self, run_id: str, reason: str) -> None:
        """Takes the member out of the roster of the run's later rounds."""
        with contextlib.suppress(ObsoleteTaskError):
            run_on_main(lambda: self._repeat_request(lambda: self._client.withdraw_from_run(run_id, reason)))

    def _is_result_decided(self, final_task: Task) -> bool:
        send_request = functools.partial(self._client.get_adapter, final_task.run_id, final_task.version)
        try:
            return not run_on_main(lambda: self._repeat_request(send_request)).get("is_undecided")
        except ObsoleteTaskError:  # The run was extended or restored, which the status shows.
            return False
        finally:
            self.announce_preparation()  # The request has made the trainer idle.

    def _open_connection(self) -> None:
        self._connection = AgentConnection(self._client.member_directory, self._client.experiment)
        self._barrier.acquire()

    def _list_restriction_times(self) -> dict[str, int | None]:
        """Returns the modification times of the files whose change makes the agent cancel a report."""
        times: dict[str, int | None] = {}
        client = self._client
        for path in (client.run_directory / DISCARD_REQUEST_FILE_NAME, client.member_directory / EXCLUSIONS_FILE_NAME):
            try:
                times[path.name] = path.stat().st_mtime_ns
            except FileNotFoundError:
                times[path.name] = None
        return times

    def _repeat_request(self, send_request: Callable[[], Result]) -> Result:
        return self.get_connection().repeat_request(send_request)

    def _wait_on_main(self, wait: Callable[[], Result]) -> Result:
        return run_on_main(show_downloads(self._client)(wait))
