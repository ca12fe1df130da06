"""Estimates the inverse square root of a second moment from a stream of samples, without storing them."""

import dataclasses

import torch

from sparsemerge.training.map_factors import COORDINATE_FACTOR_COUNT, expand_levels, quantize_factors, restore_factors
from sparsemerge.training.products import compute_product

OVERSAMPLING = 8
# Maps with equal factor counts are multiplied in one batch.
FACTOR_MULTIPLE = 16
MINIMUM_SAMPLES_PER_FACTOR = 32
# Eigenvalues below this share of their mean are not equalized: that would cost more time than it saves.
MINIMUM_RELATIVE_EIGENVALUE = 0.3
# Only eigenvalues above this multiple of their mean add factors, each of which costs time in every step.
FACTOR_RELATIVE_EIGENVALUE = 1.2
# The factors of eigenvalues below this multiple of the threshold would round to mostly zeros, which cost a bit each.
THRESHOLD_RATIO = 2
# A feature that the public text hardly uses may be common in contracts.
MINIMUM_RELATIVE_VARIANCE = 0.1


@dataclasses.dataclass(frozen=True)
class Whitening:
    """W = (I + F.T @ F)^(-1/2) diag(diagonal), for the factors F of `levels`. W x has a mean square of about 1.

    `step_ratio` is the size of a preconditioned step, in coordinates of only the leading factors, over its size in W's.
    """

    diagonal: torch.Tensor
    levels: torch.Tensor
    step_ratio: float

    def whiten_rows(self, rows: torch.Tensor) -> torch.Tensor:
        """Returns W x for each row x."""
        rows, (vectors, coefficients) = rows * self.diagonal, expand_levels(self.levels)
        return rows + (rows @ vectors * coefficients) @ vectors.T


class SecondMoment:
    """Randomized subspace iteration: the first pass finds the diagonal, and each later one refines the eigenvectors.

    Attributes:
        combinations: Random linear combinations of the samples, as `combination_count` rows.
    """

    def __init__(self, width: int, factor_limit: int, device: torch.device, combination_count: int = 0) -> None:
        self.combinations = torch.zeros(combination_count, width, device=device)
        # The factors of a narrow layer cost little, so it may have as many as its width.
        self._factor_limit = factor_limit if width > 2 * factor_limit else width
        self._sample_count = 0
        self._squares = torch.zeros(width, device=device)
        # One vector per row, as in the basis, because the products are fastest in that layout.
        self._product = torch.zeros(min(width, self._factor_limit + OVERSAMPLING), width, device=device)
        self._basis: torch.Tensor | None = None

    def has_samples(self) -> bool:
        """Returns whether any sample was not zero."""
        return bool(self._squares.any())

    def compute_mean_square(self) -> float:
        """Returns the mean square of the samples' elements."""
        return self._squares.mean().item() / self._sample_count

    def add_samples(self, samples: torch.Tensor) -> None:
        """Adds the vectors along the last dimension to the current pass."""
        samples = samples.detach().reshape(-1, len(self._squares)).float()
        if self._basis is not None:
            compute_product(compute_product(self._basis, samples), samples.T, self._product)
            return
        self._sample_count += len(samples)
        self._squares += samples.square().sum(0)
        for sums in (self._product, self.combinations):
            compute_product(torch.randn(len(sums), len(samples), device=samples.device), samples.T, sums)

    def start_next_pass(self) -> None:
        """Ends a pass over the samples."""
        if self.has_samples():
            diagonal = self._compute_diagonal()
            self._basis = diagonal * torch.linalg.qr((diagonal * self._product).T).Q.T
            self._product.zero_()

    def compute_whitening(self) -> Whitening:
        """Returns the whitening, which shrinks the largest eigenvalues to the last one. It needs two passes."""
        diagonal = self._compute_diagonal()
        vectors, eigenvalues, _ = torch.linalg.svd((diagonal * self._product).T, full_matrices=False)
        count = max(1, min(self._factor_limit, self._sample_count // MINIMUM_SAMPLES_PER_FACTOR))
        vectors, eigenvalues = vectors[:, :count], eigenvalues[:count]
        total = (self._squares * diagonal**2).sum()
        mean, last = total / len(diagonal), eigenvalues[-1]
        smallest = (THRESHOLD_RATIO * last).clamp(min=FACTOR_RELATIVE_EIGENVALUE * mean)
        count = FACTOR_MULTIPLE * (int((eigenvalues > smallest).sum()) // FACTOR_MULTIPLE + 1)
        vectors, eigenvalues = vectors[:, :count], eigenvalues[:count]
        threshold = (eigenvalues[-1] / THRESHOLD_RATIO).clamp(min=last.clamp(min=MINIMUM_RELATIVE_EIGENVALUE * mean))
        remaining = (total - eigenvalues.sum()).clamp(min=0) + eigenvalues.clamp(max=threshold).sum()
        factors = (vectors * (eigenvalues / threshold - 1).clamp(min=0).sqrt()).T
        levels = quantize_factors(factors)
        remaining += threshold * (factors - restore_factors(levels)).square().sum()
        removed = threshold * (1 - threshold / eigenvalues[COORDINATE_FACTOR_COUNT:].clamp(min=threshold)).sum()
        step_ratio = (1 - removed / remaining).sqrt().item()
        return Whitening(diagonal * (remaining / (self._sample_count * len(diagonal))).rsqrt(), levels, step_ratio)

    def _compute_diagonal(self) -> torch.Tensor:
        typical = self._squares[self._squares != 0].median()
        return (self._squares / typical).clamp(min=MINIMUM_RELATIVE_VARIANCE).rsqrt()
