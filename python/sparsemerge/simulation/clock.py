"""The simulator's clock: the time that steps and transfers would take in the reference deployment."""

import dataclasses
import math

from sparsemerge.errors import SparsemergeError
from sparsemerge.simulation.options import SimulationOptions
from sparsemerge.simulation.population import SimulatedMember

REFERENCE_PARAMETER_COUNT, REFERENCE_BITS_PER_SECOND = 40e6, 5e6
# Every baseline is charged 2 bits per parameter each way, even if it sends float32.
BASELINE_TRANSFER_SECONDS = 2 * 2 * REFERENCE_PARAMETER_COUNT / REFERENCE_BITS_PER_SECOND


def count_whole_intervals(seconds: float, interval_seconds: float) -> int:
    """Returns how many intervals fit into `seconds`, including one that exceeds it only by a rounding error."""
    return max(0, math.floor(seconds / interval_seconds + 1e-9))


@dataclasses.dataclass(frozen=True)
class BaselineSchedule:
    """Equal rounds of a baseline. With overlap, members train during the transfers of the previous round."""

    step_seconds: float | None
    has_overlap: bool
    round_count: int
    round_seconds: float = 0
    training_seconds: float = 0

    @classmethod
    def from_options(cls, options: SimulationOptions, has_overlap: bool) -> "BaselineSchedule":
        """A round has the time for --local-steps, and is extended so that whole rounds fill --duration-seconds."""
        if not options.step_seconds:
            return cls(None, has_overlap, options.rounds)
        idle_seconds = 0 if has_overlap else BASELINE_TRANSFER_SECONDS
        round_count = options.rounds
        round_seconds = max(options.local_steps * options.step_seconds + idle_seconds, BASELINE_TRANSFER_SECONDS)
        if options.duration_seconds:
            round_count = count_whole_intervals(options.duration_seconds, round_seconds)
            if not round_count:
                raise SparsemergeError(
                    f"--duration-seconds is {options.duration_seconds:g}, but one round takes {round_seconds:g}"
                )
            round_seconds = options.duration_seconds / round_count
        return cls(options.step_seconds, has_overlap, round_count, round_seconds, round_seconds - idle_seconds)

    def count_steps(self, member: SimulatedMember, round_number: int) -> tuple[int, int]:
        """Returns the steps that the member finishes in a round, and how many of them precede the round's version."""
        if not self.step_seconds:
            return member.step_count, 0
        overlap_seconds = BASELINE_TRANSFER_SECONDS if self.has_overlap and round_number > 1 else 0
        start_count, arrival_count, end_count = (
            count_whole_intervals((round_number - 1) * self.training_seconds + offset, self.step_seconds / member.speed)
            for offset in (0, overlap_seconds, self.training_seconds)
        )
        return end_count - start_count, arrival_count - start_count
