"""The client of a member agent's local socket, and the agent's process. docs/agent.md describes the API."""

import contextlib
import dataclasses
import json
import socket
import subprocess
from collections.abc import Callable, Iterator
from http import HTTPStatus
from http.client import HTTPConnection, HTTPException, HTTPResponse
from pathlib import Path
from typing import IO, Any, TypeVar
from urllib.parse import urlencode

import numpy

from sparsemerge.agent.binary import find_binary
from sparsemerge.errors import RevokedError, RunDeclinedError, SparsemergeError
from sparsemerge.run_directory import get_run_directory

# Exceeds the agent's 20 s long poll, and its time to commit a large delta to a slow disk.
REQUEST_TIMEOUT_SECONDS = 300
ABSENCE_TIMEOUT_SECONDS = 2
ANNOUNCEMENT_TIMEOUT_SECONDS = 0.2
# Declares that the trainer honours the run's coordinate map, privacy and objective, or refuses to train.
PROTOCOL_HEADERS = {"Sparsemerge-Protocol": "2"}


class AgentUnavailableError(SparsemergeError):
    """The agent did not answer, or asked for a retry. Repeating the request is safe."""


class ObsoleteTaskError(SparsemergeError):
    """The agent no longer accepts results for the task."""


@dataclasses.dataclass(frozen=True)
class Run:
    """What the agent knows of a run before its first round."""

    run_id: str
    specification_path: str
    rounds: int = 0
    contract_count: int = 0
    privacy: dict[str, float] | None = None
    policy_refusal: dict[str, Any] | None = None


@dataclasses.dataclass(frozen=True)
class Task:
    """One round of local training, or the final version if `state` is "finished"."""

    id: str
    state: str
    run_id: str
    version: int
    specification_path: str
    version_path: str
    round: int
    sequence: int
    start_path: str
    result_path: str
    training_seconds: float
    local_steps: int
    learning_rate: float
    coordinate_map_path: str = ""
    rounds: int = 0
    overlap_seconds: float = 0
    local_divergence: float = 0
    round_change: float = 0
    noise_tokens: float = 0
    progress: float = 0
    remaining_rounds: int = 0
    roster_count: int = 0
    privacy: dict[str, float] | None = None
    standby: bool = False
    preview_path: str = ""
    is_preview: bool = False
    change_anneal: float = 1


@dataclasses.dataclass(frozen=True)
class Vector:
    """The flat float32 values of a version, its preview or its start point."""

    version: int
    values: numpy.ndarray
    is_preview: bool = False


Message = TypeVar("Message", Run, Task)


def start_agent(member_directory: Path, log_file: IO[bytes] | None = None) -> subprocess.Popen[bytes]:
    """Starts an agent that exits when this process does. Without `log_file`, only its warnings go to stderr."""
    command = [find_binary(), "member", "agent", "--directory", str(member_directory), "--exit-with-stdin"]
    if log_file is None:
        command.append("--log-level=warn")
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log_file, stderr=log_file)


class AgentClient:
    """Sends single requests to the agent of one member directory, for its production run or an `experiment`."""

    def __init__(self, member_directory: Path, experiment: str = "") -> None:
        self.member_directory, self.experiment = member_directory, experiment
        self.run_directory = get_run_directory(member_directory, experiment)

    def get_run(self) -> Run | None:
        """Returns the newest run, or None if there is none within the long poll."""
        return self._poll_message(Run, "/v1/run", "")

    def announce_preparation(self) -> None:
        """Makes a first round wait for this member, as get_run does, without waiting for the answer."""
        with contextlib.suppress(AgentUnavailableError):
            self._send_request("GET", "/v1/run", timeout=ANNOUNCEMENT_TIMEOUT_SECONDS)

    def get_task(self, previous: Task | None, *modes: str, **options: Any) -> Task | None:
        """Returns a task other than `previous`, or None after the long poll. `modes` are flags of the query."""
        return self._poll_message(Task, "/v1/task", previous.id if previous else "", *modes, **options)

    def get_result(
        self, run_id: str, last_if_undecided: bool = False, held_version: int | None = None
    ) -> dict[str, Any]:
        """Waits for the `version` that the run delivers and, unless that is `held_version`, for its `version_path`."""
        query = {"run_id": run_id} | ({"last_if_undecided": ""} if last_if_undecided else {})
        query |= {} if held_version is None else {"held_version": str(held_version)}
        return self._send_request("GET", "/v1/result", query=query, timeout=None)

    def get_adapter(self, run_id: str, held_version: int | None) -> dict[str, Any]:
        """Waits for the `version` that the run delivers and, unless that is `held_version`, for its `adapter_path`."""
        query = {"run_id": run_id} | ({} if held_version is None else {"held_version": held_version})
        return self._send_request("GET", "/v1/adapter", query=query, timeout=None)

    def get_status(self) -> dict[str, Any]:
        """Returns the agent's view of the round, and its counters."""
        return self._send_request("GET", "/v1/status")

    def observe_status(self) -> dict[str, Any]:
        """Returns what get_status does, without making rounds wait for this trainer."""
        return self._send_request("GET", "/v1/status", query={"observer": ""})

    def get_vector(
        self, name: str, run_id: str, minimum_version: int, is_needed: Callable[[int], bool]
    ) -> Vector | None:
        """Returns the held "preview" or its "start", or None after the long poll. It is empty unless `is_needed`."""
        return self._read_vector(f"/v1/{name}", is_needed, query={"run_id": run_id, "minimum_version": minimum_version})

    def get_candidate(self, run_id: str) -> Vector | None:
        """Waits for the download of an earlier version whose evaluation the cluster needs, or returns None."""
        with contextlib.suppress(ObsoleteTaskError):
            return self._read_vector("/v1/candidate", lambda _: True, query={"run_id": run_id}, timeout=None)
        return None

    def submit_delta(self, task: Task, step_count: int, **fields: float) -> None:
        """Submits the file at `task.result_path`. The agent accepts it once, however often this is called."""
        body = {"run_id": task.run_id, "round": task.round, "sequence": task.sequence, "step_count": step_count}
        self._send_request("POST", "/v1/delta", body={**body, **fields})

    def report_evaluation(
        self, task: Task, loss: float, base_loss: float, is_public: bool = False, damage: float = 0
    ) -> None:
        """Reports the loss of `task.version`, or of its preview, and of the base model, on held-out or public text."""
        body = {"run_id": task.run_id, "version": task.version, "loss": loss, "base_loss": base_loss}
        optional_fields = {"is_public": is_public, "is_preview": task.is_preview, "damage": damage}
        body |= {name: value for name, value in optional_fields.items() if value}
        self._send_request("POST", "/v1/evaluation", body=body)

    def withdraw_from_run(self, run_id: str, reason: str) -> None:
        """Returns once the cluster has taken the member out of the roster of the run's later rounds."""
        self._send_request("POST", "/v1/withdrawal", body={"run_id": run_id, "reason": reason})

    def announce_absence(self, cause: str = "") -> None:
        """Takes the member out of the roster until the next request for a task. The operator sees `cause`."""
        self._send_request("POST", "/v1/absence", query={"cause": cause}, timeout=ABSENCE_TIMEOUT_SECONDS)

    def get_update(self) -> dict[str, Any]:
        """Returns the `round`, `indices` and `values` of the current or last saved update."""
        return self._send_request("GET", "/v1/update")

    def _read_vector(self, path: str, is_needed: Callable[[int], bool], **options: Any) -> Vector | None:
        with self._open_response("GET", path, **options) as response:
            if response.status == HTTPStatus.NO_CONTENT:
                return None
            if not is_needed(version := int(response.headers["Sparsemerge-Version"])):
                return Vector(version, numpy.empty(0))
            content = numpy.empty(int(response.headers["Content-Length"]), numpy.uint8)
            if response.readinto(content.data) < content.size:
                raise HTTPException("the response is truncated")
        return Vector(version, content.view(numpy.float32), "Sparsemerge-Preview" in response.headers)

    def _poll_message(
        self, message_type: type[Message], path: str, previous_id: str, *modes: str, **options: Any
    ) -> Message | None:
        message = self._send_request("GET", path, query={"after": previous_id, **dict.fromkeys(modes, "")}, **options)
        names = {field.name for field in dataclasses.fields(message_type)}
        return message and message_type(**{name: value for name, value in message.items() if name in names})

    def _send_request(self, method: str, path: str, **options: Any) -> Any:
        """Returns the decoded JSON response, or None if it has no content."""
        with self._open_response(method, path, **options) as response:
            return json.loads(response.read() or "null")

    @contextlib.contextmanager
    def _open_response(
        self,
        method: str,
        path: str,
        query: dict[str, Any] | None = None,
        body: dict[str, Any] | None = None,
        timeout: float | None = REQUEST_TIMEOUT_SECONDS,
    ) -> Iterator[HTTPResponse]:
        """Uses http.client, which reads a large body into its destination without holding the interpreter lock."""
        try:
            with contextlib.closing(HTTPConnection("agent")) as connection:
                connection.sock = socket.socket(socket.AF_UNIX)
                connection.sock.settimeout(timeout)
                # A restarted agent can listen at another path.
                connection.sock.connect((self.member_directory / "agent.address").read_text().strip())
                content = json.dumps(body) if body else None
                prefix = f"/experiments/{self.experiment}" if self.experiment else ""
                connection.request(method, f"{prefix}{path}?{urlencode(query or {})}", content, PROTOCOL_HEADERS)
                with connection.getresponse() as response:
                    if response.status < HTTPStatus.BAD_REQUEST:
                        yield response
                        return
                    refusal = response.read()
        except (OSError, HTTPException) as error:
            raise AgentUnavailableError(f"the agent of {self.member_directory} does not answer: {error}") from error
        if response.status == HTTPStatus.NOT_FOUND and response.headers.get_content_type() != "application/json":
            raise SparsemergeError(f"the agent of {self.member_directory} is of an older release; restart it")
        if json.loads(refusal).get("code") == "policy":
            raise RunDeclinedError(json.loads(refusal)["message"])
        message = f"the agent of {self.member_directory} refused {path}: {json.loads(refusal)['message']}"
        if response.status >= HTTPStatus.INTERNAL_SERVER_ERROR:
            raise AgentUnavailableError(message)
        if response.status == HTTPStatus.CONFLICT:
            raise ObsoleteTaskError(message)
        if response.status == HTTPStatus.FORBIDDEN:
            raise RevokedError(message)
        raise SparsemergeError(message)
