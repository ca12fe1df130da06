"""Single-threaded worker processes that share one frozen base model and the optimizer states of many members."""

import dataclasses
import functools
import math
import mmap
import os
from pathlib import Path

import numpy as np
import torch
from peft import PeftModel
from tqdm import tqdm

from sparsemerge.agent.tensor_files import read_tensor, write_tensor
from sparsemerge.process_pool import count_cores, create_process_pool
from sparsemerge.simulation.attacks import apply_attack
from sparsemerge.simulation.dataset import Dataset, Examples
from sparsemerge.simulation.member_batching import Batch, BatchedTrainer, OptimizerState
from sparsemerge.simulation.member_learner import MemberLearner
from sparsemerge.simulation.options import SimulationOptions
from sparsemerge.simulation.population import SimulatedMember
from sparsemerge.simulation.privacy import PrivateSampling
from sparsemerge.simulation.shared_model import pack_frozen_layers
from sparsemerge.training.hardware import choose_device, configure_allocator
from sparsemerge.training.layout import AdapterLayout

# Members are batched up to this many tokens, which amortizes reading the base weights and launching kernels.
CPU_TOKENS_PER_PASS, GPU_TOKENS_PER_PASS = 256, 2048
WORKERS_PER_GPU = 4


@dataclasses.dataclass(frozen=True)
class TrainingJob:
    """One member's round: trains from the file `start_path` and writes the delta to `result_path`."""

    member: SimulatedMember
    round: int
    learning_rate: float
    start_path: Path
    result_path: Path
    attack: str | None = None
    privacy: PrivateSampling | None = None


@dataclasses.dataclass
class _WorkerState:
    options: SimulationOptions
    dataset: Dataset
    trainer: BatchedTrainer
    optimizer_vectors: dict[int, torch.Tensor]


_state: _WorkerState  # Inherited by fork, so that the workers share the pages of the model and of the data.


class WorkerPool:
    """Trains and evaluates on this machine. Create it before any thread, CUDA context or child process."""

    def __init__(
        self, options: SimulationOptions, dataset: Dataset, model: PeftModel, members: list[SimulatedMember]
    ) -> None:
        global _state
        gpu_count = torch.cuda.device_count()  # Uses NVML, which unlike is_available leaves CUDA usable after fork.
        self.worker_count = options.workers or gpu_count * WORKERS_PER_GPU or count_cores()
        pass_tokens = GPU_TOKENS_PER_PASS if gpu_count else CPU_TOKENS_PER_PASS
        self._sequences_per_pass = max(1, pass_tokens // options.sequence_length)
        self._members_per_pass = max(1, self._sequences_per_pass // options.batch_size)
        self.dtype: torch.dtype = model.dtype
        if not gpu_count:
            pack_frozen_layers(model, self.dtype, pass_tokens)

        layout = AdapterLayout(model)
        vector_length = 2 * layout.parameter_count + 1
        self._optimizer_vectors = {
            member.index: torch.frombuffer(mmap.mmap(-1, 4 * vector_length), dtype=torch.float32) for member in members
        }
        _state = _WorkerState(options, dataset, BatchedTrainer(model, layout), self._optimizer_vectors)
        self._executor = create_process_pool(self.worker_count, lambda: _initialize_worker(gpu_count))
        self._executor.submit(os.getpid).result()  # The first job forks every worker.

    def close(self) -> None:
        """Stops the workers."""
        self._executor.shutdown(cancel_futures=True)

    def reset_optimizers(self) -> None:
        """Returns every member's AdamW state to zero."""
        for vector in self._optimizer_vectors.values():
            vector.zero_()

    def train_members(self, jobs: list[TrainingJob]) -> None:
        """Runs jobs of one round, in batches of members with similar step counts, longest first."""
        jobs = sorted(jobs, key=lambda job: -job.member.step_count)
        remaining_steps = sum(job.member.step_count for job in jobs)
        batches = []
        while jobs:
            # A batch takes at most half of a worker's share of the remaining steps, so the workers finish together.
            share = math.ceil(remaining_steps / (2 * self.worker_count * jobs[0].member.step_count))
            size = min(self._members_per_pass, share)
            batches.append(jobs[:size])
            remaining_steps -= sum(job.member.step_count for job in jobs[:size])
            jobs = jobs[size:]
        list(self._executor.map(_train_members, batches))

    def evaluate_examples(self, adapter_path: Path, examples: Examples) -> np.ndarray:
        """Returns the loss of each example under the adapter in the given file."""
        if len(examples) == 0:
            return np.zeros(0)
        part_count = min(len(examples), max(self.worker_count, math.ceil(len(examples) / self._sequences_per_pass)))
        parts = [examples.select_rows(rows) for rows in np.array_split(np.arange(len(examples)), part_count)]
        return np.concatenate(list(self._executor.map(_evaluate_examples, [adapter_path] * part_count, parts)))

    def compare_members(
        self, members: list[SimulatedMember], initial_path: Path, final_path: Path
    ) -> list[tuple[SimulatedMember, list[float]]]:
        """Returns each member with its result of MemberLearner.compare_models."""
        members = sorted(members, key=lambda member: -member.step_count)
        results = self._executor.map(functools.partial(_compare_models, initial_path, final_path), members)
        return list(zip(members, tqdm(results, "alone", len(members), unit="member", disable=None), strict=True))


def _initialize_worker(gpu_count: int) -> None:
    torch.set_num_threads(1)
    torch.set_flush_denormal(True)  # Softmax yields denormal probabilities, which some processors handle in microcode.
    configure_allocator()
    if gpu_count:
        torch.cuda.set_device(os.getpid() % gpu_count)
        model = _state.trainer.model.to(choose_device())
        _state.trainer = BatchedTrainer(model, AdapterLayout(model))


def _train_members(jobs: list[TrainingJob]) -> None:
    """Trains members in descending order of step count, so that those with steps left are always a prefix."""
    options, trainer = _state.options, _state.trainer
    starts = torch.empty(len(jobs), trainer.layout.parameter_count)
    for job, start in zip(jobs, starts, strict=True):
        read_tensor(job.start_path, start)
    adapters = starts.to(trainer.device, copy=True)
    shared_vectors = [_state.optimizer_vectors[job.member.index] for job in jobs]
    vectors = [vector.to(trainer.device) for vector in shared_vectors]
    generators = [np.random.default_rng([options.seed, job.member.index, job.round]) for job in jobs]

    for step in range(jobs[0].member.step_count):
        count = sum(step < job.member.step_count for job in jobs)
        gradients = _compute_gradients(jobs[:count], adapters[:count], generators[:count])
        states = [OptimizerState.from_vector(vector) for vector in vectors[:count]]
        trainer.apply_gradients(adapters[:count], states, gradients, [job.learning_rate for job in jobs[:count]])

    deltas = adapters.cpu().sub_(starts)
    for index, job in enumerate(jobs):
        shared_vectors[index].copy_(vectors[index])  # Does nothing on the CPU, where both are the same tensor.
        if job.attack:
            apply_attack(job.attack, deltas[index], options.seed, int(generators[index].integers(2**63)))
        write_tensor(job.result_path, deltas[index])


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


def _read_adapter(path: Path) -> torch.Tensor:
    return read_tensor(path, torch.empty(_state.trainer.layout.parameter_count)).to(_state.trainer.device)


def _compare_models(initial_path: Path, final_path: Path, member: SimulatedMember) -> list[float]:
    learner = MemberLearner(_state.trainer, _state.dataset, _state.options, member)
    return learner.compare_models(_read_adapter(initial_path), _read_adapter(final_path))


def _evaluate_examples(adapter_path: Path, examples: Examples) -> np.ndarray:
    return _state.trainer.evaluate_batch(_read_adapter(adapter_path), Batch.from_examples(examples)).numpy()
