"""Sets a member's learning rate from the change that local training makes to the predictions on public text."""

import dataclasses
import math
from typing import Protocol

from sparsemerge.errors import SparsemergeError

# More momentum overshoots within a round, which the gain amplifies (journal/oscillation.md).
ROUND_ADAM_BETAS = (0.5, 0.95)
# A change is scaled back once its divergence exceeds this multiple of the set point.
LIMIT_RATIO = 1.75
# In the first round all members move the same way, so the merge averages nothing away and the gain would overshoot.
# The ratio is then FIRST_LIMIT_TIMES_GAIN over the gain, or over LOWEST_ASSUMED_GAIN if that is higher.
FIRST_LIMIT_TIMES_GAIN, LOWEST_ASSUMED_GAIN = 6.0, 4.0
# A change that is scaled by less than this is measured again, but rounding noise can keep it above the limit for ever.
UNVERIFIED_FACTOR, SCALING_ATTEMPT_COUNT = 0.5, 4
# A smaller divergence cannot be told from the rounding noise of bfloat16.
MINIMUM_DIVERGENCE = 0.008
MINIMUM_CORRECTION, MAXIMUM_CORRECTION = 0.03, 4.0
# The rate follows this power of a correction, since one round that repairs an overshoot says little about the next.
DAMPING = 0.5
# A measurement costs about one short step. After the first rounds it is made once in this many steps.
MEASUREMENT_INTERVAL = 32
INITIAL_ROUND_COUNT = 2
# The initial rate suits a round of this many steps. A random walk of more steps needs smaller ones.
REFERENCE_STEP_COUNT = 3
# A change is always measured if it is this much larger than the last measured one, or large enough to exceed the limit.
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
    gain: float = 0.0
    token_count: int = 0
    round_count: int = 0
    unmeasured_step_count: int = 0
    unmeasured_rms_limit: float = 0.0

    @property
    def learning_rate(self) -> float:
        """The rate of the next step."""
        return self.initial_rate * (self.relative_rate if self.set_point else 1)

    def start_round(
        self, learning_rate: float, local_divergence: float, divergence_per_token: float = 0, gain: float = 0
    ) -> None:
        """Takes the values of the round's task."""
        self.initial_rate, self.set_point = learning_rate, local_divergence
        self.divergence_per_token, self.gain = divergence_per_token, max(LOWEST_ASSUMED_GAIN, gain)

    def add_tokens(self, token_count: int) -> None:
        """Counts trained tokens. Few tokens lower the set point, since a large change would mostly be their noise."""
        self.token_count += token_count

    def finish_step(self, change: LocalChange, step_count: int, progress: float) -> None:
        """Lowers the rate within a round, of which the fraction `progress` has passed. Omit it after the last step."""
        is_due = step_count >= MEASUREMENT_INTERVAL or self.round_count == 0
        if not (self.set_point and is_due and math.log2(step_count) % 2 == 0):
            return
        if self.round_count == 0 and step_count == 1:  # This step shows how many a round has.
            self.relative_rate = min(1.0, max(MINIMUM_CORRECTION, math.sqrt(REFERENCE_STEP_COUNT * progress)))
            change.scale_values(self.relative_rate)
        limit = LIMIT_RATIO * self._compute_set_point(min(1.0, progress))
        self.relative_rate *= min(1.0, _compute_correction(_limit_change(change, limit), limit))

    def is_measurement_due(self, step_count: int) -> bool:
        """Returns whether finish_round would measure a change of the usual size after `step_count` steps."""
        is_initial = self.round_count < INITIAL_ROUND_COUNT
        return bool(self.set_point) and (is_initial or self.unmeasured_step_count + step_count >= MEASUREMENT_INTERVAL)

    def finish_round(self, change: LocalChange, step_count: int) -> None:
        """Limits the change that is about to be handed over, and chooses the next round's rate."""
        rms = change.compute_rms() if self.set_point else 0
        if rms and (self.is_measurement_due(step_count) or not rms < self.unmeasured_rms_limit):
            set_point = self._compute_set_point(1)
            limit = set_point * (LIMIT_RATIO if self.round_count else FIRST_LIMIT_TIMES_GAIN / self.gain)
            correction = _compute_correction(_limit_change(change, max(MINIMUM_DIVERGENCE, limit)), set_point)
            self.unmeasured_rms_limit = rms * min(GROWTH_RATIO, correction * math.sqrt(LIMIT_RATIO))
            # Public text may be blind to what a member trains, so the change also stays below that of AdamW's
            # random walk at the initial rate.
            self.relative_rate *= min(correction**DAMPING, max(1.0, self.initial_rate * math.sqrt(step_count) / rms))
            self.unmeasured_step_count = 0
        else:
            self.unmeasured_step_count += step_count
        self.round_count, self.token_count = self.round_count + 1, 0

    def _compute_set_point(self, progress: float) -> float:
        token_limit = self.divergence_per_token * self.token_count / progress if progress else 0
        return max(MINIMUM_DIVERGENCE, min(self.set_point, token_limit or math.inf))


def compute_hand_over_factor(version_divergence: float, limit: float) -> float:
    """Returns the share of its change that a member hands over, after a version that moved by `version_divergence`.

    Beyond `limit`, local training mostly reverses that version, and the gain would amplify the oscillation.
    """
    return limit / version_divergence if 0 < limit < version_divergence else 1.0


def _limit_change(change: LocalChange, limit: float) -> float:
    """Scales `change` until its divergence is about `limit` at most, and returns its divergence before."""
    if not math.isfinite(change.compute_rms()):
        raise SparsemergeError("local training produced NaN or infinity; check the data, the loss and the precision")
    divergences = []
    for _ in range(SCALING_ATTEMPT_COUNT):
        divergences.append(change.measure_divergence())
        if (factor := _compute_correction(divergences[-1], limit)) < 1:
            change.scale_values(factor)
        if factor > UNVERIFIED_FACTOR:
            break
    return divergences[0]


def _compute_correction(divergence: float, expected: float) -> float:
    """Returns the factor of a change that gives the `expected` divergence, which grows with its square."""
    if math.isnan(divergence):
        return MINIMUM_CORRECTION
    ratio = expected / divergence if divergence > 0 else math.inf
    return min(MAXIMUM_CORRECTION, max(MINIMUM_CORRECTION, math.sqrt(ratio)))
