"""What one member does around its local steps. The trainer and the simulator both call it, and only decide when."""

import dataclasses
import math
from typing import Protocol

import torch

from sparsemerge.agent.client import Task
from sparsemerge.training.step_size import LocalChange, RateController, compute_hand_over_factor

# Reported instead of NaN or infinity, which JSON lacks.
LARGEST_DIVERGENCE = 1e30
# LocalChange.measure_divergence runs the model at the start point and with its current values.
LOCAL_PASS_COUNT = 2
# A member whose version probe takes more than this share of a round probes only one pair of versions per interval,
# unless the last version exceeded the limit.
MAXIMUM_PROBE_SHARE, SLOW_PROBE_INTERVAL = 0.05, 8


class MemberWeights(LocalChange, Protocol):
    """A member's adapter, and the start point from which its unsubmitted change is counted.

    Attributes:
        pass_seconds: The duration of one forward pass over the probe tokens.
    """

    pass_seconds: float

    def rebase_change(self, start: torch.Tensor) -> None:
        """Makes `start` the start point, and sets the adapter to `start` plus the change so far."""

    def measure_version(self, version: int) -> float:
        """Returns the divergence of `version` from the version of the previous call."""


@dataclasses.dataclass(frozen=True)
class Submission:
    """The member submits `factor` times its change, and reports `version_divergence` unless that is 0."""

    factor: float = 1.0
    version_divergence: float = 0.0


class MemberRecipe:
    """One member's state between steps and rounds. It reads no clock, so all of a member's processes decide alike."""

    def __init__(self, has_probes: bool = True) -> None:
        self._has_probes = has_probes
        self._controller = RateController()
        self._submission = Submission()
        self._version_divergence_limit = self._longest_training_seconds = 0.0
        self._probed_version: int | None = None

    @property
    def learning_rate(self) -> float:
        """The rate of the next step."""
        return self._controller.learning_rate

    def start_round(self, task: Task, private_learning_rate: float | None = None) -> None:
        """Takes the task's step sizes. A member that takes private steps passes their rate."""
        self._longest_training_seconds = max(self._longest_training_seconds, task.training_seconds)
        self._version_divergence_limit = task.version_divergence if self._has_probes else 0
        self._controller.start_round(
            task.learning_rate if private_learning_rate is None else private_learning_rate,
            task.local_divergence if self._has_probes else 0,
            task.divergence_per_token,
            task.gain,
        )

    def move_start_point(self, weights: MemberWeights, start: torch.Tensor) -> None:
        """Continues from the start point of a version that has arrived while the member was training."""
        weights.rebase_change(start)

    def add_tokens(self, token_count: int) -> None:
        """Counts trained tokens. Omit those of private steps, whose count depends on the sampled contracts."""
        self._controller.add_tokens(token_count)

    def finish_step(self, weights: MemberWeights, step_count: int, progress: float) -> None:
        """Follows each step but the last of a round, of which the fraction `progress` has passed."""
        self._controller.finish_step(weights, step_count, progress)

    def estimate_probe_seconds(self, step_count: int, version: int, pass_seconds: float) -> float:
        """Returns the time that finish_round usually takes after `step_count` steps."""
        local_pass_count = LOCAL_PASS_COUNT * self._controller.is_measurement_due(step_count)
        return pass_seconds * (local_pass_count + self.is_version_probe_due(version, pass_seconds))

    def finish_round(self, weights: MemberWeights, step_count: int, version: int | None) -> Submission:
        """Limits the change that is about to be submitted. `version` is the newest one whose probe is due."""
        self._controller.finish_round(weights, max(1, step_count))
        divergence = 0.0
        if version is not None and self.is_version_probe_due(version, weights.pass_seconds):
            measured = weights.measure_version(version)
            if self._probed_version == version - 1:
                divergence = max(0.0, measured) if math.isfinite(measured) else LARGEST_DIVERGENCE
            self._probed_version = version
        self._submission = Submission(compute_hand_over_factor(divergence, self._version_divergence_limit), divergence)
        return self._submission

    def is_version_probe_due(self, version: int, pass_seconds: float) -> bool:
        """Returns whether finish_round would read `version`. The trainer fetches only such versions."""
        is_fast = pass_seconds <= MAXIMUM_PROBE_SHARE * self._longest_training_seconds
        is_requested = self._version_divergence_limit > 0 and version != self._probed_version
        return is_requested and (is_fast or self._submission.factor < 1 or version % SLOW_PROBE_INTERVAL < 2)
