"""What the sparse arm and the baselines of one simulation have in common: members, workers and evaluation."""

import dataclasses
import logging
import sys
import time
from pathlib import Path
from typing import Any

import numpy as np
import torch
from tqdm import tqdm

from sparsemerge.simulation.dataset import Dataset, Examples
from sparsemerge.simulation.machines import MachineGroup
from sparsemerge.simulation.options import SimulationOptions
from sparsemerge.simulation.population import SimulatedMember, compute_member_losses
from sparsemerge.simulation.workers import WorkerPool

logger = logging.getLogger(__name__)


@dataclasses.dataclass(frozen=True)
class Experiment:
    """`local_members` are the members on this machine, and `directory` is its temporary directory."""

    options: SimulationOptions
    dataset: Dataset
    members: list[SimulatedMember]
    local_members: list[SimulatedMember]
    initial_values: torch.Tensor
    directory: Path
    workers: WorkerPool
    machines: MachineGroup

    @property
    def final_path(self) -> Path:
        """The file in which the sparse arm leaves its last version."""
        return self.directory / "final.f32"

    def evaluate_examples(self, adapter_path: Path, examples: Examples) -> np.ndarray:
        """Returns the loss of each example. Each machine evaluates its share, with its own copy of the adapter."""
        rows = np.arange(self.machines.index, len(examples), self.machines.count)
        losses = np.zeros(len(examples))
        losses[rows] = self.workers.evaluate_examples(adapter_path, examples.select_rows(rows))
        return self.machines.sum_tensor(torch.from_numpy(losses)).numpy()

    def evaluate_test_split(self, adapter_path: Path) -> dict[str, float]:
        """Returns the test loss, overall and on the own contracts of the slowest and of the smallest members.

        The smallest members' loss on their training examples shows how much of those the adapter has memorized.
        """
        losses = self.evaluate_examples(adapter_path, self.dataset.test)
        honest = [member for member in self.members if not member.is_hostile]
        member_losses = compute_member_losses(honest, self.dataset.train, self.dataset.test, losses)
        quarter = max(1, len(honest) // 4)
        slowest = np.argsort([member.speed for member in honest])[:quarter]
        smallest = np.argsort([member.contract_count for member in honest])[:quarter]
        row_count = max(1, len(self.dataset.test) // quarter)
        own_rows = [np.linspace(honest[index].rows[0], honest[index].rows[-1], row_count) for index in smallest]
        own_examples = self.dataset.train.select_rows(np.concatenate(own_rows).astype(int))
        return {
            "loss": float(losses.mean()),
            "slowest_quarter_loss": float(member_losses[slowest].mean()),
            "smallest_quarter_loss": float(member_losses[smallest].mean()),
            "smallest_quarter_training_loss": float(self.evaluate_examples(adapter_path, own_examples).mean()),
        }


class LearningCurve:
    """One point per round of one arm. Its `seconds` exclude the evaluations. `batch_size` replaces --batch-size."""

    def __init__(
        self, experiment: Experiment, arm_name: str, round_count: int | None, batch_size: int | None = None
    ) -> None:
        self.experiment = experiment
        self.arm_name = arm_name
        self._batch_size = batch_size or experiment.options.batch_size
        self._progress_bar = tqdm(desc=arm_name, total=round_count, unit="round", disable=None)
        self.points: list[dict[str, Any]] = []
        self._elapsed_seconds = 0.0
        self._resume_time = time.monotonic()

    def record_round(self, adapter_path: Path, is_last: bool, **fields: Any) -> np.ndarray | None:
        """Adds the next round's point. If an evaluation is due, returns the loss of each validation example."""
        round_number = len(self.points) + 1
        self._elapsed_seconds += time.monotonic() - self._resume_time
        point = {"round": round_number, "seconds": round(self._elapsed_seconds, 2), **fields}
        losses = None
        if round_number % self.experiment.options.evaluation_interval == 0 or is_last:
            losses = self.experiment.evaluate_examples(adapter_path, self.experiment.dataset.validation)
            point["validation_loss"] = float(losses.mean())
        self.points.append(point)
        names = {"validation_loss"} if sys.stderr.isatty() else point.keys() - {"round"}
        values = {name: f"{value:.5g}" if isinstance(value, float) else value for name, value in point.items()}
        if details := ", ".join(f"{name} {value}" for name, value in values.items() if name in names):
            logger.info("%s round %d: %s", self.arm_name, round_number, details)
        self._progress_bar.update()
        self._resume_time = time.monotonic()
        return losses

    def summarize_arm(self, final_path: Path) -> dict[str, Any]:
        """Ends the curve, and returns the keys that every arm has in the report."""
        self._progress_bar.close()
        options, step_count = self.experiment.options, sum(point["step_count"] for point in self.points)
        return {
            **self.experiment.evaluate_test_split(final_path),
            "validation_loss": self.points[-1]["validation_loss"],
            "token_count": step_count * self._batch_size * options.sequence_length,
            "curve": self.points,
        }
