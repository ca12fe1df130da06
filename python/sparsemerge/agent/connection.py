"""Keeps a member's agent running, and repeats requests through restarts and outages."""

import contextlib
import logging
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from filelock import BaseFileLock, FileLock, Timeout

from sparsemerge.agent.binary import run_command, stop_process
from sparsemerge.agent.client import AgentClient, AgentUnavailableError, Task, start_agent
from sparsemerge.agent.progress import format_wait
from sparsemerge.errors import RevokedError, SparsemergeError
from sparsemerge.run_directory import create_run_directory

logger = logging.getLogger(__name__)

Result = TypeVar("Result")

# The intervals between the starts of two attempts. The longest is the agent's long poll, which is repeated at once.
FIRST_RETRY_SECONDS, LONGEST_RETRY_SECONDS = 0.02, 20.0
# Shorter interruptions, such as the agent's start, are not logged.
REPORTED_RETRY_SECONDS = 1.0
# An own agent without a socket is restarted after this timeout, which then doubles so that a slow start can finish.
MISSING_SOCKET_SECONDS = 10.0
# Failures of these checks need a person at this machine. All others, such as an outage, can end by themselves.
LOCAL_CHECKS = ("identity", "permissions", "experiment", "state", "disk")


def run_preflight(member_directory: Path, experiment: str = "") -> None:
    """Runs `sparsemerge member check`. Raises SparsemergeError for a local failure, and logs the other findings."""
    for finding in run_command("member", "check", "--directory", member_directory, f"--run={experiment}")["findings"]:
        message = f"{finding['check']}: {finding['detail']}" + (f". Fix: {finding['fix']}" if "fix" in finding else "")
        if finding["severity"] == "failure" and finding["check"] in LOCAL_CHECKS:
            raise SparsemergeError(message)
        if finding["severity"] != "ok":
            logger.warning("%s", message)


def acquire_trainer_lock(run_directory: Path) -> BaseFileLock:
    """Returns the acquired lock of a run, or raises SparsemergeError if another trainer has it."""
    try:
        return FileLock(run_directory / "trainer.lock", mode=0o600, thread_local=False).acquire(timeout=0).lock
    except Timeout as error:
        raise SparsemergeError(f"another trainer is using {run_directory}; stop it first") from error


class AgentConnection:
    """Uses the directory's running agent, or starts one. Each run admits one connection, from any threads.

    Attributes:
        task_flags: The flags in the query of each request for a task.
    """

    def __init__(self, member_directory: Path, experiment: str = "") -> None:
        run_preflight(member_directory, experiment)
        self.client = AgentClient(member_directory, experiment)
        self.task_flags = ["pipelined", "previews"]
        self._process: subprocess.Popen[bytes] | None = None
        self._process_lock, self._is_closed = threading.Lock(), False
        self._socket_timeout_seconds = MISSING_SOCKET_SECONDS
        self._socket_deadline: float | None = None
        self._lock = acquire_trainer_lock(create_run_directory(member_directory, experiment))
        # The address file of a copied directory names the socket of the original's agent.
        if not self._is_agent_running():
            (member_directory / "agent.address").unlink(missing_ok=True)

    def close(self, cause: str = "") -> None:
        """Announces the member's absence with its `cause`, and stops the agent if this connection started it."""
        with self._process_lock:
            self._is_closed = True
            if cause or not self._process:  # A stopping agent announces it by itself.
                with contextlib.suppress(SparsemergeError):
                    self.client.announce_absence(cause)
            self._stop_agent()
        self._lock.release()

    def repeat_request(self, send_request: Callable[[], Result]) -> Result:
        """Calls `send_request` until the agent answers it, starting the agent whenever none runs."""
        delay_seconds = FIRST_RETRY_SECONDS
        while not self._is_closed:
            retry_time = time.monotonic() + delay_seconds
            try:
                result = send_request()
                self._socket_deadline, self._socket_timeout_seconds = None, MISSING_SOCKET_SECONDS
                return result
            except AgentUnavailableError as error:
                if delay_seconds >= REPORTED_RETRY_SECONDS:
                    logger.warning("%s; retrying within %.0f s", error, delay_seconds)
            with self._process_lock:
                if not self._is_closed:
                    self._ensure_agent()
            time.sleep(max(0, retry_time - time.monotonic()))
            delay_seconds = min(1.5 * delay_seconds, LONGEST_RETRY_SECONDS)
        raise SparsemergeError(f"the member of {self.client.member_directory} is closed")

    def repeat_poll(self, send_poll: Callable[[], Result | None]) -> Result:
        """Repeats a long poll until it has a result, and logs what the agent waits for."""
        while not (result := self.repeat_request(send_poll)):
            logger.info("%s", format_wait(self.repeat_request(self.client.get_status)))
        return result

    def wait_for_task(self, previous: Task | None, before_poll: Callable[[], None] = lambda: None) -> Task:
        """Returns a task other than `previous`. The request tells the cluster that this member is ready to train."""

        def send_poll() -> Task | None:
            before_poll()
            return self.client.get_task(previous, *self.task_flags)

        return self.repeat_poll(send_poll)

    def _is_agent_running(self) -> bool:
        return run_command("member", "status", "--directory", self.client.member_directory)["agent_running"]

    def _has_socket_timed_out(self) -> bool:
        with contextlib.suppress(FileNotFoundError):
            Path((self.client.member_directory / "agent.address").read_text().strip()).stat()
            self._socket_deadline = None
            return False
        self._socket_deadline = deadline = self._socket_deadline or time.monotonic() + self._socket_timeout_seconds
        return time.monotonic() > deadline

    def _ensure_agent(self) -> None:
        if self._process and self._process.poll() is None and self._has_socket_timed_out():
            logger.warning("the agent has had no socket for %.0f s; restarting it", self._socket_timeout_seconds)
            self._socket_timeout_seconds *= 2
            self._stop_agent()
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
            self._process, self._socket_deadline = None, None
