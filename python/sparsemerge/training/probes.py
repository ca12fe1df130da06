"""Measures on a few public tokens how far local training moves a model's predictions."""

from typing import Any

import torch

from sparsemerge.training.layout import AdapterLayout
from sparsemerge.training.predictions import compute_predictions, disable_dropout
from sparsemerge.training.processes import run_on_main
from sparsemerge.training.singular_values import shrink_singular_values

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


class ModelChange:
    """The step_size.LocalChange of a model since it held the flat vector `reference`.

    The main process measures, and every process gets the result.
    """

    def __init__(self, model: Any, layout: AdapterLayout, reference: torch.Tensor, tokens: torch.Tensor) -> None:
        self._model = model
        self._layout = layout
        self._reference = reference
        self._tokens = select_measured_tokens(tokens)

    def compute_rms(self) -> float:
        """Implements LocalChange."""
        squared_norm = sum(change.dot(change).item() for change, _ in self._layout.iterate_changes(self._reference))
        return run_on_main(lambda: (squared_norm / self._layout.parameter_count) ** 0.5)

    def measure_divergence(self) -> float:
        """Implements LocalChange."""
        return run_on_main(self._compare_predictions) if len(self._tokens) else 0

    @torch.no_grad()
    def _compare_predictions(self) -> float:
        with disable_dropout(self._model):
            self._swap_values()
            try:
                start = compute_predictions(self._model, self._tokens)
            finally:
                self._swap_values()
            return start.compute_divergence(compute_predictions(self._model, self._tokens))

    @torch.no_grad()
    def scale_values(self, factor: float) -> None:
        """Implements LocalChange."""
        for tensor, part in self._layout.split_values(self._reference):
            if tensor.is_floating_point():  # The counter of batch normalization is an integer.
                tensor.lerp_(part.to(tensor), 1 - factor)

    def shrink_singular_values(self, strength: float) -> None:
        """Implements LocalChange."""
        shrink_singular_values(self._layout.split_values(self._reference), strength)

    def _swap_values(self) -> None:
        """Swaps the model's values with the reference, which needs no third copy of the adapter."""
        for tensor, part in self._layout.split_values(self._reference):
            values = tensor.clone()
            tensor.copy_(part)
            part.copy_(values)
