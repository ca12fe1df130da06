"""Runs the local steps of several members in one worker, with the trainer's RateController around each step."""

import dataclasses
from collections.abc import Callable
from pathlib import Path

import numpy as np
import torch

from sparsemerge.agent.tensor_files import write_tensor
from sparsemerge.simulation.attacks import apply_attack
from sparsemerge.simulation.clock import StepSchedule
from sparsemerge.simulation.dataset import Examples
from sparsemerge.simulation.member_batching import Batch, BatchedTrainer, OptimizerState
from sparsemerge.simulation.options import SimulationOptions
from sparsemerge.simulation.population import SimulatedMember
from sparsemerge.simulation.privacy import PrivateRound
from sparsemerge.simulation.sampling import select_batch_rows
from sparsemerge.training.adapter_change import AdapterChange
from sparsemerge.training.rehearsal import Rehearsal
from sparsemerge.training.singular_values import shrink_singular_values
from sparsemerge.training.step_size import ROUND_ADAM_BETAS, RateController, StepSizes


@dataclasses.dataclass(frozen=True)
class TrainingJob:
    """One member's time between two submissions. It ends with the delta in the file `result_path`.

    Attributes:
        start_path: The round's start point, to which the member moves when `schedule` says so.
        sizes: The round's step sizes. With overlap, they arrive during the first step.
        has_int8_delta: As in a pipelined trainer, the delta is rounded and its error stays in the next change.
        has_preconditioner: The end of the coordinate map's file has arrived.
    """

    member: SimulatedMember
    round: int
    schedule: StepSchedule
    controller: RateController
    sizes: StepSizes
    start_path: Path
    result_path: Path
    has_int8_delta: bool = False
    attack: str | None = None
    privacy: PrivateRound | None = None
    adam_betas: tuple[float, float] = ROUND_ADAM_BETAS
    has_preconditioner: bool = True


@dataclasses.dataclass(frozen=True)
class TrainingResult:
    """The job's controller after the round. `divergence` is the last local one, and `pass_count` counts all probes."""

    controller: RateController
    divergence: float | None
    pass_count: int
    scale: float  # The value of one level of an int8 delta, or 0 for float32.


@dataclasses.dataclass(frozen=True)
class MemberTensors:
    """A member's tensors between jobs, in shared memory. Only overlapped rounds use the last three."""

    optimizer: torch.Tensor
    adapter: torch.Tensor
    rounding_error: torch.Tensor
    pending_start: torch.Tensor


@dataclasses.dataclass
class FlatWeights:
    """The step_size.LocalChange of a flat adapter. `pass_count` counts the probe passes of a real trainer."""

    trainer: BatchedTrainer
    adapter: torch.Tensor
    start: torch.Tensor
    get_probe_tokens: Callable[[], torch.Tensor]
    pass_count: int = 0
    divergence: float | None = None

    def compute_rms(self) -> float:
        return torch.dist(self.adapter, self.start).item() / len(self.start) ** 0.5

    def measure_divergence(self) -> float:
        self.pass_count += 2  # At the start point, and with the current values.
        self.divergence = self.trainer.measure_divergence(self.start, self.adapter, self.get_probe_tokens())
        return self.divergence

    def scale_values(self, factor: float) -> None:
        self.adapter.lerp_(self.start, 1 - factor)

    def shrink_singular_values(self, strength: float) -> None:
        parts = ([part for _, part in self.trainer.layout.split_values(item)] for item in (self.adapter, self.start))
        shrink_singular_values(zip(*parts, strict=True), strength)

    def rebase_change(self, start: torch.Tensor) -> None:
        self.adapter.sub_(self.start).add_(start)
        self.start.copy_(start)

    def take_delta(self, is_int8: bool) -> tuple[torch.Tensor, float]:
        """Moves the change into the start point. Returns it, and the scale of int8 levels or else 0."""
        values = self.start.clone()
        change = AdapterChange([values])
        values.copy_(self.adapter)
        if is_int8 and (level_value := change.measure_level()):
            (levels,) = change.take_levels(level_value)
            self.start.add_(levels.to(self.start), alpha=level_value)
            return levels, level_value
        delta = (self.adapter - self.start).cpu()
        self.start.copy_(self.adapter)
        return delta, 0


@dataclasses.dataclass
class LocalTraining:
    """What a worker needs to run jobs. `tensors` is indexed by member index."""

    options: SimulationOptions
    train: Examples
    trainer: BatchedTrainer
    tensors: dict[int, MemberTensors]
    get_probe_tokens: Callable[[], torch.Tensor]
    rehearsal: Rehearsal | None = None

    def run_jobs(self, jobs: list[TrainingJob]) -> dict[int, TrainingResult]:
        """`jobs` are in descending order of step count, so that the members with steps left are always a prefix."""
        adapters, starts = map(torch.stack, zip(*map(self._read_adapter_and_start, jobs), strict=True))
        weights = [
            FlatWeights(self.trainer, *rows, self.get_probe_tokens) for rows in zip(adapters, starts, strict=True)
        ]
        vectors = [self.tensors[job.member.index].optimizer.to(self.trainer.device) for job in jobs]
        states = [OptimizerState.from_vector(vector, job.adam_betas) for vector, job in zip(vectors, jobs, strict=True)]
        generators = [np.random.default_rng([self.options.seed, job.member.index, job.round]) for job in jobs]

        for job in jobs:
            if not job.schedule.overlap_step_count:
                job.controller.sizes = job.sizes
        for step_count in range(1, jobs[0].schedule.step_count + 1):
            count = sum(step_count <= job.schedule.step_count for job in jobs)
            self._run_step(jobs[:count], adapters[:count], states[:count], generators[:count], step_count - 1)
            for job, member_weights in zip(jobs[:count], weights, strict=False):
                self._finish_step(job, member_weights, step_count)

        for job, vector in zip(jobs, vectors, strict=True):
            self.tensors[job.member.index].optimizer.copy_(vector)  # On the CPU, both are the same tensor.
        return {job.member.index: self._finish_job(job, weights[row], generators[row]) for row, job in enumerate(jobs)}

    def _read_adapter_and_start(self, job: TrainingJob) -> tuple[torch.Tensor, torch.Tensor]:
        if job.schedule.overlap_step_count:
            tensors, device = self.tensors[job.member.index], self.trainer.device
            return tensors.adapter.to(device), (tensors.adapter - tensors.rounding_error).to(device)
        start = self.trainer.read_adapter(job.start_path)
        return start, start

    def _run_step(
        self,
        jobs: list[TrainingJob],
        adapters: torch.Tensor,
        states: list[OptimizerState],
        generators: list[np.random.Generator],
        step_index: int,
    ) -> None:
        rows = []
        for job, adapter, generator in zip(jobs, adapters, generators, strict=True):
            if job.privacy:  # Privacy is a setting of the run, so either all jobs have it or none.
                job.privacy.run_step(self.trainer, adapter, self.train, generator, job.controller.learning_rate)
            else:
                batch_index = job.controller.previous_step_count + step_index
                rows.append(select_batch_rows(job.member.rows, self.options.seed, batch_index, self.options.batch_size))
                job.controller.add_tokens(self.options.batch_size * self.options.sequence_length)
        if rows:
            batch = Batch.from_examples(self.train.select_rows(np.concatenate(rows)))
            learning_rates = [job.controller.learning_rate for job in jobs]
            self.trainer.run_step(adapters, states, batch, learning_rates, jobs[0].has_preconditioner)

    def _finish_step(self, job: TrainingJob, weights: FlatWeights, step_count: int) -> None:
        job.controller.sizes = job.sizes
        if step_count == job.schedule.overlap_step_count:
            weights.rebase_change(self.trainer.read_adapter(job.start_path))
        elif step_count == 1 and job.schedule.has_pending_start:
            weights.rebase_change(self.tensors[job.member.index].pending_start.to(self.trainer.device))
        if step_count < job.schedule.step_count:
            job.controller.finish_step(weights, step_count, step_count / job.schedule.step_count)

    def _finish_job(self, job: TrainingJob, weights: FlatWeights, generator: np.random.Generator) -> TrainingResult:
        schedule, tensors = job.schedule, self.tensors[job.member.index]
        delta, scale = torch.zeros(len(weights.start)), 0.0
        if schedule.step_count:
            if self.rehearsal and self.rehearsal.has_conversations:
                seed = int(generator.integers(2**63))
                self.trainer.correct_adapter(
                    weights.adapter, self.rehearsal, job.controller.token_count, seed, job.sizes.change_anneal
                )
            example_count = (job.controller.previous_step_count + schedule.step_count) * self.options.batch_size
            job.controller.finish_round(weights, schedule.step_count, example_count / len(job.member.rows))
            delta, scale = weights.take_delta(job.has_int8_delta)
        if schedule.has_overlap:
            tensors.adapter.copy_(weights.adapter)
            tensors.rounding_error.copy_(weights.adapter - weights.start)
        if job.attack:
            apply_attack(job.attack, delta, self.options.seed, int(generator.integers(2**63)))
        write_tensor(job.result_path, delta)
        return TrainingResult(job.controller, weights.divergence, weights.pass_count, scale)
