"""Takes one model through the rounds of a run: start points, the schedule, submissions and evaluations."""

import contextlib
import functools
import itertools
import logging
import math
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING

import torch
from peft import PeftModel
from tqdm import tqdm

from sparsemerge.agent.client import Task
from sparsemerge.agent.evaluation_announcement import announce_evaluation
from sparsemerge.agent.prefetch import PREVIEW, START, VERSION
from sparsemerge.agent.tensor_files import write_tensors
from sparsemerge.errors import RunReplacedError, SparsemergeError
from sparsemerge.training.candidates import CandidateFetcher
from sparsemerge.training.coordinate_map import CoordinateMap
from sparsemerge.training.hardware import release_memory
from sparsemerge.training.layout import AdapterLayout
from sparsemerge.training.pipeline import Pipeline
from sparsemerge.training.precision import AutocastMonitor
from sparsemerge.training.probes import ModelChange
from sparsemerge.training.processes import get_rank, run_on_main, sum_number
from sparsemerge.training.rehearsal import Rehearsal
from sparsemerge.training.shared_agent import SharedAgent
from sparsemerge.training.step_size import RateController, StepSizes
from sparsemerge.training.validation import ModelMonitor, watch_running_statistics
from sparsemerge.training.version_evaluation import VersionEvaluator

if TYPE_CHECKING:
    from sparsemerge.training.private_training import PrivateTraining

logger = logging.getLogger(__name__)

# A loss scaler skips its first steps, which can be all those of one short round.
MAXIMUM_UNCHANGED_ROUNDS = 1


class Round:
    """The local training between two submissions.

    Attributes:
        number: The round that receives the change. It can rise within the round if the member's steps are long.
        sequence: The agent's number of that change. Once iterate_steps has ended, it is valid, and 0 if a later
            submission will include the change because the round needs no update of this member.
        learning_rate: The AdamW learning rate for the next step. It can change within the round.
        step_count: The number of steps that iterate_steps has yielded.
        training_seconds: The time of the completed steps, without what iterate_steps does between them.
        epoch_count: The loop body sets it to its passes over the data in this run. Above 1, the change counts less.
    """

    def __init__(self, number: int, learning_rate: float, finish_step: Callable[["Round"], bool]) -> None:
        self.number = number
        self.learning_rate = learning_rate
        self.sequence = self.step_count = 0
        self.training_seconds = self.epoch_count = 0.0
        self._finish_step = finish_step

    def iterate_steps(self) -> Iterator[int]:
        """Yields step indices, at least one, until the round's time or step budget is spent or the round is over."""
        for index in itertools.count():
            self.step_count, start_time = self.step_count + 1, time.monotonic()
            yield index
            self.training_seconds += time.monotonic() - start_time
            try:
                if not self._finish_step(self):
                    return
            except RunReplacedError:  # RoundLoop gets it again, outside of the caller's loop body.
                return


class RoundLoop:
    """Yields the rounds of one run.

    A blocking round starts from its task's start point. A pipelined round continues from the weights of the last
    submission, before its task exists, and its change moves to the start point of each version that arrives.
    """

    def __init__(
        self,
        agent: SharedAgent,
        task: Task,
        model: PeftModel,
        layout: AdapterLayout,
        probe_tokens: list[list[int]],
        evaluator: VersionEvaluator,
        rehearsal: Rehearsal,
        privacy: "PrivateTraining | None",
        rewinds_data: bool,
    ) -> None:
        self._agent = agent
        self._model = model
        self._layout = layout
        self._rehearsal = rehearsal
        self._privacy = privacy
        self._rewinds_data = rewinds_data
        # It receives the preconditioner, whose arrival changes the path in the tasks.
        self.coordinate_map: CoordinateMap | None = None
        self._map_path = task.coordinate_map_path
        self._has_probes = bool(probe_tokens)
        self._versions: dict[str, tuple[int, torch.Tensor]] = {}
        self._change = ModelChange(model, layout, torch.tensor(probe_tokens))
        self._monitor = ModelMonitor(model, layout)
        self._autocast_monitor = AutocastMonitor(model, probe_tokens)
        self._controller = RateController(
            task_type=model.active_peft_config.task_type, parameter_count=layout.parameter_count
        )
        self._evaluator = evaluator
        self._candidates = CandidateFetcher(agent, task.run_id)
        self._unchanged_round_count = self._token_count = self._deferred_step_count = 0
        self._unsubmitted_token_count = 0
        self._write_seconds = self._rehearsal_seconds = 0.0
        self.start_from_task(task)

    def start_from_task(self, task: Task) -> None:
        """Makes the next iteration begin with `task`. An extension of the run can follow a finished task."""
        self._pipeline = Pipeline(self._agent, task, self._needs_version)
        self._newest_version = 0
        self._start_point: torch.Tensor | None = None  # That of the newest version, until the model has moved to it.
        self._versions.clear()
        # The version in the model, once an iteration has ended without an exception.
        self.final_version: int | None = None

    @property
    def task(self) -> Task:
        """The newest task."""
        return self._pipeline.task

    def __iter__(self) -> Iterator[Round]:
        with (
            tqdm(desc="rounds", unit="round", initial=self.task.version, disable=True if get_rank() else None) as bar,
            self._count_tokens(),
            self._autocast_monitor.watch_passes(),
            watch_running_statistics(self._model),
            self._pipeline.interrupts.watch_signal(),
            self._pipeline,
        ):
            while self.task.state == "train":
                if self._privacy and self._privacy.skip_repeated_round(self.task):
                    self._submit_zero_delta()
                    continue
                if self._privacy:
                    self._privacy.start_round(self.task)
                if self._pipeline.has_task:
                    self._start_step_control()
                    self._load_start_point()
                number = self.task.round + (not self._pipeline.has_task)
                current_round = Round(number, self._controller.learning_rate, functools.partial(self._finish_step, bar))
                bar.total, bar.n = self.task.rounds, current_round.number - 1
                bar.set_postfix_str("")
                self._token_count = 0
                yield current_round
                self._receive_task(current_round, is_required=True)
                if self.task.state == "train":
                    self._receive_vectors()  # The loop body need not resume iterate_steps.
                    self._finish_round(current_round)
            bar.n = self.task.version
            bar.set_postfix_str("")
            self._pipeline.wait_for_vectors(self.task.version)
            vectors = self._pipeline.take_vectors()
        if VERSION not in vectors:  # The run has been extended, and the agent holds a later preview.
            return
        version, values = vectors.pop(VERSION)
        vectors.clear()
        self._layout.load_values(values)
        self._agent.announce_preparation()  # The cluster then waits for these reports before it gives up on the result.
        with self._announce_evaluation():
            self._evaluator.evaluate_version(version, is_final=True)
        for candidate in self._candidates.iterate_candidates():
            self._evaluate_version(*candidate, is_final=True)
        self.final_version = version

    def _needs_version(self, version: int) -> bool:
        has_large_roster = self._controller.sizes.has_large_roster
        return self.task.state != "train" or self._evaluator.is_due(version, has_large_roster, self.task.rounds)

    def _finish_step(self, bar: tqdm, current_round: Round) -> bool:
        """Returns whether the round takes another step."""
        bar.set_postfix_str(f"steps={current_round.step_count}")
        self._receive_task(current_round, is_required=self._pipeline.get_remaining_seconds() <= 0)
        self._receive_vectors()
        if self._pipeline.has_task and not self._has_budget(current_round):
            current_round.sequence = 0 if self._is_deferred() else self.task.sequence
            return False
        self._follow_version()
        self._report_tokens()
        self._controller.finish_step(self._change, current_round.step_count, self._get_progress(current_round))
        current_round.learning_rate = self._controller.learning_rate
        return True

    def _receive_task(self, current_round: Round, is_required: bool) -> None:
        if self._pipeline.has_task or not self._pipeline.receive_task(is_required) or self.task.state != "train":
            return
        if self._pipeline.is_delta_discarded:  # The change since then was trained on top of that delta.
            self._load_start_point()
        current_round.number = self.task.round
        self._start_step_control()

    def _load_start_point(self) -> None:
        self._pipeline.wait_for_vectors(self.task.version)
        self._receive_vectors()
        start, self._start_point = self._start_point, None
        assert start is not None
        self._change.reset_values(start)
        self._deferred_step_count = 0

    def _follow_version(self) -> None:
        """Moves the unsubmitted change onto the start point of a new version, if there is one."""
        start, self._start_point = self._start_point, None
        if start is not None and not self._privacy:
            self._change.rebase_change(start)

    def _receive_vectors(self) -> None:
        self._versions.update(self._pipeline.take_vectors())
        if START in self._versions:
            self._newest_version, self._start_point = self._versions.pop(START)

    def _count_tokens(self) -> contextlib.AbstractContextManager[object]:
        def add_inputs(embedding: torch.nn.Module, arguments: object, output: torch.Tensor) -> None:
            if torch.is_grad_enabled():
                self._token_count += output.shape[:-1].numel()

        if self._privacy or not self._has_probes:  # A private member's count depends on the sampled contracts.
            return contextlib.nullcontext()
        return self._model.get_input_embeddings().register_forward_hook(add_inputs)

    def _report_tokens(self) -> None:
        self._controller.add_tokens(int(sum_number(self._token_count)))
        self._token_count = 0

    def _get_progress(self, current_round: Round) -> float:
        if self._privacy:  # The elapsed time depends on the sampled contracts.
            return self._privacy.get_progress()
        if not self._pipeline.has_task:
            return 1
        elapsed, remaining = current_round.training_seconds, max(0.0, self._pipeline.get_remaining_seconds())
        step_share = current_round.step_count / (self.task.local_steps or math.inf)
        return max(run_on_main(lambda: elapsed / (elapsed + remaining)), step_share)

    def _has_budget(self, current_round: Round) -> bool:
        step_count = current_round.step_count
        if self.task.state != "train" or 0 < self.task.local_steps <= step_count:
            return False
        if self._privacy:  # Stopping by time would make the step count depend on the sampled contracts.
            return self._privacy.has_steps_left()
        # With a longer check of the contracts, a late delta is better than one of a single step.
        submission_seconds = min(self._pipeline.check_seconds, self.task.training_seconds / 2)
        submission_seconds += self._write_seconds + self._rehearsal_seconds
        seconds = run_on_main(lambda: current_round.training_seconds / step_count + submission_seconds)
        return self._newest_version < self.task.round and seconds <= self._pipeline.get_remaining_seconds()

    def _start_step_control(self) -> None:
        if self.coordinate_map and self.task.coordinate_map_path not in ("", self._map_path):
            with contextlib.suppress(FileNotFoundError):  # The next task says whether the run has been replaced.
                self.coordinate_map.read_preconditioner(self.task.coordinate_map_path)
                self._map_path = self.task.coordinate_map_path
        private_rate = self._privacy.get_learning_rate(self.task) if self._privacy else None
        self._controller.sizes = StepSizes.from_task(self.task, private_rate)

    def _is_pipelined(self) -> bool:
        return self.task.overlap_seconds > 0 and not self._privacy  # A private round is planned from its task.

    def _is_deferred(self) -> bool:
        return self.task.standby and self._rewinds_data and self._is_pipelined()  # A stop drops a deferred change.

    def _finish_round(self, current_round: Round) -> None:
        step_count, is_pipelined = current_round.step_count, self._is_pipelined()
        if not is_pipelined:
            release_memory()  # The probes, the evaluation and the agent need it next.
        self._monitor.check_model()
        self._autocast_monitor.check_used_dtypes()
        if self._privacy:
            self._agent.check_contracts()  # It precedes the ledger's entry, so a withdrawn round spends no budget.
            self._privacy.record_round(self.task, step_count)
        self._report_tokens()
        self._unsubmitted_token_count += self._controller.token_count
        self._rehearse_conversations()
        with self._change.hold_change():
            self._follow_version()
            self._controller.finish_round(self._change, step_count, run_on_main(lambda: current_round.epoch_count))
            if self._is_deferred():
                self._change.defer_change()
                self._deferred_step_count += step_count
                self._pipeline.skip_submission()
            else:
                self._submit_delta(current_round)
        for name in sorted(self._versions):  # After the submission, this cannot delay the upload.
            if candidate := self._candidates.poll_candidate():
                self._evaluate_version(*candidate)
            self._evaluate_version(*self._versions.pop(name), is_preview=name == PREVIEW)
        if not is_pipelined:
            self._pipeline.receive_task()

    def _submit_delta(self, current_round: Round) -> None:
        self._change.restore_change()
        fields = {
            "step_count": self._deferred_step_count + current_round.step_count,
            "token_count": self._unsubmitted_token_count,
            "data_weight": self._controller.data_weight,
            "scale": self._write_delta(current_round, self._is_pipelined()),
            # The time of a private step depends on the sampled contracts.
            "step_seconds": 0 if self._privacy else current_round.training_seconds / max(1, current_round.step_count),
        }
        self._deferred_step_count = self._unsubmitted_token_count = 0
        self._pipeline.submit_delta(fields, self._newest_version + 1 if self._is_pipelined() else None)

    def _rehearse_conversations(self) -> None:
        # A correction would hide from _write_delta that the steps have changed nothing.
        if self._rehearsal.has_conversations and self._change.compute_rms():
            self._follow_version()
            start_time = time.monotonic()
            self._rehearsal.correct_model(self._controller.token_count, self._controller.sizes.change_anneal)
            self._token_count, self._rehearsal_seconds = 0, time.monotonic() - start_time

    def _submit_zero_delta(self) -> None:
        run_on_main(lambda: write_tensors(Path(self.task.result_path), [torch.zeros(self._layout.parameter_count)]))
        self._pipeline.submit_delta({"step_count": 0}, None)
        self._pipeline.receive_task()

    def _write_delta(self, current_round: Round, is_pipelined: bool) -> float:
        """Writes the change, and returns the scale of an int8 file, or 0 for float32."""
        start_time, path = time.monotonic(), Path(self.task.result_path)
        level_value = run_on_main(self._change.measure_level)
        if level_value:
            self._unchanged_round_count = 0
        elif current_round.step_count and current_round.learning_rate:
            self._report_unchanged_adapter(current_round)
        if scale := level_value * is_pipelined:  # Only a pipelined round keeps the rounding error.
            parts: Iterable[torch.Tensor] = self._change.take_levels(level_value)
        else:
            parts = (change.cpu() for change in self._change.iterate_changes())
        run_on_main(lambda: write_tensors(path, parts))
        self._write_seconds = time.monotonic() - start_time
        return scale

    def _report_unchanged_adapter(self, current_round: Round) -> None:
        message = (
            f"{current_round.step_count} steps of round {current_round.number} did not change the adapter; "
            "the optimizer must hold the trainable parameters of the model that was passed to iterate_rounds"
        )
        self._unchanged_round_count += 1
        if self._unchanged_round_count > MAXIMUM_UNCHANGED_ROUNDS:
            raise SparsemergeError(message)
        logger.warning("%s", message)

    def _evaluate_version(
        self, version: int, values: torch.Tensor, is_final: bool = False, is_preview: bool = False
    ) -> None:
        with self._change.use_values(values), self._announce_evaluation():
            self._evaluator.evaluate_version(version, is_final, is_preview)

    def _announce_evaluation(self) -> contextlib.AbstractContextManager[None]:
        return contextlib.nullcontext() if get_rank() else announce_evaluation(self._agent.get_connection().client)
