"""Estimates the inverse square root of a second moment from a stream of samples, without storing them."""

import dataclasses

import torch

EIGENVECTOR_COUNT = 32
OVERSAMPLING = 8
SAMPLES_PER_EIGENVECTOR = 8
# A feature that the public text hardly uses may be common in contracts.
MINIMUM_RELATIVE_VARIANCE = 0.1


@dataclasses.dataclass(frozen=True)
class Whitening:
    """W = (I + vectors diag(coefficients) vectors^T) diag(diagonal). W x has a mean square of 1 over the samples x."""

    diagonal: torch.Tensor
    vectors: torch.Tensor
    coefficients: torch.Tensor

    def whiten_rows(self, rows: torch.Tensor) -> torch.Tensor:
        """Returns W x for each row x."""
        rows = rows * self.diagonal
        return rows + (rows @ self.vectors * self.coefficients) @ self.vectors.T


class SecondMoment:
    """Randomized subspace iteration: the first pass finds the diagonal, and each later one refines the eigenvectors.

    Attributes:
        combinations: Random linear combinations of the samples, as `combination_count` rows.
    """

    def __init__(self, width: int, device: torch.device, combination_count: int = 0) -> None:
        self.combinations = torch.zeros(combination_count, width, device=device)
        self._sample_count = 0
        self._squares = torch.zeros(width, device=device)
        self._product = torch.zeros(width, min(width, EIGENVECTOR_COUNT + OVERSAMPLING), device=device)
        self._basis: torch.Tensor | None = None

    def has_samples(self) -> bool:
        """Returns whether any sample was not zero."""
        return bool(self._squares.any())

    def has_same_samples(self, other: "SecondMoment") -> bool:
        """Returns whether both have the same sum of squares in every feature."""
        return torch.equal(self._squares.cpu(), other._squares.cpu())

    def compute_mean_square(self) -> float:
        """Returns the mean square of the samples' elements."""
        return self._squares.mean().item() / self._sample_count

    def add_samples(self, samples: torch.Tensor) -> None:
        """Adds the vectors along the last dimension to the current pass."""
        samples = samples.detach().reshape(-1, len(self._squares)).float()
        if self._basis is not None:
            self._product.addmm_(samples.T, samples @ self._basis)
            return
        self._sample_count += len(samples)
        self._squares += samples.square().sum(0)
        for sums in (self._product.T, self.combinations):
            sums.addmm_(torch.randn(len(sums), len(samples), device=samples.device), samples)

    def start_next_pass(self) -> None:
        """Ends a pass over the samples."""
        if self.has_samples():
            diagonal = self._compute_diagonal()[:, None]
            self._basis = diagonal * torch.linalg.qr(diagonal * self._product).Q
            self._product.zero_()

    def compute_whitening(self) -> Whitening:
        """Returns the whitening, which shrinks the largest eigenvalues to the last one. It needs two passes."""
        diagonal = self._compute_diagonal()
        vectors, eigenvalues, _ = torch.linalg.svd(diagonal[:, None] * self._product, full_matrices=False)
        count = max(1, min(EIGENVECTOR_COUNT, len(diagonal) // 2, self._sample_count // SAMPLES_PER_EIGENVECTOR))
        vectors, eigenvalues = vectors[:, :count], eigenvalues[:count]
        total = (self._squares * diagonal**2).sum()
        # The samples may span fewer than `count` dimensions.
        threshold = eigenvalues[-1].clamp(min=MINIMUM_RELATIVE_VARIANCE**2 * total / len(diagonal))
        remaining = (total - eigenvalues.sum()).clamp(min=0) + eigenvalues.clamp(max=threshold).sum()
        return Whitening(
            diagonal * (remaining / (self._sample_count * len(diagonal))).rsqrt(),
            vectors.half().float(),
            (eigenvalues.clamp(min=threshold) / threshold).rsqrt() - 1,
        )

    def _compute_diagonal(self) -> torch.Tensor:
        typical = self._squares[self._squares != 0].median()
        return (self._squares / typical).clamp(min=MINIMUM_RELATIVE_VARIANCE).rsqrt()
