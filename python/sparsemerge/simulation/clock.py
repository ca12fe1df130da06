"""The simulator's clock: the time that steps and transfers would take in the reference deployment."""

import dataclasses
import math

from sparsemerge.errors import SparsemergeError
from sparsemerge.simulation.options import SimulationOptions
from sparsemerge.simulation.population import SimulatedMember

REFERENCE_PARAMETER_COUNT, REFERENCE_BITS_PER_SECOND = 40e6, 5e6
SERVER_SECONDS = 1
# The training time that a round is charged without --step-seconds.
UNTIMED_TRAINING_SECONDS = 60
# Every baseline is charged 2 bits per parameter each way, even if it sends float32.
BASELINE_TRANSFER_SECONDS = 2 * 2 * REFERENCE_PARAMETER_COUNT / REFERENCE_BITS_PER_SECOND


def count_whole_intervals(seconds: float, interval_seconds: float) -> int:
    """Returns how many intervals fit into `seconds`, including one that exceeds it only by a rounding error."""
    return max(0, math.floor(seconds / interval_seconds + 1e-9))


@dataclasses.dataclass(frozen=True)
class RelativeCosts:
    """The work that baselines do not have, over one of their steps: for each step, probe pass and delta."""

    map_multiplications: float = 0
    probe_pass: float = 0
    shrinkage: float = 0


@dataclasses.dataclass(frozen=True)
class StepSchedule:
    """The steps that one member finishes in one round.

    Attributes:
        has_overlap: The member continues from its own adapter after the submission.
        overlap_step_count: The steps before it moves to the round's start point. It can exceed `step_count`.
        has_pending_start: It moves to the previous round's start point after its first step.
    """

    step_count: int
    has_overlap: bool = False
    overlap_step_count: int = 0
    has_pending_start: bool = False

    @property
    def submits_before_start(self) -> bool:
        """Whether the round's start point arrives only after the member's last step."""
        return self.overlap_step_count > self.step_count


class MemberClock:
    """Divides one member's training time into whole steps and probes, and carries the remainder to the next round."""

    def __init__(self, plain_step_seconds: float, costs: RelativeCosts) -> None:
        self.map_multiplication_seconds = self.probe_seconds = self.shrinkage_seconds = 0.0
        self._map_seconds = plain_step_seconds * costs.map_multiplications
        self.step_seconds = plain_step_seconds + self._map_seconds
        self._pass_seconds = plain_step_seconds * costs.probe_pass
        self._delta_seconds = plain_step_seconds * costs.shrinkage
        self._remaining_seconds = 0.0
        self._has_pending_start = False

    def plan_steps(self, seconds: float, arrival_seconds: float | None) -> StepSchedule:
        """Spends `seconds`, of which `arrival_seconds` precede the round's version; None means a blocking round.

        As in the trainer, the step during which the version arrives still uses the old weights.
        """
        overlap_step_count = 0
        if arrival_seconds:
            overlap_step_count = max(1, math.ceil((self._remaining_seconds + arrival_seconds) / self.step_seconds))
        self._remaining_seconds += seconds
        step_count = count_whole_intervals(self._remaining_seconds, self.step_seconds)
        self._remaining_seconds -= step_count * self.step_seconds
        self.map_multiplication_seconds += step_count * self._map_seconds
        has_overlap, has_pending_start = arrival_seconds is not None, self._has_pending_start and overlap_step_count > 0
        schedule = StepSchedule(step_count, has_overlap, overlap_step_count, has_pending_start)
        self._has_pending_start = schedule.submits_before_start
        return schedule

    def charge_probes(self, pass_count: int) -> None:
        """Spends the time of the probe passes that the member has made."""
        self.probe_seconds += pass_count * self._pass_seconds
        self._remaining_seconds -= pass_count * self._pass_seconds

    def charge_shrinkage(self) -> None:
        """Spends the time that shrinking the singular values of one delta takes."""
        self.shrinkage_seconds += self._delta_seconds
        self._remaining_seconds -= self._delta_seconds


class RunClock:
    """The modeled time of the product's arm. Without --step-seconds, only rounds of a fixed length are charged."""

    def __init__(
        self, options: SimulationOptions, parameter_count: int, map_byte_count: int, preconditioner_byte_count: int = 0
    ) -> None:
        self._is_timed = options.step_seconds is not None
        # At this speed, the run's adapter has the transfer times of the reference adapter.
        self.bits_per_second = REFERENCE_BITS_PER_SECOND * parameter_count / REFERENCE_PARAMETER_COUNT
        seconds_per_byte = 8 / self.bits_per_second if self._is_timed else 0.0
        self.map_download_seconds = (map_byte_count - preconditioner_byte_count) * seconds_per_byte
        self.preconditioner_download_seconds = preconditioner_byte_count * seconds_per_byte
        # What remains of that download, which shares the link with the rounds.
        self.preconditioner_seconds = self.preconditioner_download_seconds
        self.elapsed_seconds = self.map_download_seconds
        self._has_overlap = False
        self._training_seconds = self._transfer_seconds = 0.0

    def start_round(self, training_seconds: float, has_overlap: bool) -> tuple[float, float | None]:
        """Returns the `seconds` and `arrival_seconds` of MemberClock.plan_steps."""
        # Members also train while the previous round's transfers outlast its training time.
        excess_seconds = max(0.0, self._transfer_seconds - self._training_seconds) if self._has_overlap else 0.0
        self._has_overlap = has_overlap and self._is_timed
        self._training_seconds = training_seconds if self._is_timed else UNTIMED_TRAINING_SECONDS
        return excess_seconds + self._training_seconds, self._transfer_seconds if self._has_overlap else None

    def finish_round(self, upload_byte_count: int, download_byte_count: int) -> None:
        """Adds the round to `elapsed_seconds`."""
        link_seconds = 8 * (upload_byte_count + download_byte_count) / self.bits_per_second
        # Two connections get equal shares of a link.
        self._transfer_seconds = link_seconds + min(link_seconds, self.preconditioner_seconds) + SERVER_SECONDS
        durations = self._training_seconds, self._transfer_seconds
        round_seconds = max(durations) if self._has_overlap else sum(durations)
        self.elapsed_seconds += round_seconds
        self.preconditioner_seconds = max(0.0, self.preconditioner_seconds - (round_seconds - link_seconds))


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

    def plan_steps(self, member: SimulatedMember, round_number: int) -> StepSchedule:
        """In the baseline's favor, the step during which a version arrives already uses that version."""
        if not self.step_seconds:
            return StepSchedule(member.step_count)
        overlap_seconds = BASELINE_TRANSFER_SECONDS if self.has_overlap and round_number > 1 else 0
        start_count, arrival_count, end_count = (
            count_whole_intervals((round_number - 1) * self.training_seconds + offset, self.step_seconds / member.speed)
            for offset in (0, overlap_seconds, self.training_seconds)
        )
        return StepSchedule(end_count - start_count, self.has_overlap, arrival_count - start_count)
