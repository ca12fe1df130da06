"""Estimates the inverse square root of a second moment from a stream of samples, without storing them."""

import dataclasses

import torch

from sparsemerge.training.map_factors import (
    COORDINATE_FACTOR_COUNT,
    COORDINATE_STEP,
    PRECONDITIONER_STEP,
    multiply_root,
    quantize_factors,
)
from sparsemerge.training.products import compute_product

OVERSAMPLING = 8
# Maps with equal factor counts are multiplied in one batch.
FACTOR_MULTIPLE = 16
MINIMUM_SAMPLES_PER_FACTOR = 32
# Eigenvalues below this share of their mean are not equalized: that would cost more time than it saves.
MINIMUM_RELATIVE_EIGENVALUE = 0.6
# An eigenvalue needs this ratio to the threshold for a factor. A smaller one has few levels, yet costs a bit for each.
MINIMUM_EXCESS_RATIO = 1.25
# A feature that the public text hardly uses may be common in contracts.
MINIMUM_RELATIVE_VARIANCE = 0.1


@dataclasses.dataclass(frozen=True)
class Whitening:
    """W applies `diagonal`, and then (I + F.T @ F)^(-1/2) for each set of factors F. W x has a mean square of about 1.

    `step_ratio` is the size of a preconditioned step, in coordinates of only the leading factors, over its size in W's.
    """

    diagonal: torch.Tensor
    coordinate_levels: torch.Tensor
    preconditioner_levels: torch.Tensor
    step_ratio: float

    def whiten_rows(self, rows: torch.Tensor) -> torch.Tensor:
        """Returns W x for each row x."""
        rows = multiply_root(rows * self.diagonal, self.coordinate_levels, COORDINATE_STEP)
        return multiply_root(rows, self.preconditioner_levels, PRECONDITIONER_STEP)


class SecondMoment:
    """Randomized subspace iteration: the first pass finds the diagonal, and each later one refines the eigenvectors.

    Attributes:
        combinations: Random linear combinations of the samples, as `combination_count` rows.
        level_limit: The most levels that its whitening can have.
    """

    def __init__(self, width: int, factor_limit: int, device: torch.device, combination_count: int = 0) -> None:
        self.combinations = torch.zeros(combination_count, width, device=device)
        # The factors of a narrow layer cost little, so it may have as many as its width.
        self._factor_limit = factor_limit if width > 2 * factor_limit else width
        self.level_limit = self._factor_limit * width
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
        threshold = eigenvalues[-1].clamp(min=MINIMUM_RELATIVE_EIGENVALUE * total / len(diagonal))
        count = FACTOR_MULTIPLE * (int((eigenvalues > MINIMUM_EXCESS_RATIO * threshold).sum()) // FACTOR_MULTIPLE + 1)
        ratios = (eigenvalues[:count] / threshold).clamp(min=1)
        remaining = (total - eigenvalues[:count].sum()).clamp(min=0) + eigenvalues[:count].clamp(max=threshold).sum()
        factors = (vectors[:, :count] * (ratios - 1).sqrt()).T
        coordinate_levels = quantize_factors(factors[:COORDINATE_FACTOR_COUNT], COORDINATE_STEP)
        preconditioner_levels = quantize_factors(factors[COORDINATE_FACTOR_COUNT:], PRECONDITIONER_STEP)
        levels = torch.cat([COORDINATE_STEP * coordinate_levels.float(), PRECONDITIONER_STEP * preconditioner_levels])
        remaining += threshold * (factors - levels / len(diagonal) ** 0.5).square().sum()
        step_ratio = (1 - threshold * (1 - 1 / ratios[COORDINATE_FACTOR_COUNT:]).sum() / remaining).sqrt().item()
        diagonal *= (remaining / (self._sample_count * len(diagonal))).rsqrt()
        return Whitening(diagonal, coordinate_levels, preconditioner_levels, step_ratio)

    def _compute_diagonal(self) -> torch.Tensor:
        typical = self._squares[self._squares != 0].median()
        return (self._squares / typical).clamp(min=MINIMUM_RELATIVE_VARIANCE).rsqrt()
