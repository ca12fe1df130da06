"""Steers a member's learning rate, so that the change of each round has the size that the run's plan asks for.

The trainer and the simulator both use it. journal/one-step-size-rule.md has the measurements behind the values.
"""

import dataclasses
import math
import random
from typing import Protocol

from sparsemerge.agent.client import Task
from sparsemerge.errors import SparsemergeError

# Momentum adds to the delay of the residual and of pipelined rounds, and the versions then oscillate.
ROUND_ADAM_BETAS = (0.0, 0.95)
# A change is scaled back to this multiple of its expected size. Rounds differ by a step, so a tight limit loses work.
LIMIT_RATIO = 1.5
# The rate follows this power of a round's correction, which is at most MAXIMUM_CORRECTION.
DAMPING, MAXIMUM_CORRECTION = 0.4, 4.0
# The steps between two measurements of the divergence grow by this ratio, up to the interval.
MEASUREMENT_RATIO, MEASUREMENT_INTERVAL = 4, 64
# From this roster size on, a version averages enough members that each can measure and shrink only part of its changes.
# journal/submission-cost.md has the measurements.
LARGE_ROSTER_COUNT = 64
# In such a roster, the ratio and the interval are this many times larger after a divergence that is within its limit.
LARGE_ROSTER_INTERVAL_FACTOR = 4
# The divergence saturates, so a change that is scaled by less than this is measured again, a few times at most.
UNVERIFIED_FACTOR, MEASUREMENT_ATTEMPT_COUNT = 0.5, 4
# Shrinkage is biased, and annealed steps oscillate less, so its strength is this power of the run's remaining share.
SHRINKAGE_EXPONENT = 2
# A round counts as at most this many passes over the data, so that a member with very little of it still learns.
MAXIMUM_EPOCHS_PER_ROUND = 0.25
# All passes after the first count together for this share of it, times members * sqrt(tokens per round / parameters).
# The smaller that product, the further one token moves a version, and the sooner it is memorized.
REPETITION_FACTOR, MINIMUM_REPETITION, MAXIMUM_REPETITION = 4.5, 1 / 3, 1.5
# A classifier learns one label per example, and gains more from further passes.
CLASSIFIER_REPETITION = 2.0
# A smaller change could vanish in the rounding of the weights, and an empty update does not count towards a round.
MINIMUM_DATA_WEIGHT = 0.001
# Stands for NaN or infinity.
LARGEST_DIVERGENCE = 100.0


class LocalChange(Protocol):
    """The difference between a member's weights and its start point."""

    def compute_rms(self) -> float:
        """Returns its root mean square in the run's coordinates."""

    def measure_divergence(self) -> float:
        """Returns the divergence of the current predictions on public text from those at the start point."""

    def scale_values(self, factor: float) -> None:
        """Multiplies it by `factor`."""

    def shrink_singular_values(self, strength: float) -> None:
        """Applies singular_values.shrink_singular_values to it."""


@dataclasses.dataclass(frozen=True)
class StepSizes:
    """A round's values of the task's fields.

    With `local_divergence` 0, the rate is fixed and the change is submitted as trained. `round` omits the empty rounds
    from the round's number. It is 0 for private steps and baselines, whose change is only limited.
    """

    learning_rate: float = 0
    local_divergence: float = 0
    round_change: float = 0
    noise_tokens: float = 0
    round: int = 0
    remaining_rounds: int = 1
    roster_count: int = 1
    progress: float = 0
    change_anneal: float = 1

    @property
    def has_shrinkage(self) -> bool:
        """Whether the singular values of the round's change are shrunk."""
        return self.local_divergence > 0 and self.round > 0

    @property
    def has_large_roster(self) -> bool:
        """Whether the roster has at least LARGE_ROSTER_COUNT members."""
        return self.roster_count >= LARGE_ROSTER_COUNT

    @classmethod
    def from_task(cls, task: Task, private_learning_rate: float | None = None) -> "StepSizes":
        """A member that takes private steps passes their rate, which replaces the planned change."""
        if private_learning_rate is not None:
            return cls(private_learning_rate, task.local_divergence)
        # `rounds` and `remaining_rounds` count no empty round, but disagree during a change of the run's length.
        trained_round_count = task.rounds - task.remaining_rounds
        number = trained_round_count + 1 if task.rounds and 0 <= trained_round_count < task.round else task.round
        sizes = task.learning_rate, task.local_divergence, task.round_change, task.noise_tokens
        remaining_count = max(1, task.remaining_rounds)
        return cls(*sizes, number, remaining_count, task.roster_count, task.progress, task.change_anneal)


@dataclasses.dataclass
class RateController:
    """One member's state between steps and rounds. It reads no clock, so all of a member's processes decide alike."""

    sizes: StepSizes = StepSizes()
    # PEFT's name of the model's task.
    task_type: str | None = None
    parameter_count: int = 1
    relative_rate: float = 1.0
    # The factor by which finish_round has multiplied the last change for repeated data.
    data_weight: float = 1.0
    # The strength with which finish_round has shrunk the last change, or 0.
    shrinkage_strength: float = 0.0
    # The last measured divergence over the mean square of its change.
    sensitivity: float = 0.0
    token_count: int = 0
    previous_step_count: int = 0
    next_measurement_step: int = 1

    @property
    def learning_rate(self) -> float:
        """The rate of the next step."""
        return self.sizes.learning_rate * (self.relative_rate if self.sizes.local_divergence else 1)

    def add_tokens(self, token_count: int) -> None:
        """Counts trained tokens. Omit those of private steps, whose count depends on the sampled contracts."""
        self.token_count += token_count

    def finish_step(self, change: LocalChange, step_count: int, progress: float) -> None:
        """Lowers the rate within a round, of which the fraction `progress` has passed. Omit it after the last step."""
        if self.sizes.local_divergence and self.previous_step_count + step_count >= self.next_measurement_step:
            self._limit_change(change, step_count, min(1.0, progress))

    def finish_round(self, change: LocalChange, step_count: int, epoch_count: float = 0) -> None:
        """Limits the change that is about to be submitted, and chooses the next round's rate.

        `epoch_count` is the member's passes over its data in this run. Above 1, it lowers `data_weight`.
        """
        self.data_weight, self.shrinkage_strength = 1, 0
        if self.sizes.local_divergence:
            correction = self._limit_change(change, max(1, step_count), 1)
            self.relative_rate *= min(MAXIMUM_CORRECTION, correction) ** DAMPING
            self.shrinkage_strength = self._choose_shrinkage_strength(change)
            if self.shrinkage_strength:
                change.shrink_singular_values(self.shrinkage_strength)
            self.data_weight = self._compute_data_weight(epoch_count)
            if self.data_weight < 1:
                change.scale_values(self.data_weight)
        self.previous_step_count, self.token_count = self.previous_step_count + max(1, step_count), 0

    def _choose_shrinkage_strength(self, change: LocalChange) -> float:
        """In a large roster, a random share of the changes gets the strength 1, and the others 0.

        A direction at HALVING_RATIO then keeps the same size in the members' mean as if all got the planned strength.
        """
        strength = (1 - self.sizes.progress) ** SHRINKAGE_EXPONENT if self.sizes.has_shrinkage else 0
        if not self.sizes.has_large_roster:
            return strength
        # This seed differs between members and rounds, but not between one member's processes.
        generator = random.Random(hash((change.compute_rms(), self.previous_step_count)))
        return float(generator.random() < 2 * strength / (1 + strength))

    def _compute_data_weight(self, epoch_count: float) -> float:
        """Spreads a fixed total weight evenly over the passes after the first that the run has time for.

        The run then neither memorizes the data of small members nor forgets it (journal/repeated-data.md).
        """
        sizes = self.sizes
        if (epoch_count := min(epoch_count, MAXIMUM_EPOCHS_PER_ROUND * sizes.round)) <= 1:
            return 1
        repetition = REPETITION_FACTOR * sizes.roster_count * math.sqrt(self.token_count / self.parameter_count)
        repetition = min(max(repetition, MINIMUM_REPETITION), MAXIMUM_REPETITION)
        if self.task_type == "SEQ_CLS":
            repetition = CLASSIFIER_REPETITION
        final_epoch_count = epoch_count * (sizes.round - 1 + sizes.remaining_rounds) / sizes.round
        return min(max(repetition / (final_epoch_count - 1), MINIMUM_DATA_WEIGHT), 1)

    def _limit_change(self, change: LocalChange, step_count: int, progress: float) -> float:
        """Scales `change` and the rate back if it is too large. Returns its expected size over its remaining size."""
        rms = change.compute_rms()
        if not math.isfinite(rms):
            raise SparsemergeError("local training gave NaN or infinity; check the data, the loss and the precision")
        if not rms:
            return 1
        total_step_count = self.previous_step_count + step_count
        is_measured = total_step_count >= self.next_measurement_step
        planned_rms = self._compute_planned_rms(step_count, progress)
        limit_ratio = LIMIT_RATIO if self.previous_step_count else 1
        if is_measured and (factor := limit_ratio * planned_rms / rms) <= UNVERIFIED_FACTOR:
            change.scale_values(factor)  # A measurement before this would have to be repeated.
            rms, self.relative_rate = rms * factor, self.relative_rate * factor
        for _ in range(MEASUREMENT_ATTEMPT_COUNT if is_measured else 1):
            if is_measured:
                self.sensitivity = min(LARGEST_DIVERGENCE, change.measure_divergence()) / rms**2
            safe_rms = math.sqrt(self.sizes.local_divergence / self.sensitivity) if self.sensitivity > 0 else math.inf
            expected_rms = min(safe_rms, planned_rms)
            factor = min(1.0, limit_ratio * expected_rms / rms)
            if factor < 1:
                change.scale_values(factor)
                rms, self.relative_rate = rms * factor, self.relative_rate * factor
            if factor > UNVERIFIED_FACTOR:
                break
        if is_measured:
            # The planned size at the round's end is planned_rms / sqrt(progress).
            is_within_limit = bool(self.sizes.round_change) and safe_rms * math.sqrt(progress) > planned_rms
            spacing = LARGE_ROSTER_INTERVAL_FACTOR if is_within_limit and self.sizes.has_large_roster else 1
            self.next_measurement_step = min(
                spacing * MEASUREMENT_RATIO * total_step_count, total_step_count + spacing * MEASUREMENT_INTERVAL
            )
        return expected_rms / rms

    def _compute_planned_rms(self, step_count: int, progress: float) -> float:
        """Few tokens get a smaller change, since it is mostly their noise. Without a plan it is a random walk."""
        if not self.sizes.round_change:
            return self.sizes.learning_rate * math.sqrt(step_count)
        noise_ratio = self.sizes.noise_tokens * progress / self.token_count if self.token_count else 0
        return self.sizes.round_change * math.sqrt(progress / (1 + noise_ratio))
