"""Single-threaded worker processes that share one frozen base model and the optimizer states of many members."""

import copy
import dataclasses
import functools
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

from sparsemerge.process_pool import count_cores, create_process_pool
from sparsemerge.simulation.clock import RelativeCosts
from sparsemerge.simulation.dataset import Dataset, Examples
from sparsemerge.simulation.local_training import LocalTraining, MemberTensors, TrainingJob, TrainingResult
from sparsemerge.simulation.member_batching import Batch, BatchedTrainer
from sparsemerge.simulation.member_learner import MemberLearner
from sparsemerge.simulation.operation_counts import count_relative_costs
from sparsemerge.simulation.options import SimulationOptions
from sparsemerge.simulation.population import SimulatedMember
from sparsemerge.training.coordinate_map import CoordinateMap
from sparsemerge.training.hardware import choose_device, configure_allocator
from sparsemerge.training.kernels import pack_frozen_layers
from sparsemerge.training.layout import AdapterLayout
from sparsemerge.training.probes import select_measured_tokens
from sparsemerge.training.rehearsal import Rehearsal
from sparsemerge.training.saved_adapter import read_coordinate_map
from sparsemerge.training.settings import TrainerSettings

# Members are batched up to this many tokens, which amortizes reading the base weights and launching kernels.
CPU_TOKENS_PER_PASS, GPU_TOKENS_PER_PASS = 256, 2048
# In a narrow model, Python's overhead is a quarter of such a pass, so a pass has more tokens.
NARROW_HIDDEN_SIZE, NARROW_TOKENS_PER_PASS = 256, 1024
WORKERS_PER_GPU = 4


@dataclasses.dataclass
class _WorkerState:
    options: SimulationOptions
    dataset: Dataset
    trainer: BatchedTrainer
    tensors: dict[int, MemberTensors]
    adapter_directory: Path

    @functools.cached_property
    def coordinate_map(self) -> CoordinateMap:
        return read_coordinate_map(self.adapter_directory, self.trainer.layout)

    @functools.cached_property
    def probe_tokens(self) -> torch.Tensor:
        return select_measured_tokens(torch.tensor(TrainerSettings.read_file(self.adapter_directory).probe_tokens))

    @functools.cached_property
    def rehearsal(self) -> Rehearsal:
        return Rehearsal(self.trainer.model, self.trainer.layout, TrainerSettings.read_file(self.adapter_directory))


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
        is_narrow = model.get_input_embeddings().weight.shape[1] <= NARROW_HIDDEN_SIZE
        cpu_pass_tokens = NARROW_TOKENS_PER_PASS if is_narrow else CPU_TOKENS_PER_PASS
        pass_tokens = GPU_TOKENS_PER_PASS if gpu_count else cpu_pass_tokens
        self._sequences_per_pass = max(1, pass_tokens // options.sequence_length)
        self._members_per_pass = max(1, self._sequences_per_pass // options.batch_size)
        self.dtype: torch.dtype = model.dtype
        if not gpu_count:
            pack_frozen_layers(model, self.dtype, pass_tokens)

        layout = AdapterLayout(model)
        lengths = 2 * layout.parameter_count + 1, *[layout.parameter_count] * 3
        self._tensors = {member.index: MemberTensors(*map(_create_shared_vector, lengths)) for member in members}
        _state = _WorkerState(options, dataset, BatchedTrainer(model, layout), self._tensors, adapter_directory)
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

    def reset_members(self) -> None:
        """Returns every member's AdamW state and rounding error to zero."""
        for tensors in self._tensors.values():
            tensors.optimizer.zero_()
            tensors.rounding_error.zero_()

    def get_tensors(self, member: SimulatedMember) -> MemberTensors:
        """Returns the shared vectors from which the member's next job continues."""
        return self._tensors[member.index]

    def train_members(self, jobs: list[TrainingJob]) -> dict[int, TrainingResult]:
        """Runs one round's jobs in batches of similar step counts, longest first. Returns results by member index."""
        jobs = sorted(jobs, key=lambda job: -job.schedule.step_count)
        costs = [max(1, job.schedule.step_count) for job in jobs]
        batches = []
        while jobs:
            # A batch takes at most half of a worker's share of the remaining steps, so the workers finish together.
            size = min(self._members_per_pass, math.ceil(sum(costs) / (2 * self.worker_count * costs[0])))
            batches.append(jobs[:size])
            jobs, costs = jobs[size:], costs[size:]
        futures = [self._submit_call(_train_members, batch) for batch in batches]
        return {index: result for future in futures for index, result in future.result().items()}

    def measure_divergence(self, previous_path: Path, adapter_path: Path) -> float:
        """Returns the divergence between two adapter files on the run's probe tokens."""
        return self._submit_call(_measure_divergence, previous_path, adapter_path).result()

    def count_relative_costs(self) -> RelativeCosts:
        """Returns the operations of the map and of a probe, over those of a baseline's step."""
        return self._submit_call(_count_relative_costs).result()

    def evaluate_examples(self, adapter_path: Path, examples: Examples) -> np.ndarray:
        """Returns the loss of each example under the adapter in the given file."""
        return np.concatenate([np.zeros(0), *self._map_over_parts(_evaluate_examples, adapter_path, examples)])

    def compute_gradient_sums(self, adapter_path: Path, examples: Examples) -> list[torch.Tensor]:
        """Divides the examples into parts, and returns the gradient of each part's summed loss."""
        return list(map(torch.from_numpy, self._map_over_parts(_compute_gradient_sum, adapter_path, examples)))

    def map_with_trainer(self, function: Callable[[BatchedTrainer, Any], Any], items: list) -> list:
        """Returns `function(trainer, item)` for each item, computed by the workers."""
        futures = [self._submit_call(_call_with_trainer, function, item) for item in items]
        return [future.result() for future in futures]

    def compare_members(
        self, step_counts: dict[SimulatedMember, int], initial_path: Path, final_path: Path
    ) -> list[tuple[SimulatedMember, list[float]]]:
        """Returns each member with its result of MemberLearner.compare_models."""
        members = sorted(step_counts, key=lambda member: -step_counts[member])
        submit_member = functools.partial(self._submit_call, _compare_models, initial_path, final_path)
        futures = {member: submit_member(member, step_counts[member]) for member in members}
        return [(member, futures[member].result()) for member in tqdm(members, "alone", unit="member", disable=None)]

    def _map_over_parts(
        self, function: Callable[[Path, Examples], np.ndarray], adapter_path: Path, examples: Examples
    ) -> list[np.ndarray]:
        if len(examples) == 0:
            return []
        part_count = min(len(examples), max(self.worker_count, math.ceil(len(examples) / self._sequences_per_pass)))
        parts = [examples.select_rows(rows) for rows in np.array_split(np.arange(len(examples)), part_count)]
        futures = [self._submit_call(function, adapter_path, part) for part in parts]
        return [future.result() for future in futures]

    def _submit_call(self, function: Callable[..., Any], *arguments: Any) -> Future[Any]:
        return self._executor.submit(_call_in_coordinates, self._uses_map, function, *arguments)


def _create_shared_vector(length: int) -> torch.Tensor:
    """Returns zeros, which take memory only once they are used."""
    return torch.frombuffer(mmap.mmap(-1, 4 * length), dtype=torch.float32)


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
    train, trainer = _state.dataset.train, _state.trainer
    training = LocalTraining(
        _state.options, train, trainer, _state.tensors, lambda: _state.probe_tokens, _state.rehearsal
    )
    return training.run_jobs(jobs)


def _call_with_trainer(function: Callable[[BatchedTrainer, Any], Any], item: Any) -> Any:
    return function(_state.trainer, item)


def _measure_divergence(*paths: Path) -> float:
    previous, current = map(_state.trainer.read_adapter, paths)
    return _state.trainer.measure_divergence(previous, current, _state.probe_tokens)


def _count_relative_costs() -> RelativeCosts:
    batch = Batch.from_examples(_state.dataset.train.select_rows(np.zeros(_state.options.batch_size, int)))
    return count_relative_costs(_state.trainer, batch, _state.probe_tokens)


def _compare_models(initial_path: Path, final_path: Path, member: SimulatedMember, step_count: int) -> list[float]:
    initial, final = map(_state.trainer.read_adapter, (initial_path, final_path))
    learner = MemberLearner(_state.trainer, _state.dataset, _state.options, member)
    return learner.compare_models(initial, final, step_count)


def _compute_gradient_sum(adapter_path: Path, examples: Examples) -> np.ndarray:
    trainer = _state.trainer
    gradients = trainer.compute_gradients(trainer.read_adapter(adapter_path)[None], Batch.from_examples(examples))
    return len(examples) * gradients[0].cpu().numpy()


def _evaluate_examples(adapter_path: Path, examples: Examples) -> np.ndarray:
    trainer = _state.trainer
    return trainer.evaluate_batch(trainer.read_adapter(adapter_path), Batch.from_examples(examples)).numpy()
