"""One real agent process per simulated member."""

import time
from pathlib import Path

from sparsemerge.agent.binary import run_command
from sparsemerge.agent.client import AgentClient, AgentUnavailableError, Task, start_agent
from sparsemerge.errors import SparsemergeError
from sparsemerge.simulation.population import SimulatedMember

TASK_TIMEOUT_SECONDS = 900
POLL_INTERVAL_SECONDS = 0.1


class SimulatedAgent:
    """Enrolls a member and runs its agent. `task` is the newest task, or None while the member is suspended."""

    def __init__(self, member: SimulatedMember, invitation: str, directory: Path, log_directory: Path) -> None:
        self.member = member
        self.client = AgentClient(directory / member.name)
        self.task: Task | None = None
        self._log_path = log_directory / f"{member.name}.log"
        run_command("member", "join", invitation, "--directory", self.client.member_directory)
        with self._log_path.open("wb") as log_file:
            self.process = start_agent(self.client.member_directory, log_file)

    def wait_for_task(self, version: int) -> None:
        """Sets `task` once the agent holds `version`."""
        deadline = time.monotonic() + TASK_TIMEOUT_SECONDS
        while self.process.poll() is None and time.monotonic() < deadline:
            try:
                status = self.client.get_status()
                if status["member_state"] == "suspended":
                    self.task = None
                    return
                # The long poll would not return on a suspension, so it starts only when the version exists.
                if status["version"] >= version and (task := self.client.get_task(self.task)):
                    self.task = task
                    if task.version >= version:
                        return
            except AgentUnavailableError:
                pass
            time.sleep(POLL_INTERVAL_SECONDS)
        cause = "timed out" if self.process.returncode is None else f"exited with {self.process.returncode}"
        log_tail = self._log_path.read_text()[-2000:]
        raise SparsemergeError(f"the agent of {self.member.name} {cause} before version {version}:\n{log_tail}")
