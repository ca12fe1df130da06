"""Chooses the versions that a member evaluates, and reports their losses."""

import dataclasses
import logging
import math
import time
from collections.abc import Callable

from peft import PeftModel

from sparsemerge.agent.client import Task
from sparsemerge.training.base_model import disable_adapter
from sparsemerge.training.public_loss import compute_public_loss
from sparsemerge.training.rehearsal import DAMAGE_LIMIT, Rehearsal
from sparsemerge.training.shared_agent import SharedAgent

logger = logging.getLogger(__name__)

MAXIMUM_TIME_SHARE = 0.02
# A short run may spend this share on this many versions, one of which can replace a rejected last version.
SHORT_RUN_TIME_SHARE, SHORT_RUN_VERSION_COUNT = 0.1, 3
# The largest loss that the protocol admits. A version whose loss is not finite has diverged, and is reported with it.
MAXIMUM_LOSS = 1e9
# Evaluation may take this many seconds per version before each of these versions, because runs overshoot early.
EARLY_BUDGET_SECONDS = {8: 1.5, 64: 0.2}
# The cluster pauses a run after this many scores that exceed the best one by this share of the base loss. See
# comparison/regression.go.
PAUSE_SCORE_COUNT, PAUSE_TOLERANCE = 3, 0.04


def choose_stride(version: int, evaluation_seconds: float, round_seconds: float, round_count: int = 0) -> int:
    """Returns the interval of the evaluated versions. It is a power of two, so that members evaluate the same ones."""
    stride, minimum_seconds = 1, next((item for end, item in EARLY_BUDGET_SECONDS.items() if version < end), 0)
    while evaluation_seconds > stride * max(minimum_seconds, MAXIMUM_TIME_SHARE * round_seconds):
        is_short_run = 0 < round_count < 2 * stride * SHORT_RUN_VERSION_COUNT
        if is_short_run and evaluation_seconds <= stride * SHORT_RUN_TIME_SHARE * round_seconds:
            break
        stride *= 2
    return stride


class VersionEvaluator:
    """Evaluates the versions of the run of `first_task`. A private member reports only losses on `public_tokens`.

    Attributes:
        losses: The held-out loss of each version that was evaluated, or of its preview.
        has_sample: Whether there is held-out or public text to evaluate.
    """

    def __init__(
        self,
        agent: SharedAgent,
        first_task: Task,
        model: PeftModel,
        public_tokens: list[list[int]],
        evaluate: Callable[[], float] | None,
        rehearsal: Rehearsal,
        is_private: bool,
    ) -> None:
        self.losses: dict[int, float] = {}
        self._agent = agent
        self._first_task, self._first_time = first_task, time.monotonic()
        self._model = model
        self._evaluate = evaluate
        self._rehearsal = rehearsal
        self._is_private = is_private
        has_public_loss = is_private and model.active_peft_config.task_type == "CAUSAL_LM"
        self._public_tokens = public_tokens if has_public_loss else []
        self.has_sample = bool(evaluate or self._public_tokens)
        self._base_losses: tuple[float, float] | None = None
        self._evaluation_seconds, self._lowest_loss = 0.0, math.inf
        self._score_count = 0
        self._regression_count = 0  # The newest consecutive scores that can count towards a pause.

    def is_due(self, version: int, has_large_roster: bool = False, round_count: int = 0) -> bool:
        """Returns whether to evaluate `version`, which has just arrived, in a run of `round_count` rounds.

        Noise rejects few versions if many members vote, so they need half as many candidates for the best version.
        After a regression they evaluate twice as often instead, so that a pause takes no longer. So does a trainer that
        starts during the run, which cannot tell whether its first scores are regressions.
        """
        round_seconds = (time.monotonic() - self._first_time) / max(1, version - self._first_task.version)
        seconds = self._evaluation_seconds
        if has_large_roster and version >= min(EARLY_BUDGET_SECONDS) and self._regression_count < PAUSE_SCORE_COUNT:
            is_unknown = self._first_task.version > 0 and self._score_count < PAUSE_SCORE_COUNT
            seconds *= 0.5 if self._regression_count or is_unknown else 2
        stride = choose_stride(version, seconds, round_seconds, round_count)
        return self.has_sample and version % stride == 0

    def evaluate_version(self, version: int, is_final: bool = False, is_preview: bool = False) -> None:
        """Evaluates `version` or its preview, which the model holds. Only reports with `is_final` are awaited."""
        if self._base_losses is None:
            with disable_adapter(self._model):
                self._base_losses = self._compute_losses()
        start_time = time.monotonic()
        held_out, public = zip(self._compute_losses(), self._base_losses, strict=True)
        damage = self._rehearsal.measure_damage()
        if version and not is_preview:  # Only these can replace the start as the result.
            damage += self._rehearsal.measure_loop_damage()
        self._evaluation_seconds = time.monotonic() - start_time
        if damage > DAMAGE_LIMIT:
            logger.warning("version %d has damaged the model's answers: %.2f, expected at most 1", version, damage)
        if self._evaluate:
            self.losses[version] = held_out[0]
            prefix = "preview of " if is_preview else ""
            logger.info("%sversion %d: held-out loss %.4f (base model: %.4f)", prefix, version, *held_out)
        loss, base_loss = public if self._is_private else held_out
        if math.isfinite(base_loss):
            loss, damage = (min(MAXIMUM_LOSS, item) if math.isfinite(item) else MAXIMUM_LOSS for item in (loss, damage))
            is_regression = damage > DAMAGE_LIMIT or loss > self._lowest_loss + PAUSE_TOLERANCE * base_loss
            self._regression_count = self._regression_count + 1 if is_regression else 0
            self._lowest_loss, self._score_count = min(self._lowest_loss, loss), self._score_count + 1
            task = dataclasses.replace(self._first_task, version=version, is_preview=is_preview)
            # The cluster knows that every loss of a private run is of public text.
            self._agent.send_losses(task, loss, base_loss, is_final, self._is_private and not task.privacy, damage)

    def _compute_losses(self) -> tuple[float, float]:
        """Returns the held-out and the public loss, or NaN for one that the member lacks."""
        return (
            float(self._evaluate()) if self._evaluate else math.nan,
            compute_public_loss(self._model, self._public_tokens) if self._public_tokens else math.nan,
        )
