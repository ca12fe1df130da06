"""Runs the procedures of `sparsemerge-adapt` for one simulated member."""

import numpy as np
import torch

from sparsemerge.simulation.dataset import Dataset, Examples
from sparsemerge.simulation.member_batching import Batch, BatchedTrainer, OptimizerState
from sparsemerge.simulation.options import SimulationOptions
from sparsemerge.simulation.population import SimulatedMember, compute_held_out_weights
from sparsemerge.simulation.sampling import select_batch_rows
from sparsemerge.training.adaptation import STANDALONE_ADAM_BETAS, adapt_version, count_adaptation_steps, train_alone

MODEL_NAMES = ("base", "alone", "consortium", "adapted")
EVALUATION_TOKENS_PER_PASS = 256


class MemberLearner:
    """An adaptation.Learner on a member's training rows and its own held-out contracts."""

    def __init__(
        self, trainer: BatchedTrainer, dataset: Dataset, options: SimulationOptions, member: SimulatedMember
    ) -> None:
        self.trainer = trainer
        self.dataset = dataset
        self.options = options
        self.member = member

    def compare_models(self, initial: torch.Tensor, final: torch.Tensor, run_step_count: int) -> list[float]:
        """Returns the member's test loss for each of MODEL_NAMES, after `run_step_count` steps in the run."""
        adaptation_step_count = count_adaptation_steps(run_step_count)
        adapted = adapt_version(self, final, adaptation_step_count)
        alone = train_alone(self, initial, run_step_count + adaptation_step_count)
        return [self._compute_loss(values, self.dataset.test) for values in (initial, alone, final, adapted)]

    def train_adapter(self, start: torch.Tensor, learning_rates: list[float]) -> torch.Tensor:
        adapter = start.clone()
        state = OptimizerState.from_vector(start.new_zeros(2 * len(start) + 1), STANDALONE_ADAM_BETAS)
        for batch_index, learning_rate in enumerate(learning_rates):
            rows = select_batch_rows(self.member.rows, self.options.seed + 1, batch_index, self.options.batch_size)
            batch = Batch.from_examples(self.dataset.train.select_rows(rows))
            self.trainer.run_step(adapter[None], [state], batch, [learning_rate])
        return adapter

    def compute_validation_loss(self, values: torch.Tensor) -> float:
        return self._compute_loss(values, self.dataset.validation)

    def _compute_loss(self, values: torch.Tensor, held_out: Examples) -> float:
        weights = compute_held_out_weights(self.member, self.dataset.train, held_out)
        rows = np.flatnonzero(weights)
        pass_size = max(1, EVALUATION_TOKENS_PER_PASS // self.options.sequence_length)
        parts = [held_out.select_rows(rows[start : start + pass_size]) for start in range(0, len(rows), pass_size)]
        losses = torch.cat([self.trainer.evaluate_batch(values, Batch.from_examples(part)) for part in parts])
        return float(weights[rows] @ losses.numpy())
