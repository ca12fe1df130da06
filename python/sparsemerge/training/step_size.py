"""Sets a member's learning rate from the change that local training makes to the predictions on public text."""

import dataclasses
import math
from typing import Protocol

from sparsemerge.errors import SparsemergeError

# A change is scaled back once its divergence exceeds this multiple of the set point.
LIMIT_RATIO = 3.0
# Rounding noise can keep the divergence above the limit at any scale. The change is then dropped.
SCALING_ATTEMPT_COUNT = 6
# A smaller divergence cannot be told from the rounding noise of bfloat16.
MINIMUM_DIVERGENCE = 0.008
# The divergence grows with a power of the learning rate between 1 and 2, so this exponent never overcorrects.
CORRECTION_EXPONENT = 0.5
MINIMUM_CORRECTION, MAXIMUM_CORRECTION = 0.03, 2.0
# A measurement costs about one short step. After the first rounds it is made once in this many steps.
MEASUREMENT_INTERVAL = 32
INITIAL_ROUND_COUNT = 2
# A change that is this much larger than the last measured one is always measured.
GROWTH_RATIO = 1.3


class LocalChange(Protocol):
    """The difference between a member's weights and the start point of its round."""

    def compute_rms(self) -> float:
        """Returns its root mean square in the run's coordinates."""

    def measure_divergence(self) -> float:
        """Returns the divergence of the current predictions from those at the start point."""

    def scale_values(self, factor: float) -> None:
        """Multiplies it by `factor`."""


@dataclasses.dataclass
class RateController:
    """One member's state between rounds. Without a set point it leaves the round's learning rate unchanged."""

    relative_rate: float = 1.0
    initial_rate: float = 0.0
    set_point: float = 0.0
    divergence_per_token: float = 0.0
    token_count: int = 0
    round_count: int = 0
    unmeasured_step_count: int = 0
    measured_rms: float = 0.0

    @property
    def learning_rate(self) -> float:
        """The rate of the next step."""
        return self.initial_rate * (self.relative_rate if self.set_point else 1)

    def start_round(self, learning_rate: float, local_divergence: float, divergence_per_token: float = 0) -> None:
        """Takes the values of the round's task."""
        self.initial_rate, self.set_point = learning_rate, local_divergence
        self.divergence_per_token = divergence_per_token

    def add_tokens(self, token_count: int) -> None:
        """Counts trained tokens. Few tokens lower the set point, since a large change would mostly be their noise."""
        self.token_count += token_count

    def finish_step(self, change: LocalChange, step_count: int, progress: float) -> None:
        """Lowers the rate within a round, of which the fraction `progress` has passed. Omit it after the last step."""
        is_due = step_count >= MEASUREMENT_INTERVAL or self.round_count == 0
        if self.set_point and is_due and math.log2(step_count) % 2 == 0:
            expected = self._compute_expected_divergence(min(1.0, progress))
            self.relative_rate *= min(1.0, _compute_correction(_limit_change(change, expected), expected))

    def finish_round(self, change: LocalChange, step_count: int) -> None:
        """Limits the change that is about to be handed over, and chooses the next round's rate."""
        self.round_count += 1
        self.unmeasured_step_count += step_count
        rms = change.compute_rms() if self.set_point else 0
        is_due = self.round_count <= INITIAL_ROUND_COUNT or self.unmeasured_step_count >= MEASUREMENT_INTERVAL
        if rms and (is_due or not rms < GROWTH_RATIO * self.measured_rms):
            expected = self._compute_expected_divergence(1)
            correction = _compute_correction(_limit_change(change, expected), expected)
            # Public text may be blind to what a member trains, so the change also stays below that of AdamW's
            # random walk at the initial rate.
            self.relative_rate *= min(correction, max(1.0, self.initial_rate * math.sqrt(step_count) / rms))
            self.unmeasured_step_count, self.measured_rms = 0, change.compute_rms()
        self.token_count = 0

    def _compute_expected_divergence(self, progress: float) -> float:
        """The divergence grows about with the square root of the progress, as later steps undo earlier noise."""
        token_limit = self.divergence_per_token * self.token_count / progress if progress else 0
        return max(MINIMUM_DIVERGENCE, min(self.set_point, token_limit or math.inf) * math.sqrt(progress))


def _limit_change(change: LocalChange, expected: float) -> float:
    """Scales `change` until its divergence is at most LIMIT_RATIO * expected, and returns its divergence before."""
    if not math.isfinite(change.compute_rms()):
        raise SparsemergeError("local training produced NaN or infinity; check the data, the loss and the precision")
    original = divergence = change.measure_divergence()
    for _ in range(SCALING_ATTEMPT_COUNT):
        if divergence <= LIMIT_RATIO * expected:
            return original
        change.scale_values(_compute_correction(divergence, 2 * expected))
        divergence = change.measure_divergence()
    if not divergence <= LIMIT_RATIO * expected:
        change.scale_values(0)
    return original


def _compute_correction(divergence: float, expected: float) -> float:
    if math.isnan(divergence):
        return MINIMUM_CORRECTION
    ratio = expected / divergence if divergence > 0 else math.inf
    return min(MAXIMUM_CORRECTION, max(MINIMUM_CORRECTION, ratio**CORRECTION_EXPONENT))
