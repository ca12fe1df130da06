"""Decides in which runs `sparsemerge-train` trains, also across restarts."""

import dataclasses
import json
import logging
import threading
import time
from pathlib import Path
from typing import Any, NoReturn

from sparsemerge.agent.client import Run
from sparsemerge.agent.connection import AgentConnection
from sparsemerge.agent.prefetch import run_in_background
from sparsemerge.durable import replace_file
from sparsemerge.errors import RunDeclinedError, SparsemergeError, UndecidedResultError
from sparsemerge.training import run_record
from sparsemerge.training.result_directory import ADAPTER_NAME, deliver_result
from sparsemerge.training.run_record import RunRecord

logger = logging.getLogger(__name__)

FILE_NAME = "joined-run.json"
FORMAT_VERSION = 1
POLICY_POLL_SECONDS = 1


@dataclasses.dataclass(frozen=True)
class JoinedRun:
    """The run for which the trainer was started, and its privacy settings.

    `trained_run_id` is the run whose result the member expects. `is_finished` holds once the trainer has delivered the
    result of `run_id`. `previous_run_id` is the last earlier run whose result it has delivered.
    """

    run_id: str = ""
    privacy: dict[str, float] | None = None
    trained_run_id: str = ""
    is_finished: bool = False
    previous_run_id: str = ""
    format_version: int = FORMAT_VERSION


class RunSelection:
    """A start after a failure or a signal continues the previous one. Any other start joins the first run that it sees.

    Args:
        connection: The connection to the member's agent.
        follows: Joins every later run that the member's policy accepts.
        resumes: Continues the previous start even if that has finished its run.
    """

    def __init__(self, connection: AgentConnection, follows: bool, resumes: bool) -> None:
        self._connection = connection
        self._follows = follows
        self._path = connection.client.run_directory / FILE_NAME
        self._joined = self._read_file()
        self._is_undecided = not self._joined.run_id or (self._joined.is_finished and not resumes)
        self._lock = threading.Lock()
        run_in_background(self._watch_first_run)  # The run can be replaced during the scan.

    def deliver_without_run(self) -> bool:
        """Delivers the expected result if no current run includes the member. Returns whether the trainer is done."""
        joined = self._joined
        if not joined.trained_run_id:
            return False
        while not (state := self._connection.repeat_request(self._connection.client.observe_status)["run_state"]):
            time.sleep(POLICY_POLL_SECONDS)
        if state != "none" or not (result := deliver_result(self._connection, joined.trained_run_id)):
            return False
        if joined.run_id != joined.trained_run_id or self._is_undecided:
            return False
        self.record_result(bool(result.get("is_undecided")))
        return not self._follows

    def join_run(self, run: Run) -> bool:
        """Returns whether to train in `run`, the current one, after delivering the result of the previous run."""
        self._store_first_run(run)
        joined, remedy = self._joined, f"to join run {run.run_id}, delete {self._path} or pass --follow"
        is_replaced = joined.trained_run_id not in ("", run.run_id)
        result = deliver_result(self._connection, joined.trained_run_id) if is_replaced else None
        has_result = not is_replaced or result is not None
        is_adapter_lost = not (self._path.parent / ADAPTER_NAME).exists()
        if is_adapter_lost and joined.previous_run_id:
            deliver_result(self._connection, joined.previous_run_id)
        if joined.run_id != run.run_id and not self._follows:
            if joined.trained_run_id == joined.run_id:
                if not (has_result or joined.is_finished):
                    raise SparsemergeError(f"the operator has replaced the run, which has no result; {remedy}")
                if result and result.get("is_undecided") and not joined.is_finished:
                    raise UndecidedResultError(
                        "the operator has replaced the run, whose result is undecided; "
                        f"ask for an export of one of its versions, and {remedy}"
                    )
                self.record_result()
                logger.info("the run has ended; a new start without --resume joins run %s", run.run_id)
                return False
            if joined.privacy not in (None, run.privacy):
                raise SparsemergeError(f"the run was replaced by one whose privacy settings differ; {remedy}")
        if run.policy_refusal:
            self._wait_for_policy(run)
        trained_run_id = run.run_id if joined.trained_run_id == run.run_id else ""
        is_delivered = has_result and joined.trained_run_id != trained_run_id
        self._write_file(
            run_id=run.run_id,
            privacy=run.privacy,
            trained_run_id=trained_run_id,
            is_finished=False,
            previous_run_id=joined.trained_run_id if is_delivered else joined.previous_run_id,
        )
        return True

    def record_training(self) -> None:
        """Precedes the first step in the joined run, after which no replacement is joined without `follows`."""
        self._write_file(trained_run_id=self._joined.run_id)

    def record_result(self, is_undecided: bool = False) -> None:
        """Follows the end of the joined run. Without `follows`, an undecided result raises UndecidedResultError."""
        self._write_file(trained_run_id=self._joined.run_id, is_finished=not is_undecided)
        if is_undecided and not self._follows:
            raise UndecidedResultError(
                f"run {self._joined.run_id} has delivered no adapter, because its result is undecided; "
                "start this trainer again once most members have run theirs, or pass --follow to wait for them. "
                "If the operator has replaced the run, ask for an export of one of its versions"
            )

    def _wait_for_policy(self, run: Run) -> NoReturn:
        """With `follows`, waits until the policy accepts `run` or another run begins. The caller then starts again."""
        assert run.policy_refusal
        message = "{cause}; {fix}".format_map(run.policy_refusal)
        if not self._follows:
            raise SparsemergeError(message)
        logger.warning("%s. Waiting for that, or for another run", message)
        while True:
            status = self._connection.repeat_request(self._connection.client.observe_status)
            if (status.get("run_id"), status["policy_refusal"]) != (run.run_id, run.policy_refusal):
                raise RunDeclinedError(message)
            time.sleep(POLICY_POLL_SECONDS)

    def _watch_first_run(self) -> None:
        while self._is_undecided:
            if run := self._connection.repeat_request(self._connection.client.get_run):
                self._store_first_run(run)

    def _store_first_run(self, run: Run) -> None:
        with self._lock:
            if self._is_undecided:
                self._write_file(run_id=run.run_id, privacy=run.privacy, is_finished=False)
                self._is_undecided = False

    def _read_file(self) -> JoinedRun:
        try:
            joined = JoinedRun(**json.loads(self._path.read_bytes()))
        except FileNotFoundError:
            return self._recover_joined_run()
        except (ValueError, TypeError):
            joined = None
        if not joined or joined.format_version != FORMAT_VERSION:
            raise SparsemergeError(f"{self._path} is damaged or of a newer release; delete it to join the current run")
        return joined

    def _recover_joined_run(self) -> JoinedRun:
        """Distinguishes the deletion of the file from an upgrade from a release before 0.5.0, which wrote none."""
        directory = _find_last_record_directory(self._path.parent)
        if not (record := RunRecord.read_file(directory)):
            return JoinedRun()
        record_path = directory / run_record.FILE_NAME
        if "pass_count" in json.loads(record_path.read_bytes()):
            return JoinedRun(trained_run_id=record.run_id)
        result = RunRecord.read_file(self._path.parent / ADAPTER_NAME)
        is_finished = result is not None and result.run_id == record.run_id
        joined = JoinedRun(record.run_id, trained_run_id=record.run_id, is_finished=is_finished)
        replace_file(self._path, json.dumps(dataclasses.asdict(joined)).encode())
        # This adds pass_count, so that a later deletion of the file joins the current run.
        replace_file(record_path, json.dumps(dataclasses.asdict(record)).encode())
        return joined

    def _write_file(self, **fields: Any) -> None:
        joined = dataclasses.replace(self._joined, **fields)
        replace_file(self._path, json.dumps(dataclasses.asdict(joined)).encode())
        self._joined = joined


def _find_last_record_directory(run_directory: Path) -> Path:
    """Returns the directory of the newest record, of training or of a delivered result, or else `run_directory`."""
    return max(
        filter(RunRecord.read_file, (run_directory, run_directory / ADAPTER_NAME)),
        key=lambda directory: (directory / run_record.FILE_NAME).stat().st_mtime_ns,
        default=run_directory,
    )
