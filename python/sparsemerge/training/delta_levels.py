"""Rounds a member's unsubmitted change to int8, which the agent can log instead of rewriting its residual."""

import math

import torch

from sparsemerge.errors import SparsemergeError
from sparsemerge.training.layout import AdapterLayout

# The agent stores such levels in about 3 bits each. Rounding delays 2% of a change's squared norm by one round.
LEVELS_PER_RMS = 2


def measure_change(layout: AdapterLayout, reference: torch.Tensor) -> float:
    """Returns the value of one int8 level of the change since `reference`, which is 0 only if nothing has changed."""
    squared_norm = largest = 0.0
    for change, _ in layout.iterate_changes(reference):
        squared_norm += change.dot(change).item()
        largest = max(largest, change.abs_().max().item())
    if not math.isfinite(squared_norm):
        raise SparsemergeError("local training produced NaN or infinity; check the data, the loss and the precision")
    return max(math.sqrt(squared_norm / layout.parameter_count) / LEVELS_PER_RMS, largest / torch.iinfo(torch.int8).max)


def take_levels(layout: AdapterLayout, reference: torch.Tensor, level_value: float) -> list[torch.Tensor]:
    """Returns the change as int8 levels, and adds them to `reference`. The rounding error stays in the next change."""
    levels = []
    for change, part in layout.iterate_changes(reference):
        part.add_(change.div_(level_value).round_(), alpha=level_value)
        levels.append(change.to(torch.int8))
    return levels
