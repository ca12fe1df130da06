"""Whitens gradients in the directions that the run's coordinates leave out (journal/map-preconditioner.md).

No version depends on it, so it takes one product per step instead of two, and a member can train before it arrives.
"""

import collections
from collections.abc import Iterator, Mapping, Sequence
from typing import TypeVar

import torch

from sparsemerge.training.products import compute_product

# The values in one batch. On a CPU, only very small tensors gain more from a batch than from oneDNN's products.
GPU_BATCH_SIZE, CPU_BATCH_SIZE = 2**24, 2**13

Item = TypeVar("Item")


def split_batches(items: list[Item], tensor: torch.Tensor) -> Iterator[list[Item]]:
    """Splits `items`, each of which stands for one like `tensor`, into the arguments of multiply_rows."""
    count = max(1, (CPU_BATCH_SIZE if tensor.is_cpu else GPU_BATCH_SIZE) // tensor.numel())
    return (items[start : start + count] for start in range(0, len(items), count))


def multiply_rows(rows: torch.Tensor, vectors: torch.Tensor, coefficients: torch.Tensor) -> torch.Tensor:
    """Returns x + (x @ vectors * coefficients) @ vectors.T for each row x, without gradients.

    The first dimension of each argument indexes the maps. Each map is symmetric, so it also maps gradients.
    """
    if len(rows) == 1:
        components = compute_product(rows[0], vectors[0].T).mul_(coefficients)
        return compute_product(components, vectors[0]).add_(rows[0])[None]
    return torch.baddbmm(rows, rows.bmm(vectors).mul_(coefficients[:, None]), vectors.mT)


class Preconditioner:
    """Multiplies each row of a matrix by the inverse of I + F.T @ F.

    Args:
        inverses: The vectors and coefficients of that inverse, by the name of the matrix.
        matrices: Matrices with the shapes and devices of the gradients.
    """

    def __init__(self, inverses: Mapping[str, Sequence[torch.Tensor]], matrices: Mapping[str, torch.Tensor]) -> None:
        groups = collections.defaultdict(list)
        for name, (_, coefficients) in inverses.items():
            groups[matrices[name].shape[-2:], matrices[name].device, len(coefficients)].append(name)
        self._batches = [
            (names, [torch.stack(parts).to(device) for parts in zip(*map(inverses.__getitem__, names), strict=True)])
            for (_, device, _), group in groups.items()
            for names in split_batches(group, matrices[group[0]])
        ]

    @torch.no_grad()
    def multiply_matrices(self, matrices: Mapping[str, torch.Tensor]) -> None:
        """Works in place, also with leading dimensions."""
        for names, (vectors, coefficients) in self._batches:
            gradients = [matrices[name] for name in names]
            rows = torch.stack(gradients).float()
            with torch.autocast(rows.device.type, enabled=False):
                products = multiply_rows(rows.flatten(1, -2), vectors, coefficients)
            torch._foreach_copy_(gradients, products.view(rows.shape).unbind())
