"""The member_recipe.MemberWeights of a model, with the same measurements in all of a member's processes."""

import time
from collections.abc import Callable

import torch
from peft import PeftModel

from sparsemerge.training.layout import AdapterLayout
from sparsemerge.training.member_recipe import LOCAL_PASS_COUNT
from sparsemerge.training.predictions import Predictions
from sparsemerge.training.probes import ModelChange, probe_model
from sparsemerge.training.processes import run_on_main


class ModelWeights(ModelChange):
    """The main process measures, and every process gets the result. `read_version` returns a version's flat vector."""

    def __init__(
        self,
        model: PeftModel,
        layout: AdapterLayout,
        reference: torch.Tensor,
        tokens: torch.Tensor,
        read_version: Callable[[int], torch.Tensor],
    ) -> None:
        super().__init__(model, layout, reference, tokens)
        self.pass_seconds = 0.0
        self._read_version = read_version
        self._version_predictions: Predictions | None = None

    def compute_rms(self) -> float:
        """Implements MemberWeights."""
        return run_on_main(super().compute_rms)

    def measure_divergence(self) -> float:
        """Implements MemberWeights."""
        start_time = time.monotonic()
        divergence = run_on_main(super().measure_divergence)
        self.pass_seconds = run_on_main(lambda: time.monotonic() - start_time) / LOCAL_PASS_COUNT
        return divergence

    def rebase_change(self, start: torch.Tensor) -> None:
        """Implements MemberWeights."""
        self._layout.rebase_changes(self._reference, start)

    @torch.no_grad()
    def measure_version(self, version: int) -> float:
        """Implements MemberWeights. The model keeps its own values."""
        start_time = time.monotonic()
        originals = [tensor.clone() for tensor in self._layout.tensors]
        self._layout.load_values(self._read_version(version))
        divergence = run_on_main(self._probe_version)
        for tensor, original in zip(self._layout.tensors, originals, strict=True):
            tensor.copy_(original)
        self.pass_seconds = run_on_main(lambda: time.monotonic() - start_time)
        return divergence

    def _probe_version(self) -> float:
        previous, self._version_predictions = self._version_predictions, probe_model(self._model, self._tokens)
        return previous.compute_divergence(self._version_predictions) if previous else 0.0
