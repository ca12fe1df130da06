"""Chooses the versions that a member evaluates, and reports their losses."""

import contextlib
import dataclasses
import logging
import math
import time
from collections.abc import Callable, Iterator

import torch
from peft import PeftModel

from sparsemerge.agent.client import Task
from sparsemerge.training.public_loss import compute_public_loss
from sparsemerge.training.shared_agent import SharedAgent

logger = logging.getLogger(__name__)

MAXIMUM_TIME_SHARE = 0.02
# The largest loss that the protocol admits. A version whose loss is not finite has diverged, and is reported with it.
MAXIMUM_LOSS = 1e9
# Evaluation may always take this long per version, and longer before EARLY_VERSION_COUNT, when runs overshoot.
MINIMUM_BUDGET_SECONDS, EARLY_BUDGET_SECONDS, EARLY_VERSION_COUNT = 0.2, 1.5, 8


def choose_stride(version: int, evaluation_seconds: float, round_seconds: float) -> int:
    """Returns the interval of the evaluated versions. It is a power of two, so that members evaluate the same ones."""
    stride, minimum_seconds = 1, EARLY_BUDGET_SECONDS if version < EARLY_VERSION_COUNT else MINIMUM_BUDGET_SECONDS
    while evaluation_seconds > stride * max(minimum_seconds, MAXIMUM_TIME_SHARE * round_seconds):
        stride *= 2
    return stride


class VersionEvaluator:
    """Evaluates the versions of the run of `first_task`. A private member reports only losses on `public_tokens`.

    Attributes:
        losses: The held-out loss of each version that was evaluated.
        has_sample: Whether there is held-out or public text to evaluate.
    """

    def __init__(
        self,
        agent: SharedAgent,
        first_task: Task,
        model: PeftModel,
        public_tokens: list[list[int]],
        evaluate: Callable[[], float] | None,
        is_private: bool,
    ) -> None:
        self.losses: dict[int, float] = {}
        self._agent = agent
        self._first_task, self._first_time = first_task, time.monotonic()
        self._model = model
        self._evaluate = evaluate
        self._is_private = is_private
        has_public_loss = is_private and model.active_peft_config.task_type == "CAUSAL_LM"
        self._public_tokens = public_tokens if has_public_loss else []
        self.has_sample = bool(evaluate or self._public_tokens)
        self._base_losses: tuple[float, float] | None = None
        self._evaluation_seconds = 0.0

    def is_due(self, version: int) -> bool:
        """Returns whether to evaluate `version`, which has just arrived."""
        round_seconds = (time.monotonic() - self._first_time) / max(1, version - self._first_task.version)
        stride = choose_stride(version, self._evaluation_seconds, round_seconds)
        return self.has_sample and version % stride == 0

    def evaluate_version(self, version: int, is_final: bool = False) -> None:
        """Evaluates `version`, which the model holds. Only the reports of a finished run, `is_final`, are awaited."""
        if self._base_losses is None:
            with _disable_adapter(self._model):
                self._base_losses = self._compute_losses()
        start_time = time.monotonic()
        held_out, public = zip(self._compute_losses(), self._base_losses, strict=True)
        self._evaluation_seconds = time.monotonic() - start_time
        if self._evaluate:
            self.losses[version] = held_out[0]
            logger.info("version %d: held-out loss %.4f (base model: %.4f)", version, *held_out)
        loss, base_loss = public if self._is_private else held_out
        if math.isfinite(base_loss):
            loss = min(MAXIMUM_LOSS, loss) if math.isfinite(loss) else MAXIMUM_LOSS
            task = dataclasses.replace(self._first_task, version=version)
            # The cluster knows that every loss of a private run is of public text.
            self._agent.send_losses(task, loss, base_loss, is_final, is_public=self._is_private and not task.privacy)

    def _compute_losses(self) -> tuple[float, float]:
        """Returns the held-out and the public loss, or NaN for one that the member lacks."""
        return (
            float(self._evaluate()) if self._evaluate else math.nan,
            compute_public_loss(self._model, self._public_tokens) if self._public_tokens else math.nan,
        )


@contextlib.contextmanager
def _disable_adapter(model: PeftModel) -> Iterator[None]:
    """PEFT's context manager sets requires_grad, which fails for a parametrized tensor unless gradients are off."""
    flags = {parameter: parameter.requires_grad for parameter in model.parameters()}
    is_grad_enabled = torch.is_grad_enabled()
    try:
        with torch.no_grad(), model.disable_adapter(), torch.set_grad_enabled(is_grad_enabled):
            yield
    finally:
        for parameter, requires_grad in flags.items():
            parameter.requires_grad_(requires_grad)
