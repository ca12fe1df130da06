"""Takes one model through the rounds of a run: start points, the schedule, hand-overs and evaluations."""

import contextlib
import functools
import itertools
import logging
import math
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING

import torch
from peft import PeftModel
from tqdm import tqdm

from sparsemerge.agent.client import Task
from sparsemerge.agent.tensor_files import map_tensor, write_tensors
from sparsemerge.errors import RunReplacedError, SparsemergeError
from sparsemerge.privacy.public_loss import compute_public_loss
from sparsemerge.training.hardware import release_memory
from sparsemerge.training.layout import AdapterLayout
from sparsemerge.training.member_recipe import MemberRecipe
from sparsemerge.training.processes import get_rank, run_on_main, sum_number
from sparsemerge.training.shared_agent import SharedAgent
from sparsemerge.training.step_control import ModelWeights
from sparsemerge.training.validation import check_running_statistics, check_trainable_tensors

if TYPE_CHECKING:
    from sparsemerge.privacy.training import PrivateTraining

logger = logging.getLogger(__name__)

STATUS_INTERVAL_SECONDS = 0.5
# A loss scaler skips its first steps, which can be all those of one short round.
MAXIMUM_UNCHANGED_ROUNDS = 1
# A late member that evaluates starts the next round late too, so it may skip this many versions in a row.
MAXIMUM_SKIPPED_EVALUATIONS = 3


class Round:
    """One round of local training.

    Attributes:
        number: The round's number. Round r starts from version r - 1.
        learning_rate: The AdamW learning rate for the next step. It can change within the round.
        step_count: The number of steps that iterate_steps has yielded.
    """

    def __init__(self, number: int, learning_rate: float, finish_step: Callable[["Round"], bool]) -> None:
        self.number = number
        self.learning_rate = learning_rate
        self.step_count = 0
        self._finish_step = finish_step

    def iterate_steps(self) -> Iterator[int]:
        """Yields step indices, at least one, until the round's time or step budget is spent or the round closes."""
        for index in itertools.count():
            self.step_count += 1
            yield index
            if not self._finish_step(self):
                return


class Schedule:
    """Decides after each step of one task whether there is time for another."""

    def __init__(self, agent: SharedAgent, task: Task) -> None:
        self._agent = agent
        self._task = task
        self._status_time = time.monotonic()
        self._end_time = self._status_time + task.training_seconds

    def has_time(self, step_seconds: float) -> bool:
        """Returns whether the round is open, and a step of `step_seconds` ends before the upload must start."""
        if status := self._poll_status():
            if self._shows_closed_round(status):
                return False
            if status["task_id"] == self._task.id:
                self._end_time = time.monotonic() + status["training_seconds_remaining"]
        return time.monotonic() + step_seconds <= self._end_time

    def is_round_closed(self) -> bool:
        """Returns whether a hand-over now would be too late for the task's round."""
        status = self._agent.poll_status()
        return status is not None and self._shows_closed_round(status)

    def get_progress(self, start_time: float) -> float:
        """Returns the elapsed fraction of a round that started at `start_time`."""
        now = time.monotonic()
        return (now - start_time) / (max(now, self._end_time) - start_time)

    def start_overlap(self) -> None:
        """Starts the time for which training may continue after the hand-over."""
        self._end_time = time.monotonic() + self._task.overlap_seconds

    def is_overlap_finished(self) -> bool:
        """Returns whether the next task is there, or the time for training without it is spent."""
        return time.monotonic() >= self._end_time or bool((status := self._poll_status()) and status["task_ready"])

    def _shows_closed_round(self, status: dict) -> bool:
        return status["round"] != self._task.round or not status["round_open"]

    def _poll_status(self) -> dict | None:
        if time.monotonic() - self._status_time < STATUS_INTERVAL_SECONDS:
            return None
        self._status_time = time.monotonic()
        return self._agent.poll_status()


class RoundLoop:
    """Yields the rounds of one run.

    If the run overlaps training with transfers, a round starts from the weights of the last hand-over before its
    task exists. Its change so far moves to the task's start point when that arrives.

    Attributes:
        task: The newest task.
        losses: The held-out loss of each version that was evaluated.
    """

    def __init__(
        self,
        agent: SharedAgent,
        task: Task,
        model: PeftModel,
        layout: AdapterLayout,
        probe_tokens: list[list[int]],
        evaluate: Callable[[], float] | None,
        privacy: "PrivateTraining | None" = None,
    ) -> None:
        self.task = task
        self.losses: dict[int, float] = {}
        self._agent = agent
        self._model = model
        self._layout = layout
        self._evaluate = evaluate
        self._privacy = privacy
        self._schedule = Schedule(agent, task)
        # The next delta is relative to these values, which are rounded as the model's tensors are.
        self._reference = torch.empty(layout.parameter_count)
        self._probe_tokens = probe_tokens
        self._has_probes = bool(probe_tokens)
        self._weights = ModelWeights(
            model, layout, self._reference, torch.tensor(probe_tokens), lambda _: self._map_file(self.task.version_path)
        )
        self._recipe = MemberRecipe(self._has_probes)
        self._is_overlapping = self._is_round_discarded = False
        self._round_start_time = self._step_start_time = 0.0
        self._unchanged_round_count = self._skipped_evaluation_count = self._token_count = 0
        self._base_loss: float | None = None

    def __iter__(self) -> Iterator[Round]:
        with (
            tqdm(desc="rounds", unit="round", initial=self.task.version, disable=True if get_rank() else None) as bar,
            self._count_tokens(),
        ):
            while self.task.state == "train":
                if self._privacy and self._privacy.skip_repeated_round(self.task):
                    self._submit_zero_delta()
                    continue
                if self._privacy:
                    self._privacy.start_round(self.task)
                if not self._is_overlapping:
                    self._layout.load_values(self._map_file(self.task.start_path))
                    self._layout.store_values(self._reference)
                    self._start_step_control()
                number = self.task.round + self._is_overlapping
                current_round = Round(number, self._recipe.learning_rate, functools.partial(self._finish_step, bar))
                bar.total, bar.n = self.task.rounds, current_round.number - 1
                bar.set_postfix_str("")
                self._is_round_discarded, self._token_count = False, 0
                self._round_start_time = self._step_start_time = time.monotonic()
                yield current_round
                if self._is_overlapping:
                    self._finish_overlap(current_round)
                if not self._is_round_discarded:
                    self._finish_round(current_round)
            bar.n = self.task.version
            bar.set_postfix_str("")
        self._evaluate_version()

    def _finish_step(self, bar: tqdm, current_round: Round) -> bool:
        """Returns whether the round takes another step."""
        bar.set_postfix(steps=str(current_round.step_count))
        step_seconds = time.monotonic() - self._step_start_time
        if self._is_overlapping and run_on_main(self._schedule.is_overlap_finished):
            self._finish_overlap(current_round)
        if not self._is_overlapping and not self._has_budget(current_round.step_count, step_seconds):
            return False
        self._report_tokens()
        self._recipe.finish_step(self._weights, current_round.step_count, self._get_progress(current_round))
        current_round.learning_rate, self._step_start_time = self._recipe.learning_rate, time.monotonic()
        return True

    def _count_tokens(self) -> contextlib.AbstractContextManager[object]:
        def add_inputs(embedding: torch.nn.Module, arguments: object, output: torch.Tensor) -> None:
            if torch.is_grad_enabled():
                self._token_count += output.shape[:-1].numel()

        if self._privacy or not self._has_probes:  # A private member's count depends on the sampled contracts.
            return contextlib.nullcontext()
        return self._model.get_input_embeddings().register_forward_hook(add_inputs)

    def _report_tokens(self) -> None:
        self._recipe.add_tokens(int(sum_number(self._token_count)))
        self._token_count = 0

    def _get_progress(self, current_round: Round) -> float:
        if self._privacy:  # The elapsed time depends on the sampled contracts.
            return self._privacy.get_progress()
        if self._is_overlapping:
            return 1
        elapsed = run_on_main(lambda: self._schedule.get_progress(self._round_start_time))
        return max(elapsed, current_round.step_count / (self.task.local_steps or math.inf))

    def _has_budget(self, step_count: int, step_seconds: float) -> bool:
        if self._is_round_discarded or 0 < self.task.local_steps <= step_count:
            return False
        if self._privacy:  # Stopping by time would make the step count depend on the sampled contracts.
            return self._privacy.has_steps_left()
        seconds = self._recipe.estimate_probe_seconds(step_count + 1, self.task.version, self._weights.pass_seconds)
        return run_on_main(lambda: self._schedule.has_time(step_seconds + seconds))

    def _start_step_control(self) -> None:
        self._recipe.start_round(self.task, self._privacy.get_learning_rate(self.task) if self._privacy else None)

    def _finish_round(self, current_round: Round) -> None:
        release_memory()  # The probes, the evaluation and the agent need it next.
        check_trainable_tensors(self._model, self._layout)
        check_running_statistics(self._model, self._layout)
        if self._privacy:
            self._privacy.record_round(self.task, current_round.step_count)
        self._report_tokens()
        submission = self._recipe.finish_round(self._weights, current_round.step_count, self.task.version)
        run_on_main(lambda: self._write_delta(current_round, submission.factor))
        is_late = run_on_main(self._schedule.is_round_closed)
        is_accepted = self._agent.submit_delta(self.task, current_round.step_count, submission.version_divergence)
        self._is_overlapping = is_accepted and self.task.overlap_seconds > 0 and self.task.round < self.task.rounds
        self._is_overlapping &= not self._privacy  # A private round is planned from its task.
        if self._is_overlapping:
            self._schedule.start_overlap()
            self._layout.store_values(self._reference)
        if is_late and self._skipped_evaluation_count < MAXIMUM_SKIPPED_EVALUATIONS:
            self._skipped_evaluation_count += 1
        elif self._evaluate or self._privacy:  # After the hand-over, this overlaps the upload and the quorum wait.
            self._skipped_evaluation_count = 0
            self._evaluate_version()
            if self._is_overlapping:
                self._layout.load_values(self._reference)
        if not self._is_overlapping:
            self._wait_for_task()

    def _submit_zero_delta(self) -> None:
        run_on_main(lambda: write_tensors(Path(self.task.result_path), [torch.zeros_like(self._reference)]))
        self._agent.submit_delta(self.task, 0, 0)
        self._wait_for_task()

    def _finish_overlap(self, current_round: Round) -> None:
        self._is_overlapping = False
        self._wait_for_task()
        self._is_round_discarded = self.task.state != "train" or self.task.round != current_round.number
        if not self._is_round_discarded:
            self._recipe.move_start_point(self._weights, self._map_file(self.task.start_path))
            self._start_step_control()

    def _wait_for_task(self) -> None:
        task = self._agent.wait_for_task(self.task)
        if task.run_id != self.task.run_id:
            raise RunReplacedError
        self.task, self._schedule = task, Schedule(self._agent, task)

    def _write_delta(self, current_round: Round, factor: float) -> None:
        if any(change.any() for change in self._layout.iterate_changes(self._reference)):
            self._unchanged_round_count = 0
        elif current_round.step_count and current_round.learning_rate:
            message = (
                f"{current_round.step_count} steps of round {current_round.number} did not change the adapter; "
                "the optimizer must hold the trainable parameters of the model that was passed to iterate_rounds"
            )
            self._unchanged_round_count += 1
            if self._unchanged_round_count > MAXIMUM_UNCHANGED_ROUNDS:
                raise SparsemergeError(message)
            logger.warning("%s", message)
        changes = (change * factor for change in self._layout.iterate_changes(self._reference))
        write_tensors(Path(self.task.result_path), changes)

    def _evaluate_version(self) -> None:
        """Loads the task's version into the model, and reports its loss if there is an `evaluate`."""
        self._layout.load_values(self._map_file(self.task.version_path))
        if self._evaluate:
            if self._base_loss is None:
                with _disable_adapter(self._model):
                    self._base_loss = float(self._evaluate())
            self.losses[self.task.version] = float(self._evaluate())
            self._agent.report_evaluation(
                self.task, self.losses[self.task.version], self._base_loss, is_private=bool(self._privacy)
            )
        if self.task.privacy and self._has_probes and self._model.active_peft_config.task_type == "CAUSAL_LM":
            with _disable_adapter(self._model):
                base_loss = compute_public_loss(self._model, self._probe_tokens)
            self._agent.send_losses(self.task, compute_public_loss(self._model, self._probe_tokens), base_loss)

    def _map_file(self, path: str) -> torch.Tensor:
        try:
            return map_tensor(Path(path), self._layout.parameter_count)
        except FileNotFoundError:
            # The agent deletes a run's files when it leaves the run.
            if (status := self._agent.poll_status()) and status["run_id"] != self.task.run_id:
                raise RunReplacedError from None
            raise


@contextlib.contextmanager
def _disable_adapter(model: PeftModel) -> Iterator[None]:
    """PEFT's context manager sets requires_grad, which fails for a parametrized tensor unless gradients are off."""
    flags = {parameter: parameter.requires_grad for parameter in model.parameters()}
    is_grad_enabled = torch.is_grad_enabled()
    try:
        with torch.no_grad(), model.disable_adapter(), torch.set_grad_enabled(is_grad_enabled):
            yield
    finally:
        for parameter, requires_grad in flags.items():
            parameter.requires_grad_(requires_grad)
