"""DP-SGD for simulated members, with the trainer's mechanism and accounting but seeded noise and no ledger."""

import dataclasses
from typing import Any

import numpy as np
import torch

from sparsemerge.agent.client import Task
from sparsemerge.privacy.accounting import Budget, plan_noise
from sparsemerge.privacy.mechanism import GaussianMechanism
from sparsemerge.privacy.spending import compute_sample_rate, round_contract_count
from sparsemerge.privacy.step_size import compute_learning_rate, normalize_gradients
from sparsemerge.simulation.dataset import Examples
from sparsemerge.simulation.member_batching import Batch, BatchedTrainer
from sparsemerge.simulation.options import SimulationOptions
from sparsemerge.simulation.population import SimulatedMember

TOKENS_PER_PASS = 256


@dataclasses.dataclass(frozen=True)
class PrivateSampling:
    """One member's private steps. Contract i has the training rows from `boundaries[i]` to `boundaries[i + 1]`.

    With a `stand_in_count`, the batch sizes and the noise are those of so many contracts, and every sampled contract is
    a random row. That measures learning, and guarantees nothing.
    """

    boundaries: np.ndarray
    stand_in_count: int | None
    step_count: int
    sample_rate: float
    noise_multiplier: float

    @classmethod
    def plan_steps(
        cls, options: SimulationOptions, train: Examples, member: SimulatedMember, privacy: dict[str, float]
    ) -> "PrivateSampling":
        """Returns the steps with which `member` spends the run's `privacy` over all rounds."""
        starts = np.flatnonzero(np.diff(train.positions[member.rows.start : member.rows.stop])) + 1
        boundaries = member.rows.start + np.array([0, *starts, len(member.rows)])
        sample_rate = compute_sample_rate(options.batch_size, options.stand_in_contracts or len(boundaries) - 1)
        noise_multiplier, _ = plan_noise(Budget(**privacy), sample_rate, options.rounds * member.step_count)
        return cls(boundaries, options.stand_in_contracts, member.step_count, sample_rate, noise_multiplier)

    def get_learning_rate(self, task: Task, sequence_length: int) -> float:
        """Returns the rate that replaces the task's."""
        contract_count = round_contract_count(self.stand_in_count or len(self.boundaries) - 1)
        signal = self.sample_rate * contract_count / self.noise_multiplier
        return compute_learning_rate(task, sequence_length, self.step_count, signal)

    def compute_gradient(
        self, trainer: BatchedTrainer, adapter: torch.Tensor, train: Examples, generator: np.random.Generator
    ) -> torch.Tensor:
        """Returns one step's normalized noisy gradient. Each example has its own row of adapters."""
        parameter = adapter.detach().requires_grad_()
        mechanism = GaussianMechanism([parameter], generator.bytes)
        indices = mechanism.sample_indices(self.stand_in_count or len(self.boundaries) - 1, self.sample_rate)
        if self.stand_in_count:
            rows = generator.integers(self.boundaries[0], self.boundaries[-1], len(indices))
        else:
            rows = generator.integers(self.boundaries[:-1][indices], self.boundaries[1:][indices])
        part_length = max(1, TOKENS_PER_PASS // (train.tokens.shape[1] - 1))
        for start in range(0, len(rows), part_length):
            examples = train.select_rows(rows[start : start + part_length])
            gradients = trainer.compute_gradients(adapter.expand(len(examples), -1), Batch.from_examples(examples))
            mechanism.add_gradients([gradients])
        mechanism.release_gradients(self.noise_multiplier)
        assert parameter.grad is not None
        return normalize_gradients([parameter.grad])[0]


def describe_privacy(
    options: SimulationOptions, train: Examples, members: list[SimulatedMember], run_settings: dict[str, Any]
) -> dict[str, Any] | None:
    """Returns the report's `privacy`. Its `epsilon` is None for a stand-in."""
    if not (privacy := run_settings.get("privacy", {})).get("epsilon"):
        return None
    multipliers = [PrivateSampling.plan_steps(options, train, member, privacy).noise_multiplier for member in members]
    result: dict[str, Any] = {**privacy, "noise_multiplier_median": float(np.median(multipliers))}
    if options.stand_in_contracts:
        result |= {
            "epsilon": None,
            "stand_in_epsilon": privacy["epsilon"],
            "stand_in_contracts": options.stand_in_contracts,
        }
    return result
