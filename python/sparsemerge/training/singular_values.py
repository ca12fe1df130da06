"""Shrinks the dominant directions of a member's change before it is submitted.

They are the ones in which all members agree and the loss is sharpest, so the run's gain would make the versions
oscillate in them. journal/singular-value-shrinkage.md has the measurements.
"""

import collections
from collections.abc import Iterable

import torch

# A direction with this many times the mean squared singular value keeps about half of its size.
HALVING_RATIO = 5.0
# The cost per value grows with the shorter side, so whole layers and larger ranks stay unchanged.
MAXIMUM_RANK = 256


@torch.no_grad()
def shrink_singular_values(pairs: Iterable[tuple[torch.Tensor, torch.Tensor]], strength: float = 1) -> None:
    """Shrinks the difference of each matrix from its start values in place. `pairs` are (tensor, start values).

    A `strength` below 1 divides HALVING_RATIO, and 0 changes nothing.
    """
    groups = collections.defaultdict(list)
    for tensor, start in pairs:
        if tensor.dim() == 2 and min(tensor.shape) <= MAXIMUM_RANK:
            groups[tensor.shape, tensor.device].append((tensor, start))
    for (shape, device), group in groups.items():
        tensors, starts = map(list, zip(*group, strict=True))
        values = torch.stack(starts).to(device)
        with torch.autocast(device.type, enabled=False):  # A caller's autocast would round the weights to 16 bits.
            changes = torch.stack(tensors).to(values) - values
            if shape[0] <= shape[1]:
                values = torch.baddbmm(values, _compute_filters(changes, strength), changes)
            else:
                values = torch.baddbmm(values, changes, _compute_filters(changes.mT, strength))
        torch._foreach_copy_(tensors, list(values))


def _compute_filters(changes: torch.Tensor, strength: float) -> torch.Tensor:
    """Returns the symmetric left factor of each matrix. It is the identity if all singular values are equal."""
    grams = changes @ changes.mT
    diagonals = grams.diagonal(dim1=1, dim2=2)
    grams /= diagonals.mean(1).clamp(min=torch.finfo(grams.dtype).tiny)[:, None, None]
    grams *= strength
    diagonals += HALVING_RATIO
    return (HALVING_RATIO + strength) * torch.linalg.inv(grams)
