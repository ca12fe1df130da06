"""The API for a plain PyTorch training loop."""

import contextlib
import dataclasses
import json
import logging
from collections.abc import Callable, Generator, Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Any, Self

import torch
from peft import PeftConfig, PeftModel
from transformers import PreTrainedTokenizerBase

from sparsemerge.agent import tensor_files
from sparsemerge.agent.client import ObsoleteTaskError, Run, Task
from sparsemerge.agent.connection import AgentConnection
from sparsemerge.agent.progress import format_counters
from sparsemerge.errors import (
    NoDataError,
    RunReplacedBeforeTrainingError,
    RunReplacedError,
    SparsemergeError,
    UndecidedResultError,
    convert_full_disk_error,
)
from sparsemerge.privacy.requirement import check_training_without_privacy
from sparsemerge.privacy.withdrawal import request_discard
from sparsemerge.run_directory import get_run_directory
from sparsemerge.training.adapter_creation import create_probe_tokens
from sparsemerge.training.attention import use_attention
from sparsemerge.training.calibration_text import encode_packaged_text
from sparsemerge.training.coordinate_map import CoordinateMap
from sparsemerge.training.gradient_check import select_attention_kernel
from sparsemerge.training.layout import AdapterLayout
from sparsemerge.training.models import keep_quantized_layers_differentiable
from sparsemerge.training.precision import MasterWeights, check_precision
from sparsemerge.training.processes import run_on_main
from sparsemerge.training.rehearsal import Rehearsal
from sparsemerge.training.result_directory import log_result
from sparsemerge.training.rounds import Round, RoundLoop
from sparsemerge.training.settings import TrainerSettings
from sparsemerge.training.shared_agent import ContractMonitor, SharedAgent
from sparsemerge.training.validation import check_initialization, check_model, check_private_tensors, watch_labels
from sparsemerge.training.version_evaluation import VersionEvaluator

if TYPE_CHECKING:  # Importing Opacus takes a second and configures logging.
    from sparsemerge.training.private_training import PrivateTraining

__all__ = ["Member", "Round"]

logger = logging.getLogger(__name__)


class Member:
    """A member's part in the current run. Use it as a context manager.

    It runs the preflight check, starts the directory's agent unless one is running, and waits through outages. If
    torch.distributed is initialized, its processes are one member: they run on one machine and make the same calls.

    Args:
        member_directory: The directory that `sparsemerge member join` created.
        experiment: The name of an experiment, or empty for the production run. Each admits one Member at a time.

    Attributes:
        run_directory: Has the files of that run, such as its result.
        losses: The held-out loss of each version, or of its preview, that the last iterate_rounds has evaluated.
        coordinate_map: The map of that run, if it has one.
        final_task: The agent's description of the last version, once iterate_rounds has finished.
        result_version: The version that the members have selected, or None if the result is undecided.
        final_tensors: The plain tensors that the model then holds, before they are rounded to a 16-bit model's dtype.
    """

    def __init__(self, member_directory: str | Path, experiment: str = "") -> None:
        self.directory = Path(member_directory).absolute()  # The caller may change its working directory.
        self.run_directory = get_run_directory(self.directory, experiment)
        self.losses: dict[int, float] = {}
        self._agent = SharedAgent(self.directory, experiment)
        self.coordinate_map: CoordinateMap | None = None
        self.final_tensors: dict[str, torch.Tensor] = {}
        self.final_task: Task | None = None
        self.result_version: int | None = None
        self._model_changes = contextlib.ExitStack()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _type: object, error: BaseException | None, _traceback: object) -> None:
        self._model_changes.close()
        cause = "no_data" if isinstance(error, NoDataError) else "failure"
        is_failure = isinstance(error, Exception) and not isinstance(error, UndecidedResultError)
        self._agent.close(cause if is_failure else "")

    def close(self) -> None:
        """Leaves the model an ordinary PEFT model, and stops the agent if this object started it."""
        self._model_changes.close()
        self._agent.close()

    def get_status(self) -> dict[str, Any]:
        """Returns the fields of `sparsemerge member status --json`."""
        return self._agent.get_status()

    def get_connection(self) -> AgentConnection:
        """Returns the connection to the agent, which only the main process has."""
        return self._agent.get_connection()

    def announce_preparation(self) -> None:
        """Starts the agent's downloads and makes a run's first round wait, as get_run does, but returns at once."""
        self._agent.announce_preparation()

    def discard_residual(self) -> None:
        """Discards this run's training that has not been sent, after a contract was withdrawn.

        Call it before iterate_rounds, which starts the agent's upload, and train with a new optimizer.
        """
        run_on_main(lambda: request_discard(self.run_directory))

    def get_run(self) -> Run:
        """Waits for a run, and returns its `run_id`, `rounds`, `privacy` and this member's `contract_count`."""
        return self._agent.wait_for_run()

    def get_adapter_config(self) -> PeftConfig:
        """Waits for a run, and returns its adapter configuration for `peft.get_peft_model`."""
        fields = _read_specification(self.get_run())["adapter_config"]
        check_initialization(fields)
        return PeftConfig.from_peft_type(**{**fields, "inference_mode": False})

    def get_trainer_settings(self) -> TrainerSettings:
        """Waits for a run, and returns the operator's `sequence_length`, `batch_size` and `objective`."""
        return TrainerSettings.from_specification(_read_specification(self.get_run()))

    def wait_for_next_run(self) -> None:
        """Waits until the finished run is extended, its undecided result is decided, or another run is created."""
        assert self.final_task
        self._agent.wait_for_next_run(self.final_task)

    def iterate_rounds(
        self,
        model: PeftModel,
        tokenizer: PreTrainedTokenizerBase | None = None,
        evaluate: Callable[[], float] | None = None,
        *,
        objective: str = "text",
        privacy: "PrivateTraining | None" = None,
        run: Run | None = None,
        monitor: ContractMonitor | None = None,
        rewinds_data: bool = False,
        last_if_undecided: bool = False,
    ) -> Generator[Round, None, None]:
        """Yields each round with its start point in `model`, and submits the change when the loop body ends.

        Between the steps of a pipelined round, the weights move to each new version and keep their change so far.
        A body that raises or breaks submits nothing. When the run finishes, `model` holds `result_version`. If that
        is None, it holds the newest confirmed version or the start or, without `evaluate`, the unverified last one.

        Args:
            model: A PEFT model with the run's base model and adapter layout.
            tokenizer: If given, it is compared with the run's.
            evaluate: Returns the loss of `model` on held-out data. It is called once without the adapter, and then
                with as many versions as fit in about 2% of the time. The operator receives these numbers.
            objective: The name of what the loop trains. The run must declare it.
            privacy: Takes every step, with differential privacy. The operator then receives no held-out losses.
            run: The run for which `model` was prepared, from get_run. A replacement raises RunReplacedError.
            monitor: Detects withdrawn contracts. Only the main process needs it.
            rewinds_data: Whether a restarted loop repeats its data since the last round with a `sequence`. Rounds that
                need no update then leave their change to the next submission, which saves the agent's disk writes.
            last_if_undecided: Leaves the last version in `model` if the result is undecided, which saves a download.
        """
        self._model_changes.close()
        with convert_full_disk_error(), contextlib.ExitStack() as self._model_changes:
            if privacy:
                self._model_changes.enter_context(self._agent.reserve_budget())
                privacy.store_budget(self.directory)
            current_run, self._agent.monitor = self.get_run(), monitor
            if run and run.run_id != current_run.run_id:
                raise RunReplacedBeforeTrainingError
            run = current_run
            if not privacy:
                check_training_without_privacy(run, self.get_status())
            specification = _read_specification(run)
            layout = check_model(model, tokenizer, objective, specification)
            settings = TrainerSettings.from_specification(specification)
            probe_tokens = settings.probe_tokens or create_probe_tokens(model, tokenizer, settings.sequence_length)
            public_tokens = probe_tokens
            if privacy and probe_tokens and tokenizer is not None:  # The probes are too short to rank close versions.
                public_tokens = encode_packaged_text(model, tokenizer, settings.sequence_length).tolist()
            keep_quantized_layers_differentiable(model)
            check_precision(model, settings.probe_tokens)
            while (task := self._agent.wait_for_task()).run_id == run.run_id:
                with contextlib.suppress(
                    FileNotFoundError
                ):  # The agent deletes the map of a run that has been replaced.
                    map_path = task.coordinate_map_path
                    self.coordinate_map = CoordinateMap.read_file(map_path, layout) if map_path else None
                    break
            else:
                raise RunReplacedBeforeTrainingError
            master_weights = MasterWeights(model, layout.tensors)
            self._model_changes.enter_context(master_weights.store_in_float32())
            if self.coordinate_map:
                self._model_changes.enter_context(self.coordinate_map.attach_to_model(model, layout))
            self._model_changes.enter_context(master_weights.cast_on_access())
            self._model_changes.enter_context(use_attention(model))
            self._model_changes.enter_context(select_attention_kernel(model, probe_tokens))
            self._model_changes.enter_context(watch_labels(model, settings.objective and objective))
            if privacy:
                check_private_tensors(layout)
                hook = privacy.start_run(self._agent, self.directory, run, settings.sequence_length)
                self._model_changes.enter_context(hook)
            rehearsal = Rehearsal(model, layout, settings)
            evaluator = VersionEvaluator(
                self._agent, task, model, public_tokens, evaluate, rehearsal, is_private=bool(privacy)
            )
            rounds = RoundLoop(
                self._agent, task, model, layout, probe_tokens, evaluator, rehearsal, privacy, rewinds_data
            )
            rounds.coordinate_map = self.coordinate_map
            self.losses, self.result_version = evaluator.losses, None
            yield from self._iterate_until_result(rounds, layout, last_if_undecided or not evaluator.has_sample)
            export_tensor = (self.coordinate_map or CoordinateMap({})).export_tensor
            self.final_tensors = {
                name: export_tensor(name, tensor).to("cpu", copy=True)
                for name, tensor in zip(layout.names, layout.tensors, strict=True)
            }
        assert self.final_task
        logger.info("the run finished at version %d; %s", self.final_task.version, format_counters(self.get_status()))

    def _iterate_until_result(
        self, rounds: RoundLoop, layout: AdapterLayout, last_if_undecided: bool
    ) -> Iterator[Round]:
        """Continues the rounds if the run is extended before its result is known."""
        run_id, retried_task_id = rounds.task.run_id, None
        while True:
            with contextlib.suppress(RunReplacedError):  # A run finishes before the next one is created.
                yield from rounds
            try:
                return self._load_result(rounds, layout, last_if_undecided)
            except ObsoleteTaskError as error:
                refusal = error
            if self.get_run().run_id != run_id or (task := self._agent.wait_for_task()).run_id != run_id:
                break
            if task.state == "finished" and task.id == retried_task_id:
                raise SparsemergeError(f"run {run_id} has finished, but its result is unavailable: {refusal}")
            retried_task_id = task.id
            rounds.start_from_task(task)
        try:  # An extension may have ended too.
            return self._load_result(rounds, layout, last_if_undecided)
        except ObsoleteTaskError as error:
            message = f"the operator has replaced run {run_id}, and the cluster has no result of it"
            raise RunReplacedError(message) from error

    def _load_result(self, rounds: RoundLoop, layout: AdapterLayout, last_if_undecided: bool) -> None:
        """Loads the run's result. Raises ObsoleteTaskError if it has none, or one that the loop must fetch."""
        result = self._agent.wait_for_result(rounds.task.run_id, last_if_undecided, rounds.final_version)
        if result["version_path"]:
            layout.load_values(tensor_files.map_tensor(Path(result["version_path"]), layout.parameter_count))
        elif result["version"] != rounds.final_version:
            raise ObsoleteTaskError(f"the result is version {result['version']}, which the model does not hold")
        self.result_version = None if result.get("is_undecided") else result["version"]
        self.final_task = dataclasses.replace(rounds.task, state="finished", version=result["last_version"])
        log_result(rounds.task.run_id, result)


def _read_specification(run: Run) -> dict[str, Any]:
    return json.loads(Path(run.specification_path).read_bytes())
