"""Training on one member's own data: the adaptation of a run's final version, and training alone for comparison.

`sparsemerge-adapt` and the simulator share these procedures. Each choice is made on the member's validation data.
"""

import dataclasses
import math
from collections.abc import Iterable, Iterator
from typing import Protocol

import torch

# The length of one trial, as a fraction of the member's steps in the run.
TRIAL_FRACTION = 0.1
MAXIMUM_TRIAL_COUNT = 5
INITIAL_LEARNING_RATE, LEARNING_RATE_FACTOR = 3e-4, 3
# A run of ten times a trial's length does best at a lower rate than the trial (journal/local-adaptation.md).
ALONE_LEARNING_RATE_RATIO = 0.5
ALONE_CHECKPOINT_COUNT = 8
WARMUP_FRACTION, ANNEAL_FRACTION = 0.05, 0.6


class Learner(Protocol):
    """A model with one member's training and validation data."""

    def iterate_steps(self, start: torch.Tensor, learning_rates: list[float]) -> Iterable[object]:
        """Loads the flat adapter `start`, resets the optimizer, and yields after one step at each rate."""

    def get_values(self) -> torch.Tensor:
        """Returns a copy of the flat adapter."""

    def compute_validation_loss(self) -> float:
        """Returns the loss of the current adapter."""


@dataclasses.dataclass(frozen=True, order=True)
class Checkpoint:
    """A flat adapter. Checkpoints are ordered by their validation loss, which is infinite after a divergence."""

    validation_loss: float
    step_count: int
    learning_rate: float
    values: torch.Tensor = dataclasses.field(compare=False)


def adapt_version(learner: Learner, start: torch.Tensor, run_step_count: int) -> tuple[Checkpoint, int]:
    """Returns the best of `start` and of short trials from it, and the number of steps that all trials took."""
    trial, step_count = _search_learning_rate(learner, start, run_step_count)
    return min(trial, *_iterate_checkpoints(learner, start, 0, 0)), step_count


def train_alone(learner: Learner, initial: torch.Tensor, step_count: int) -> Checkpoint:
    """Returns the best checkpoint of `step_count` steps from `initial`. The search for their rate is not counted."""
    trial, _ = _search_learning_rate(learner, initial, step_count)
    learning_rate = ALONE_LEARNING_RATE_RATIO * trial.learning_rate
    return min(trial, min(_iterate_checkpoints(learner, initial, step_count, learning_rate, ALONE_CHECKPOINT_COUNT)))


def _search_learning_rate(learner: Learner, start: torch.Tensor, run_step_count: int) -> tuple[Checkpoint, int]:
    """Runs trials until the best one has a lower and a higher rate beside it. Returns it and the total step count."""
    step_count = math.ceil(TRIAL_FRACTION * run_step_count)
    (best,) = _iterate_checkpoints(learner, start, step_count, INITIAL_LEARNING_RATE)
    factor: float = LEARNING_RATE_FACTOR
    for trial_count in range(2, MAXIMUM_TRIAL_COUNT + 1):
        (trial,) = _iterate_checkpoints(learner, start, step_count, best.learning_rate * factor)
        if trial < best:
            best = trial
        elif trial_count == 2:
            factor = 1 / factor
        else:
            break
    return best, trial_count * step_count


def _iterate_checkpoints(
    learner: Learner, start: torch.Tensor, step_count: int, learning_rate: float, checkpoint_count: int = 1
) -> Iterator[Checkpoint]:
    def create_checkpoint(step: int) -> Checkpoint:
        loss = learner.compute_validation_loss()
        return Checkpoint(loss if math.isfinite(loss) else math.inf, step, learning_rate, learner.get_values())

    learning_rates = [
        learning_rate * min(1, (step + 1) / step_count / WARMUP_FRACTION, (1 - step / step_count) / ANNEAL_FRACTION)
        for step in range(step_count)
    ]
    for step, _ in enumerate(learner.iterate_steps(start, learning_rates), start=1):
        if step < step_count and step % math.ceil(step_count / checkpoint_count) == 0:
            yield create_checkpoint(step)
    yield create_checkpoint(step_count)
