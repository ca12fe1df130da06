"""(epsilon, delta) budgets. This module avoids PyTorch's slow import, so that a trainer stores a budget at once."""

import dataclasses
import math

from sparsemerge.errors import SparsemergeError

DEFAULT_DELTA = 1e-7
# The orders of the Renyi divergences that the ledger records.
ORDERS = (1.5, 2, 2.5, 3, 3.5, 4, 4.5, 5, 6, 7, 8, 10, 12, 16, 20, 24, 32, 48, 64, 128, 256, 512, 1024)


@dataclasses.dataclass(frozen=True)
class Budget:
    """The parameters of (epsilon, delta)-differential privacy."""

    epsilon: float
    delta: float = DEFAULT_DELTA

    def __post_init__(self) -> None:
        if not 0 < self.delta < 1:
            raise SparsemergeError(f"delta is {self.delta}, expected more than 0 and less than 1")
        minimum = max(0, convert_to_epsilon(0, ORDERS[-1], self.delta))
        if not minimum < self.epsilon < math.inf:
            raise SparsemergeError(f"epsilon is {self.epsilon}, expected a finite number above {minimum:.2g}")

    def compute_divergence_limit(self, order: float) -> float:
        """Returns the largest divergence of `order` that implies this budget. It is negative if none does."""
        return self.epsilon - convert_to_epsilon(0, order, self.delta)


def convert_to_epsilon(divergence: float, order: float, delta: float) -> float:
    """Returns the epsilon that a Renyi divergence implies at `delta`, by the bound that Opacus uses."""
    return divergence - math.log(delta * order) / (order - 1) + math.log1p(-1 / order)
