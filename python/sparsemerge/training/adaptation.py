"""Training on one member's own data: the adaptation of a run's final version, and training alone for comparison.

`sparsemerge-adapt` and the simulator share these procedures. Each choice is made on the member's validation data.
"""

import dataclasses
import math
from typing import Protocol

import torch

# journal/local-adaptation.md has the measurements behind these values.
# The length of the adaptation, as a fraction of the member's steps in the run.
ADAPTATION_FRACTION = 0.5
# In calibrated coordinates, a good rate is RATE_COEFFICIENT * step_count**RATE_EXPONENT.
RATE_COEFFICIENT, RATE_EXPONENT = 1.2e-3, -0.25
ALONE_RATE_FACTOR = 2.5
STANDALONE_ADAM_BETAS = (0.8, 0.99)
CHANGE_SCALES = (0, 0.25, 0.5, 0.75, 1)
WARMUP_FRACTION, ANNEAL_FRACTION = 0.05, 0.6


class Learner(Protocol):
    """A model with one member's training and validation data."""

    def train_adapter(self, start: torch.Tensor, learning_rates: list[float]) -> torch.Tensor:
        """Returns a copy of the flat adapter `start` after one step at each rate, with a new optimizer."""

    def compute_validation_loss(self, values: torch.Tensor) -> float:
        """Returns the loss of a flat adapter."""


@dataclasses.dataclass(frozen=True, order=True)
class _Candidate:
    """A start point plus `scale` times the change that training made. Candidates are ordered by their loss."""

    validation_loss: float
    scale: float
    values: torch.Tensor = dataclasses.field(compare=False)


def count_adaptation_steps(run_step_count: int) -> int:
    """Returns the length of the adaptation for a member that took `run_step_count` steps in the run."""
    return math.ceil(ADAPTATION_FRACTION * run_step_count)


def adapt_version(learner: Learner, version: torch.Tensor, step_count: int) -> torch.Tensor:
    """Returns the adapted flat adapter. Its validation loss is at most that of `version`."""
    return _train_candidate(learner, version, step_count).values


def train_alone(learner: Learner, initial: torch.Tensor, step_count: int) -> torch.Tensor:
    """Returns the better of two runs of `step_count` steps. The first one's scale decides the second one's rate."""
    first = _train_candidate(learner, initial, step_count)
    relative_rate = ALONE_RATE_FACTOR if first.scale == 1 else 1 / ALONE_RATE_FACTOR
    return min(first, _train_candidate(learner, initial, step_count, relative_rate)).values


def _train_candidate(learner: Learner, start: torch.Tensor, step_count: int, relative_rate: float = 1) -> _Candidate:
    """Scaling the change back removes more of its noise and overfitting than of its gain."""
    peak_rate = relative_rate * RATE_COEFFICIENT * step_count**RATE_EXPONENT
    learning_rates = [
        peak_rate * min(1, (step + 1) / step_count / WARMUP_FRACTION, (1 - step / step_count) / ANNEAL_FRACTION)
        for step in range(step_count)
    ]
    trained = learner.train_adapter(start, learning_rates)

    def create_candidate(scale: float) -> _Candidate:
        values = start.lerp(trained, scale) if scale else start  # 0 times NaN is NaN.
        loss = learner.compute_validation_loss(values)
        return _Candidate(loss if math.isfinite(loss) else math.inf, scale, values)

    return min(map(create_candidate, CHANGE_SCALES))
