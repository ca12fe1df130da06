"""Single-threaded worker processes that share one frozen base model and the optimizer states of many members."""

import copy
import dataclasses
import functools
import json
import math
import mmap
import os
from collections.abc import Callable
from concurrent.futures import Future
from pathlib import Path
from typing import Any

import numpy as np
import torch
from peft import PeftModel
from tqdm import tqdm

from sparsemerge.agent.tensor_files import read_tensor, write_tensor
from sparsemerge.process_pool import count_cores, create_process_pool
from sparsemerge.simulation.attacks import apply_attack
from sparsemerge.simulation.dataset import Dataset, Examples
from sparsemerge.simulation.member_batching import AdapterChange, Batch, BatchedTrainer, OptimizerState
from sparsemerge.simulation.member_learner import MemberLearner
from sparsemerge.simulation.options import SimulationOptions
from sparsemerge.simulation.population import SimulatedMember
from sparsemerge.simulation.privacy import PrivateSampling
from sparsemerge.training.coordinate_map import CoordinateMap
from sparsemerge.training.hardware import choose_device, configure_allocator
from sparsemerge.training.kernels import pack_frozen_layers
from sparsemerge.training.layout import AdapterLayout
from sparsemerge.training.saved_adapter import read_coordinate_map
from sparsemerge.training.step_size import ROUND_ADAM_BETAS, RateController

# Members are batched up to this many tokens, which amortizes reading the base weights and launching kernels.
CPU_TOKENS_PER_PASS, GPU_TOKENS_PER_PASS = 256, 2048
WORKERS_PER_GPU = 4


@dataclasses.dataclass(frozen=True)
class TrainingJob:
    """One member's round: trains from the file `start_path` and writes the delta to `result_path`.

    The first `overlap_step_count` of its steps continue from the member's own adapter, before the start point arrives.
    """

    member: SimulatedMember
    round: int
    step_count: int
    overlap_step_count: int
    controller: RateController
    start_path: Path
    result_path: Path
    attack: str | None = None
    privacy: PrivateSampling | None = None
    adam_betas: tuple[float, float] = ROUND_ADAM_BETAS


@dataclasses.dataclass(frozen=True)
class TrainingResult:
    """The job's controller after the round, and the last local divergence that it measured in the round."""

    controller: RateController
    divergence: float | None


@dataclasses.dataclass
class _WorkerState:
    options: SimulationOptions
    dataset: Dataset
    trainer: BatchedTrainer
    optimizer_vectors: dict[int, torch.Tensor]
    adapters: dict[int, torch.Tensor]
    adapter_directory: Path

    @functools.cached_property
    def coordinate_map(self) -> CoordinateMap:
        return read_coordinate_map(self.adapter_directory, self.trainer.layout)

    @functools.cached_property
    def probe_tokens(self) -> torch.Tensor:
        return torch.tensor(json.loads((self.adapter_directory / "sparsemerge.json").read_bytes())["probe_tokens"])


_state: _WorkerState  # Inherited by fork, so that the workers share the pages of the model and of the data.


class WorkerPool:
    """Trains and evaluates on this machine. Create it before any thread, CUDA context or child process.

    Adapter files are in the coordinates of `adapter_directory`, which the workers read at their first job.
    """

    def __init__(
        self,
        options: SimulationOptions,
        dataset: Dataset,
        model: PeftModel,
        members: list[SimulatedMember],
        adapter_directory: Path,
    ) -> None:
        global _state
        self._uses_map = True
        gpu_count = torch.cuda.device_count()  # Uses NVML, which unlike is_available leaves CUDA usable after fork.
        self.worker_count = options.workers or gpu_count * WORKERS_PER_GPU or count_cores()
        pass_tokens = GPU_TOKENS_PER_PASS if gpu_count else CPU_TOKENS_PER_PASS
        self._sequences_per_pass = max(1, pass_tokens // options.sequence_length)
        self._members_per_pass = max(1, self._sequences_per_pass // options.batch_size)
        self.dtype: torch.dtype = model.dtype
        if not gpu_count:
            pack_frozen_layers(model, self.dtype, pass_tokens)

        layout = AdapterLayout(model)
        self._optimizer_vectors = _create_shared_vectors(members, 2 * layout.parameter_count + 1)
        self._adapters = _create_shared_vectors(members, layout.parameter_count)
        _state = _WorkerState(
            options, dataset, BatchedTrainer(model, layout), self._optimizer_vectors, self._adapters, adapter_directory
        )
        self._executor = create_process_pool(self.worker_count, lambda: _initialize_worker(gpu_count))
        self._executor.submit(os.getpid).result()  # The first job forks every worker.

    def close(self) -> None:
        """Stops the workers."""
        self._executor.shutdown(cancel_futures=True)

    def select_plain_coordinates(self) -> "WorkerPool":
        """Returns a view of the same workers whose adapter files hold plain PEFT weights."""
        view = copy.copy(self)
        view._uses_map = False
        return view

    def reset_optimizers(self) -> None:
        """Returns every member's AdamW state to zero."""
        for vector in self._optimizer_vectors.values():
            vector.zero_()

    def get_adapter(self, member: SimulatedMember) -> torch.Tensor:
        """Returns the shared vector from which the member's next overlapped steps continue."""
        return self._adapters[member.index]

    def train_members(self, jobs: list[TrainingJob]) -> dict[int, TrainingResult]:
        """Runs one round's jobs in batches of similar step counts, longest first. Returns results by member index."""
        jobs = sorted(jobs, key=lambda job: -job.step_count)
        remaining_steps = sum(job.step_count for job in jobs)
        batches = []
        while jobs:
            # A batch takes at most half of a worker's share of the remaining steps, so the workers finish together.
            share = math.ceil(remaining_steps / (2 * self.worker_count * jobs[0].step_count))
            size = min(self._members_per_pass, share)
            batches.append(jobs[:size])
            remaining_steps -= sum(job.step_count for job in jobs[:size])
            jobs = jobs[size:]
        futures = [self._submit_call(_train_members, batch) for batch in batches]
        return {index: result for future in futures for index, result in future.result().items()}

    def measure_divergence(self, previous_path: Path, adapter_path: Path) -> Future[float]:
        """Starts to measure the divergence between two adapter files on the run's probe tokens."""
        return self._submit_call(_measure_divergence, previous_path, adapter_path)

    def evaluate_examples(self, adapter_path: Path, examples: Examples) -> np.ndarray:
        """Returns the loss of each example under the adapter in the given file."""
        if len(examples) == 0:
            return np.zeros(0)
        part_count = min(len(examples), max(self.worker_count, math.ceil(len(examples) / self._sequences_per_pass)))
        parts = [examples.select_rows(rows) for rows in np.array_split(np.arange(len(examples)), part_count)]
        futures = [self._submit_call(_evaluate_examples, adapter_path, part) for part in parts]
        return np.concatenate([future.result() for future in futures])

    def map_with_trainer(self, function: Callable[[BatchedTrainer, Any], Any], items: list) -> list:
        """Returns `function(trainer, item)` for each item, computed by the workers."""
        futures = [self._submit_call(_call_with_trainer, function, item) for item in items]
        return [future.result() for future in futures]

    def compare_members(
        self, members: list[SimulatedMember], initial_path: Path, final_path: Path
    ) -> list[tuple[SimulatedMember, list[float]]]:
        """Returns each member with its result of MemberLearner.compare_models."""
        members = sorted(members, key=lambda member: -member.step_count)
        futures = {member: self._submit_call(_compare_models, initial_path, final_path, member) for member in members}
        return [(member, futures[member].result()) for member in tqdm(members, "alone", unit="member", disable=None)]

    def _submit_call(self, function: Callable[..., Any], *arguments: Any) -> Future[Any]:
        return self._executor.submit(_call_in_coordinates, self._uses_map, function, *arguments)


def _create_shared_vectors(members: list[SimulatedMember], length: int) -> dict[int, torch.Tensor]:
    return {member.index: torch.frombuffer(mmap.mmap(-1, 4 * length), dtype=torch.float32) for member in members}


def _call_in_coordinates(uses_map: bool, function: Callable[..., Any], *arguments: Any) -> Any:
    _state.trainer.coordinate_map = _state.coordinate_map if uses_map else CoordinateMap({})
    return function(*arguments)


def _initialize_worker(gpu_count: int) -> None:
    torch.set_num_threads(1)
    torch.set_flush_denormal(True)  # Softmax yields denormal probabilities, which some processors handle in microcode.
    configure_allocator()
    if gpu_count:
        torch.cuda.set_device(os.getpid() % gpu_count)
        model = _state.trainer.model.to(choose_device())
        _state.trainer = BatchedTrainer(model, AdapterLayout(model))


def _train_members(jobs: list[TrainingJob]) -> dict[int, TrainingResult]:
    """Trains members in descending order of step count, so that those with steps left are always a prefix."""
    options, trainer = _state.options, _state.trainer
    starts = torch.empty(len(jobs), trainer.layout.parameter_count)
    for job, start in zip(jobs, starts, strict=True):
        if job.overlap_step_count:
            start.copy_(_state.adapters[job.member.index])
        else:
            read_tensor(job.start_path, start)
    starts = starts.to(trainer.device)
    adapters = starts.clone()
    changes = [
        AdapterChange(trainer, *rows, lambda: _state.probe_tokens) for rows in zip(adapters, starts, strict=True)
    ]
    shared_vectors = [_state.optimizer_vectors[job.member.index] for job in jobs]
    vectors = [vector.to(trainer.device) for vector in shared_vectors]
    states = [OptimizerState.from_vector(vector, job.adam_betas) for vector, job in zip(vectors, jobs, strict=True)]
    generators = [np.random.default_rng([options.seed, job.member.index, job.round]) for job in jobs]

    for step in range(jobs[0].step_count):
        count = sum(step < job.step_count for job in jobs)
        gradients = _compute_gradients(jobs[:count], adapters[:count], generators[:count])
        learning_rates = [job.controller.learning_rate for job in jobs[:count]]
        if jobs[0].privacy:
            adapters[:count] -= gradients * gradients.new_tensor(learning_rates)[:, None]
        else:
            trainer.apply_gradients(adapters[:count], states[:count], gradients, learning_rates)
        for job, change in zip(jobs[:count], changes, strict=False):
            if step + 1 == job.overlap_step_count:
                change.rebase_change(_read_adapter(job.start_path))
            if not job.privacy:
                job.controller.add_tokens(options.batch_size * options.sequence_length)
            if step + 1 < job.step_count:
                job.controller.finish_step(change, step + 1, (step + 1) / job.step_count)
            else:
                job.controller.finish_round(change, step + 1)

    deltas = adapters.sub_(starts).cpu()
    for index, job in enumerate(jobs):
        shared_vectors[index].copy_(vectors[index])  # Does nothing on the CPU, where both are the same tensor.
        if job.attack:
            apply_attack(job.attack, deltas[index], options.seed, int(generators[index].integers(2**63)))
        write_tensor(job.result_path, deltas[index])
    return {
        job.member.index: TrainingResult(job.controller, change.divergence)
        for job, change in zip(jobs, changes, strict=True)
    }


def _compute_gradients(
    jobs: list[TrainingJob], adapters: torch.Tensor, generators: list[np.random.Generator]
) -> torch.Tensor:
    trainer, train = _state.trainer, _state.dataset.train
    if private_gradients := [
        job.privacy.compute_gradient(trainer, adapter, train, generator)
        for job, adapter, generator in zip(jobs, adapters, generators, strict=True)
        if job.privacy
    ]:
        return torch.stack(private_gradients)
    rows = [
        generator.integers(job.member.rows.start, job.member.rows.stop, _state.options.batch_size)
        for job, generator in zip(jobs, generators, strict=True)
    ]
    return trainer.compute_gradients(adapters, Batch.from_examples(train.select_rows(np.concatenate(rows))))


def _call_with_trainer(function: Callable[[BatchedTrainer, Any], Any], item: Any) -> Any:
    return function(_state.trainer, item)


def _read_adapter(path: Path) -> torch.Tensor:
    return read_tensor(path, torch.empty(_state.trainer.layout.parameter_count)).to(_state.trainer.device)


def _measure_divergence(*paths: Path) -> float:
    previous, current = (_state.trainer.compute_predictions(_read_adapter(path), _state.probe_tokens) for path in paths)
    return previous.compute_divergence(current)


def _compare_models(initial_path: Path, final_path: Path, member: SimulatedMember) -> list[float]:
    learner = MemberLearner(_state.trainer, _state.dataset, _state.options, member)
    return learner.compare_models(_read_adapter(initial_path), _read_adapter(final_path))


def _evaluate_examples(adapter_path: Path, examples: Examples) -> np.ndarray:
    return _state.trainer.evaluate_batch(_read_adapter(adapter_path), Batch.from_examples(examples)).numpy()
