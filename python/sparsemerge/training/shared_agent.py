"""The requests of all of a member's processes to its one agent."""

import contextlib
import logging
import math
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

from sparsemerge.agent.client import AgentClient, AgentUnavailableError, ObsoleteTaskError, Run, Task
from sparsemerge.agent.connection import AgentConnection
from sparsemerge.agent.progress import format_counters, format_wait, show_downloads
from sparsemerge.errors import RevokedError
from sparsemerge.training.processes import run_on_main

logger = logging.getLogger(__name__)

Result = TypeVar("Result")


class SharedAgent:
    """Every process makes the same calls. The main process sends the requests, and repeats them through outages."""

    def __init__(self, member_directory: Path) -> None:
        self._client = AgentClient(member_directory)
        self._connection: AgentConnection | None = None
        run_on_main(self._open_connection)

    def close(self) -> None:
        """Stops the agent if this process started it."""
        if self._connection:
            self._connection.close()

    def get_status(self) -> dict[str, Any]:
        """Returns the agent's status."""
        return run_on_main(lambda: self._repeat_request(self._client.get_status))

    def poll_status(self) -> dict[str, Any] | None:
        """Returns the status, or None if the agent is down. Unlike the other methods, it involves only this process."""
        with contextlib.suppress(AgentUnavailableError):
            return self._client.get_status()
        return None

    def wait_for_run(self) -> Run:
        """Returns the current run as soon as the agent has its specification."""
        return run_on_main(lambda: self._repeat_poll(self._client.get_run))

    def announce_preparation(self) -> None:
        """Starts the agent and its downloads, and makes a first round wait for this member."""
        self.get_status()
        run_on_main(self._client.announce_preparation)

    def wait_for_result(self, run_id: str) -> dict[str, Any]:
        """Returns the agent's description of the version that a finished run delivers."""
        return run_on_main(lambda: self._repeat_request(lambda: self._client.get_result(run_id)))

    def wait_for_next_run(self, final_task: Task) -> None:
        """Waits until `final_task` is not the last task any more."""
        self.announce_preparation()
        while True:
            status = self.get_status()
            if status["member_state"] == "revoked":
                raise RevokedError
            if status["run_id"] != final_task.run_id or status["run_state"] not in ("finished", ""):
                return
            time.sleep(1)

    def wait_for_task(self, previous: Task | None) -> Task:
        """Returns a task other than `previous`. The request tells the cluster that this member is ready to train."""
        return run_on_main(lambda: self._repeat_poll(lambda: self._client.get_task(previous)))

    def submit_delta(self, task: Task, step_count: int, version_divergence: float) -> bool:
        """Hands over the file at `task.result_path`, and returns whether the agent accepted it."""

        def send_delta() -> bool:
            try:
                self._repeat_request(lambda: self._client.submit_delta(task, step_count, version_divergence))
            except ObsoleteTaskError as error:
                logger.warning("round %d is discarded: %s", task.round, error)
                return False
            counters = format_counters(self._repeat_request(self._client.get_status))
            logger.info("round %d: trained %d steps; %s", task.round, step_count, counters)
            return True

        return run_on_main(send_delta)

    def report_evaluation(self, task: Task, loss: float, base_loss: float, is_private: bool) -> None:
        """Logs the held-out losses of `task.version` and of the base model, and reports them unless `is_private`."""
        logger.info("version %d: held-out loss %.4f (base model: %.4f)", task.version, loss, base_loss)
        if not is_private:
            self.send_losses(task, loss, base_loss)

    def send_losses(self, task: Task, loss: float, base_loss: float) -> None:
        """Sends the losses of `task.version` and of the base model to the operator, if they are finite."""

        def send_request() -> None:
            if math.isfinite(loss + base_loss):
                with contextlib.suppress(ObsoleteTaskError):
                    self._repeat_request(lambda: self._client.report_evaluation(task, loss, base_loss))

        run_on_main(send_request)

    def withdraw_from_run(self, run_id: str, reason: str) -> None:
        """Takes the member out of the roster of the run's later rounds."""
        with contextlib.suppress(ObsoleteTaskError):
            run_on_main(lambda: self._repeat_request(lambda: self._client.withdraw_from_run(run_id, reason)))

    def _open_connection(self) -> None:
        self._connection = AgentConnection(self._client.member_directory)

    def _repeat_request(self, send_request: Callable[[], Result]) -> Result:
        assert self._connection
        return self._connection.repeat_request(send_request)

    def _repeat_poll(self, send_poll: Callable[[], Result | None]) -> Result:
        with show_downloads(self._client):
            while not (result := self._repeat_request(send_poll)):
                logger.info("%s", format_wait(self._repeat_request(self._client.get_status)))
        return result
