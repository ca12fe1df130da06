"""Keeps a member's agent running, and repeats requests through restarts and outages."""

import logging
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from filelock import BaseFileLock, FileLock, Timeout

from sparsemerge.agent.binary import run_command, stop_process
from sparsemerge.agent.client import AgentClient, AgentUnavailableError, start_agent
from sparsemerge.errors import RevokedError, SparsemergeError

logger = logging.getLogger(__name__)

Result = TypeVar("Result")

FIRST_RETRY_SECONDS, LONGEST_RETRY_SECONDS = 0.02, 30.0
# Shorter interruptions, such as the agent's start, are not logged.
REPORTED_RETRY_SECONDS = 1.0
# Failures of these checks need a person at this machine. All others, such as an outage, can end by themselves.
LOCAL_CHECKS = ("identity", "permissions", "state", "disk")


def run_preflight(member_directory: Path) -> None:
    """Runs `sparsemerge member check`. Raises SparsemergeError for a local failure, and logs the other findings."""
    for finding in run_command("member", "check", "--directory", member_directory)["findings"]:
        message = f"{finding['check']}: {finding['detail']}" + (f". Fix: {finding['fix']}" if "fix" in finding else "")
        if finding["severity"] == "failure" and finding["check"] in LOCAL_CHECKS:
            raise SparsemergeError(message)
        if finding["severity"] != "ok":
            logger.warning("%s", message)


def acquire_trainer_lock(member_directory: Path) -> BaseFileLock:
    """Returns the directory's held lock, or raises SparsemergeError if another trainer holds it."""
    try:
        return FileLock(member_directory / "trainer.lock", mode=0o600, thread_local=False).acquire(timeout=0).lock
    except Timeout as error:
        raise SparsemergeError(f"another trainer is using {member_directory}; stop it first") from error


class AgentConnection:
    """Uses the directory's running agent, or starts one. One directory admits one connection."""

    def __init__(self, member_directory: Path) -> None:
        run_preflight(member_directory)
        self.client = AgentClient(member_directory)
        self._process: subprocess.Popen[bytes] | None = None
        self._lock = acquire_trainer_lock(member_directory)
        # The address file of a copied directory names the socket of the original's agent.
        if not self._is_agent_running():
            (member_directory / "agent.address").unlink(missing_ok=True)

    def close(self) -> None:
        """Stops the agent if this connection started it."""
        self._stop_agent()
        self._lock.release()

    def repeat_request(self, send_request: Callable[[], Result]) -> Result:
        """Calls `send_request` until the agent answers it, starting the agent whenever none runs."""
        delay_seconds = FIRST_RETRY_SECONDS
        while True:
            try:
                return send_request()
            except AgentUnavailableError as error:
                if delay_seconds >= REPORTED_RETRY_SECONDS:
                    logger.warning("%s; retrying in %.0f s", error, delay_seconds)
            self._ensure_agent()
            time.sleep(delay_seconds)
            delay_seconds = min(1.5 * delay_seconds, LONGEST_RETRY_SECONDS)

    def _is_agent_running(self) -> bool:
        return run_command("member", "status", "--directory", self.client.member_directory)["agent_running"]

    def _ensure_agent(self) -> None:
        if self._process:
            if self._process.poll() is None:
                return
            if self._process.returncode == RevokedError.exit_code:
                raise RevokedError
            logger.warning("the agent exited with %d; restarting it", self._process.returncode)
            self._stop_agent()
        try:
            self.client.get_status()
        except AgentUnavailableError:
            self._process = start_agent(self.client.member_directory)

    def _stop_agent(self) -> None:
        if self._process:
            stop_process(self._process)
            self._process = None
