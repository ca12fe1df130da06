"""The API for a plain PyTorch training loop."""

import contextlib
import itertools
import json
import logging
import math
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, Self

import torch
from peft import PeftConfig, PeftModel
from transformers import PreTrainedTokenizerBase

from sparsemerge.agent.client import AgentClient, AgentUnavailableError, ObsoleteTaskError, Task
from sparsemerge.agent.connection import AgentConnection
from sparsemerge.agent.tensor_files import read_tensor, write_tensor
from sparsemerge.errors import SparsemergeError
from sparsemerge.initial_adapter import TrainerSettings
from sparsemerge.training.fingerprints import check_base_model, check_tokenizer
from sparsemerge.training.layout import AdapterLayout

logger = logging.getLogger(__name__)

STATUS_INTERVAL_SECONDS = 1.0
RUN_REPLACED_MESSAGE = "the operator has replaced the run with a new one; restart the trainer"


class Round:
    """One round of local training.

    Attributes:
        number: The round's number. Round r starts from version r - 1.
        learning_rate: The AdamW learning rate for which the run's other settings are chosen.
        step_count: The number of steps that iterate_steps has yielded.
    """

    def __init__(self, task: Task, client: AgentClient, start_time: float) -> None:
        self.number = task.round
        self.learning_rate = task.learning_rate
        self.step_count = 0
        self._task = task
        self._client = client
        self._start_time = start_time

    def iterate_steps(self) -> Iterator[int]:
        """Yields step indices, at least one, until the round's time or step budget is spent or the round closes."""
        status_time = self._start_time
        for index in itertools.count():
            self.step_count += 1
            yield index
            now = time.monotonic()
            if self.step_count == self._task.local_steps or now - self._start_time >= self._task.training_seconds:
                return
            if now - status_time >= STATUS_INTERVAL_SECONDS:
                status_time = now
                if self._is_closed():
                    return

    def _is_closed(self) -> bool:
        try:
            status = self._client.get_status()
        except AgentUnavailableError:
            return False
        return status["round"] != self.number or not status["round_open"]


class Member:
    """A member's part in the current run. Use it as a context manager.

    It runs the preflight check, starts the directory's agent unless one is running, and waits through outages.

    Args:
        member_directory: The directory that `sparsemerge member join` created.
    """

    def __init__(self, member_directory: str | Path) -> None:
        self._connection = AgentConnection(Path(member_directory))
        self._client = self._connection.client

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Stops the agent if this object started it."""
        self._connection.close()

    def get_status(self) -> dict[str, Any]:
        """Returns the fields of `sparsemerge member status --json`."""
        return self._connection.repeat_request(self._client.get_status)

    def get_adapter_config(self) -> PeftConfig:
        """Waits for a run, and returns its adapter configuration for `peft.get_peft_model`."""
        fields = _read_specification(self._wait_for_task(None))["adapter_config"]
        return PeftConfig.from_peft_type(**{**fields, "inference_mode": False})

    def get_trainer_settings(self) -> TrainerSettings:
        """Waits for a run, and returns the operator's `sequence_length` and `batch_size`."""
        return TrainerSettings.from_specification(_read_specification(self._wait_for_task(None)))

    def iterate_rounds(
        self,
        model: PeftModel,
        tokenizer: PreTrainedTokenizerBase | None = None,
        evaluate: Callable[[], float] | None = None,
    ) -> Iterator[Round]:
        """Yields each round with its start point in `model`, and hands over the change when the loop body ends.

        A body that raises or breaks hands over nothing. When the run finishes, `model` holds the final version.

        Args:
            model: A PEFT model with the run's base model and adapter layout.
            tokenizer: If given, it is compared with the run's.
            evaluate: Returns the loss of `model` on held-out data. It is called once without the adapter, and then
                with each version. The operator receives these numbers.
        """
        task = self._wait_for_task(None)
        run_id, layout = task.run_id, _check_model(model, tokenizer, _read_specification(task))
        values = torch.empty(layout.parameter_count)
        base_loss = None
        while True:
            if task.state == "train":
                current_round = Round(task, self._client, time.monotonic())
                layout.load_values(self._read_task_tensor(task, task.start_path, values))
                yield current_round
                write_tensor(Path(task.result_path), layout.convert_to_delta(values))
                self._submit_delta(task, current_round.step_count)
            # Evaluating after the hand-over overlaps it with the upload and with the wait for the quorum.
            if evaluate or task.state == "finished":
                layout.load_values(self._read_task_tensor(task, task.version_path, values))
            if evaluate:
                base_loss = _evaluate_base_model(model, evaluate) if base_loss is None else base_loss
                self._report_evaluation(task, float(evaluate()), base_loss)
            if task.state == "finished":
                logger.info("the run finished at version %d; %s", task.version, _format_counters(self.get_status()))
                return
            task = self._wait_for_task(task)
            if task.run_id != run_id:
                raise SparsemergeError(RUN_REPLACED_MESSAGE)

    def _wait_for_task(self, previous: Task | None) -> Task:
        while not (task := self._connection.repeat_request(lambda: self._client.get_task(previous))):
            status = self.get_status()
            logger.info(
                "waiting for a round (run: %s, member: %s) %s",
                *(status["run_state"] or "unknown", status["member_state"] or "unknown", status["last_error"]),
            )
        return task

    def _read_task_tensor(self, task: Task, path: str, destination: torch.Tensor) -> torch.Tensor:
        try:
            return read_tensor(Path(path), destination)
        except FileNotFoundError:
            if self.get_status()["run_id"] != task.run_id:  # The agent deletes a run's files when it leaves the run.
                raise SparsemergeError(RUN_REPLACED_MESSAGE) from None
            raise

    def _submit_delta(self, task: Task, step_count: int) -> None:
        try:
            self._connection.repeat_request(lambda: self._client.submit_delta(task, step_count))
        except ObsoleteTaskError as error:
            logger.warning("round %d is discarded: %s", task.round, error)
        else:
            logger.info("round %d: trained %d steps; %s", task.round, step_count, _format_counters(self.get_status()))

    def _report_evaluation(self, task: Task, loss: float, base_loss: float) -> None:
        logger.info("version %d: held-out loss %.4f (base model: %.4f)", task.version, loss, base_loss)
        if math.isfinite(loss + base_loss):
            with contextlib.suppress(ObsoleteTaskError):
                self._connection.repeat_request(lambda: self._client.report_evaluation(task, loss, base_loss))


def _read_specification(task: Task) -> dict[str, Any]:
    return json.loads(Path(task.specification_path).read_bytes())


def _check_model(
    model: PeftModel, tokenizer: PreTrainedTokenizerBase | None, specification: dict[str, Any]
) -> AdapterLayout:
    layout = AdapterLayout(model, specification["tensors"])
    settings, expected_config = TrainerSettings.from_specification(specification), specification["adapter_config"]
    base_model = expected_config["base_model_name_or_path"]
    check_base_model(model, settings.base_model_samples, base_model)
    if tokenizer is not None and settings.tokenizer_digest:
        check_tokenizer(tokenizer, settings.tokenizer_digest, base_model)
    # These scale the adapter's output without changing its shapes.
    for name in expected_config.keys() & {"lora_alpha", "alpha_pattern", "use_rslora"}:
        if (value := getattr(model.active_peft_config, name)) != expected_config[name]:
            raise SparsemergeError(f"the adapter's {name} is {value}; set it to the run's {expected_config[name]}")
    return layout


def _evaluate_base_model(model: PeftModel, evaluate: Callable[[], float]) -> float:
    frozen_parameters = [parameter for parameter in model.parameters() if not parameter.requires_grad]
    with model.disable_adapter():
        loss = float(evaluate())
    for parameter in frozen_parameters:  # Leaving disable_adapter makes every adapter tensor trainable.
        parameter.requires_grad_(False)
    return loss


def _format_counters(status: dict[str, Any]) -> str:
    round_count = status["saved_count"] + status["missed_count"]
    rate = f" ({status['saved_count'] / round_count:.0%})" if round_count else ""
    return (
        f"included in {status['saved_count']} of {round_count} rounds{rate}; "
        f"sent {status['bytes_sent'] / 1e6:.2f} MB, received {status['bytes_received'] / 1e6:.2f} MB"
    )
