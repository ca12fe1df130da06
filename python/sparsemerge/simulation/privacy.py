"""DP-SGD for simulated members, with the trainer's ledger, batch sizes and steps, but seeded noise."""

import dataclasses
import functools
from typing import Any

import numpy as np
import torch

from sparsemerge.agent.client import Task
from sparsemerge.errors import SparsemergeError
from sparsemerge.privacy.mechanism import GaussianMechanism
from sparsemerge.privacy.spending import BudgetAccount, RoundPlan, compute_sample_rate
from sparsemerge.privacy.step_size import compute_learning_rate
from sparsemerge.privacy.steps import apply_step, choose_batches, compute_signal
from sparsemerge.simulation.agents import SimulatedAgent
from sparsemerge.simulation.dataset import Examples
from sparsemerge.simulation.member_batching import Batch, BatchedTrainer
from sparsemerge.simulation.options import SimulationOptions

TOKENS_PER_PASS = 256


@dataclasses.dataclass(frozen=True)
class PrivateRound:
    """One member's private steps. Contract i has the training rows from `boundaries[i]` to `boundaries[i + 1]`.

    With a `stand_in_count`, the batch sizes and the noise are those of so many contracts, and every sampled contract is
    a random row. That measures learning, and guarantees nothing.
    """

    boundaries: np.ndarray
    stand_in_count: int | None
    plan: RoundPlan
    learning_rate: float

    def run_step(
        self,
        trainer: BatchedTrainer,
        adapter: torch.Tensor,
        train: Examples,
        generator: np.random.Generator,
        learning_rate: float,
    ) -> None:
        """Takes one step in place. Each example has its own row of adapters, which yields its own gradient."""
        parameter = adapter.detach().requires_grad_()
        mechanism = GaussianMechanism([parameter], generator.bytes)
        indices = mechanism.sample_indices(self.stand_in_count or len(self.boundaries) - 1, self.plan.sample_rate)
        if self.stand_in_count:
            rows = generator.integers(self.boundaries[0], self.boundaries[-1], len(indices))
        else:
            rows = generator.integers(self.boundaries[:-1][indices], self.boundaries[1:][indices])
        part_length = max(1, TOKENS_PER_PASS // (train.tokens.shape[1] - 1))
        for start in range(0, len(rows), part_length):
            examples = train.select_rows(rows[start : start + part_length])
            gradients = trainer.compute_gradients(adapter.expand(len(examples), -1), Batch.from_examples(examples))
            mechanism.add_gradients([gradients])
        mechanism.release_gradients(self.plan.noise_multiplier)
        assert parameter.grad is not None
        apply_step([adapter], [parameter.grad], learning_rate)


class PrivateMember:
    """Spends one member's budget in a private run, with a ledger in the directory of its agent."""

    def __init__(self, options: SimulationOptions, train: Examples, agent: SimulatedAgent) -> None:
        member = agent.member
        starts = np.flatnonzero(np.diff(train.positions[member.rows.start : member.rows.stop])) + 1
        self._boundaries = member.rows.start + np.array([0, *starts, len(member.rows)])
        self._contract_count = options.stand_in_contracts or len(self._boundaries) - 1
        self._options = options
        self._client = agent.client

    @functools.cached_property
    def _account(self) -> BudgetAccount:
        run = self._client.get_run()
        assert run is not None
        return BudgetAccount(self._client.member_directory, run)

    def start_round(self, task: Task, ordinary_step_count: int) -> PrivateRound:
        """Plans and records a round that reads as many examples as `ordinary_step_count` steps without privacy."""
        example_count, length = max(1, ordinary_step_count * self._options.batch_size), self._options.sequence_length
        batch_size, step_count = choose_batches(task, length, example_count, self._contract_count, self._plan_steps)
        if not (plan := self._plan_steps(task, batch_size, step_count)):
            raise SparsemergeError(f"the privacy budget {task.privacy} is used up in round {task.round}")
        self._account.record_round(task, plan)
        learning_rate = compute_learning_rate(task, length, step_count, compute_signal(plan, self._contract_count))
        return PrivateRound(self._boundaries, self._options.stand_in_contracts, plan, learning_rate)

    def _plan_steps(self, task: Task, batch_size: int, step_count: int) -> RoundPlan | None:
        return self._account.plan_round(task, compute_sample_rate(batch_size, self._contract_count), step_count)


def describe_privacy(
    options: SimulationOptions, run_settings: dict[str, Any], curve: list[dict[str, Any]]
) -> dict[str, Any] | None:
    """Returns the report's `privacy`. Its `epsilon` is None for a stand-in."""
    if not (privacy := run_settings.get("privacy", {})).get("epsilon"):
        return None
    result = {**privacy, "noise_multiplier_median": float(np.median([point["noise_multiplier"] for point in curve]))}
    if options.stand_in_contracts:
        result |= {
            "epsilon": None,
            "stand_in_epsilon": privacy["epsilon"],
            "stand_in_contracts": options.stand_in_contracts,
        }
    return result
