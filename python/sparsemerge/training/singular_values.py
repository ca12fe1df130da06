"""Shrinks the dominant directions of a member's change before it is submitted.

They are the ones in which all members agree and the loss is sharpest, so the run's gain would make the versions
oscillate in them. journal/singular-value-shrinkage.md has the measurements.
"""

import collections
import itertools
from collections.abc import Iterable, Sequence

import torch

# A direction with this many times the mean squared singular value keeps about half of its size.
HALVING_RATIO = 5.0
# The cost per value grows with the shorter side, so whole layers and larger ranks stay unchanged.
MAXIMUM_RANK = 256
# The largest relative error of the factor of a singular value.
INVERSE_TOLERANCE = 1e-5


@torch.no_grad()
def shrink_singular_values(pairs: Iterable[tuple[torch.Tensor, torch.Tensor]], strength: float = 1) -> None:
    """Applies shrink_matrices to the difference of each tensor from its start values. `pairs` are (tensor, start)."""
    groups = collections.defaultdict(list)
    for tensor, start in pairs:
        if is_shrinkable(tensor.shape):
            groups[tensor.shape, tensor.device].append((tensor, start))
    for (_, device), group in groups.items():
        tensors, starts = map(list, zip(*group, strict=True))
        with torch.autocast(device.type, enabled=False):  # It refuses to stack tensors of another 16-bit dtype.
            values = torch.stack(starts).to(device)
            changes = torch.stack(tensors).to(values).sub_(values)
        shrink_matrices([changes], strength)
        torch._foreach_copy_(tensors, list(values.add_(changes)))


def is_shrinkable(shape: torch.Size) -> bool:
    """Returns whether a tensor of `shape` is a matrix whose shorter side is at most MAXIMUM_RANK."""
    return len(shape) == 2 and 0 < min(shape) <= MAXIMUM_RANK


def shrink_matrices(batches: Sequence[torch.Tensor], strength: float) -> None:
    """Shrinks the singular values of `batches` [matrix, row, column] in place. All are on one device.

    A `strength` below 1 divides HALVING_RATIO, and 0 changes nothing.
    """
    groups = collections.defaultdict(list)
    for batch in batches if strength else ():
        groups[min(batch.shape[1:])].append(batch)
    for group in groups.values():
        with torch.autocast(group[0].device.type, enabled=False):  # A caller's autocast would round to 16 bits.
            rows = [batch if batch.shape[1] <= batch.shape[2] else batch.mT for batch in group]
            filters = _compute_filters(torch.cat([item.bmm(item.mT) for item in rows]), strength)
            for batch, factors in zip(group, filters.split([len(batch) for batch in group]), strict=True):
                batch.copy_(factors.bmm(batch) if batch.shape[1] <= batch.shape[2] else batch.bmm(factors))


def list_matrix_batches(shapes: Sequence[torch.Size]) -> list[tuple[tuple[int, ...], tuple[int, ...], int]]:
    """Returns the arguments of as_strided for batches that cover the shrinkable tensors of a flat vector once."""
    offsets = collections.defaultdict(list)
    for shape, end in zip(shapes, itertools.accumulate(shape.numel() for shape in shapes), strict=True):
        if is_shrinkable(shape):
            offsets[shape].append(end - shape.numel())
    batches: list[tuple[tuple[int, ...], tuple[int, ...], int]] = []
    for shape, items in offsets.items():
        for period in range(1, len(items) + 1):  # It is usually the number of such tensors in one layer.
            if len(strides := {second - first for first, second in zip(items, items[period:], strict=False)}) <= 1:
                break
        stride = min(strides, default=shape.numel())
        batches += [
            ((len(items[index::period]), *shape), (stride, shape[1], 1), items[index]) for index in range(period)
        ]
    return batches


def _compute_filters(grams: torch.Tensor, strength: float) -> torch.Tensor:
    """Returns the symmetric factor for each Gram matrix. It is the identity if all singular values are equal."""
    diagonals, total = grams.diagonal(dim1=1, dim2=2), HALVING_RATIO + strength
    grams /= diagonals.mean(1).clamp(min=torch.finfo(grams.dtype).tiny)[:, None, None]
    grams *= strength / total
    diagonals += HALVING_RATIO / total
    return _invert_matrices(grams, HALVING_RATIO / total, (HALVING_RATIO + strength * grams.shape[1]) / total)


def _invert_matrices(matrices: torch.Tensor, lowest: float, highest: float) -> torch.Tensor:
    """Inverts symmetric matrices whose eigenvalues are between `lowest` > 0 and `highest`.

    The Newton-Schulz iteration with Chebyshev's scaling needs six products at rank 32, which take a third of the time
    of torch.linalg.inv, and it does not wait for a GPU. `products` is `matrices @ inverses`, and tends to the identity.
    """
    inverses, products = None, matrices
    while True:
        # The factor scale * (total - x) maps the eigenvalues x to an interval whose middle is 1.
        total = lowest + highest
        scale = 2 / (lowest * highest + total**2 / 4)
        factors = products * -scale
        factors.diagonal(dim1=1, dim2=2).add_(scale * total)
        inverses = factors if inverses is None else inverses.bmm(factors)
        lowest, highest = scale * lowest * highest, scale * total**2 / 4
        if highest - 1 <= INVERSE_TOLERANCE:
            return inverses
        products = products.bmm(factors)
