"""Applies step-size control to one member's model, with the same decisions in all of its processes."""

import math
import time

import torch
from peft import PeftModel

from sparsemerge.training.layout import AdapterLayout
from sparsemerge.training.probes import ModelChange, VersionProbe
from sparsemerge.training.processes import run_on_main

# Reported instead of NaN or infinity, which JSON lacks.
LARGEST_DIVERGENCE = 1e30
# measure_divergence runs the model at the start point and with its current values.
LOCAL_PASS_COUNT = 2


class SharedProbes(ModelChange):
    """The main process measures, and every process gets the result.

    Attributes:
        pass_seconds: The duration of one forward pass in the last measurement.
    """

    def __init__(self, model: PeftModel, layout: AdapterLayout, reference: torch.Tensor, tokens: torch.Tensor) -> None:
        super().__init__(model, layout, reference, tokens)
        self.pass_seconds = 0.0
        self._version_probe = VersionProbe(model, tokens)

    def compute_rms(self) -> float:
        """Implements LocalChange."""
        return run_on_main(super().compute_rms)

    def measure_divergence(self) -> float:
        """Implements LocalChange."""
        start_time = time.monotonic()
        divergence = run_on_main(super().measure_divergence)
        self.pass_seconds = (time.monotonic() - start_time) / LOCAL_PASS_COUNT
        return divergence

    @torch.no_grad()
    def measure_version(self, version: int, values: torch.Tensor) -> float:
        """Returns the divergence of a version from the one before it. The model keeps its own values."""
        start_time = time.monotonic()
        originals = [tensor.clone() for tensor in self._layout.tensors]
        self._layout.load_values(values)
        divergence = run_on_main(lambda: self._version_probe.measure_divergence(version))
        for tensor, original in zip(self._layout.tensors, originals, strict=True):
            tensor.copy_(original)
        self.pass_seconds = time.monotonic() - start_time
        return divergence if math.isfinite(divergence) else LARGEST_DIVERGENCE
