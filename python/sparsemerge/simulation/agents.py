"""One real agent process per simulated member."""

import contextlib
import time
from pathlib import Path

from sparsemerge.agent.binary import run_command
from sparsemerge.agent.client import AgentClient, AgentUnavailableError, Task, start_agent
from sparsemerge.errors import SparsemergeError
from sparsemerge.simulation.population import SimulatedMember

VERSION_TIMEOUT_SECONDS = 900
POLL_INTERVAL_SECONDS = 0.1
# A suspension does not end the agent's long poll, which would delay the round by 20 s.
TASK_TIMEOUT_SECONDS = 1


class SimulatedAgent:
    """Enrolls a member and runs its agent. `task` is the newest task, or None while it is suspended or away."""

    def __init__(self, member: SimulatedMember, invitation: str, directory: Path, log_directory: Path) -> None:
        self.member = member
        self.client = AgentClient(directory / member.name)
        self.task: Task | None = None
        self._log_path = log_directory / f"{member.name}.log"
        run_command("member", "join", invitation, "--directory", self.client.member_directory)
        with self._log_path.open("wb") as log_file:
            self.process = start_agent(self.client.member_directory, log_file)

    def check_process(self) -> None:
        """Raises SparsemergeError if the agent has exited."""
        if self.process.poll() is not None:
            raise self._create_error(f"exited with {self.process.returncode}")

    def wait_for_task(self, version: int) -> None:
        """Sets `task` once the agent holds `version`, or to None if the operator suspends the member first."""
        deadline = time.monotonic() + VERSION_TIMEOUT_SECONDS
        while self.task is None or self.task.version < version:
            self._check_progress(deadline, f"has no task for version {version}")
            try:
                if (status := self.client.get_status())["member_state"] == "suspended" and status["round"] > version:
                    self.task = None
                    return
                task = self.client.get_task(self.task, "lockstep", "previews", timeout=TASK_TIMEOUT_SECONDS)
                self.task = task or self.task
            except AgentUnavailableError:
                time.sleep(POLL_INTERVAL_SECONDS)

    def request_attendance(self, is_away: bool) -> None:
        """Leaves or rejoins the roster, as a trainer that stops or starts does. The cluster's status confirms it."""
        with contextlib.suppress(AgentUnavailableError):
            if is_away:
                self.client.announce_absence()
            else:  # The member gets a task only in a round that opens afterwards.
                self.client.get_task(None, "lockstep", "previews", timeout=TASK_TIMEOUT_SECONDS)

    def submit_delta(self, task: Task, step_count: int, **fields: float) -> None:
        """Repeats AgentClient.submit_delta, which fails while the cluster is stalled."""
        deadline = time.monotonic() + VERSION_TIMEOUT_SECONDS
        while True:
            try:
                return self.client.submit_delta(task, step_count, **fields)
            except AgentUnavailableError as error:
                self._check_progress(deadline, f"has not accepted the delta of round {task.round} ({error})")
                time.sleep(POLL_INTERVAL_SECONDS)

    def _check_progress(self, deadline: float, cause: str) -> None:
        self.check_process()
        if time.monotonic() > deadline:
            raise self._create_error(f"{cause} after {VERSION_TIMEOUT_SECONDS} s")

    def _create_error(self, cause: str) -> SparsemergeError:
        return SparsemergeError(f"the agent of {self.member.name} {cause}:\n{self._log_path.read_text()[-2000:]}")
