"""Measures on a few public tokens how far local training moves a model's predictions."""

from typing import Any

import torch

from sparsemerge.training.adapter_change import AdapterChange
from sparsemerge.training.layout import AdapterLayout
from sparsemerge.training.predictions import compute_predictions, disable_dropout
from sparsemerge.training.processes import run_on_main

PROBE_COUNT, PROBE_LENGTH = 8, 32
# The limit on a round's divergence rarely binds, so one sequence in this many measures it well enough.
MEASURED_STRIDE = 4


def select_probe_tokens(public_tokens: torch.Tensor) -> torch.Tensor:
    """Returns the beginnings of evenly spaced sequences."""
    rows = torch.linspace(0, len(public_tokens) - 1, PROBE_COUNT).long().unique()
    return public_tokens[rows, :PROBE_LENGTH]


def select_measured_tokens(probe_tokens: torch.Tensor) -> torch.Tensor:
    """Returns the sequences of a run's `probe_tokens` on which a round's divergence is measured."""
    return probe_tokens[::MEASURED_STRIDE]


class ModelChange(AdapterChange):
    """The step_size.LocalChange of a model. The main process measures, and every process gets the result."""

    def __init__(self, model: Any, layout: AdapterLayout, tokens: torch.Tensor) -> None:
        super().__init__(layout.tensors)
        self._model = model
        self._tokens = select_measured_tokens(tokens)

    def compute_rms(self) -> float:
        """Implements LocalChange."""
        return run_on_main(super().compute_rms)

    def measure_divergence(self) -> float:
        """Implements LocalChange."""
        self.release_change()  # It rounds the change, so every process must do it.
        return run_on_main(self._compare_predictions) if len(self._tokens) else 0

    @torch.no_grad()
    def _compare_predictions(self) -> float:
        with disable_dropout(self._model):
            with self.use_values():
                start = compute_predictions(self._model, self._tokens)
            return start.compute_divergence(compute_predictions(self._model, self._tokens))
