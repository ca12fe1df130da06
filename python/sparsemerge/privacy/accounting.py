"""Converts between (epsilon, delta), Renyi divergence and noise, with Opacus's RDP analysis.

Each round's noise and batch size depend on the rounds before it. Composition under such adaptive choices is valid for
the Renyi divergence of one order that is fixed in advance (Feldman and Zrnic, 2021), so a budget is one number.
"""

import dataclasses
import functools
import math
import warnings

from sparsemerge.errors import SparsemergeError
from sparsemerge.privacy.library import rdp

DEFAULT_DELTA = 1e-7
ORDERS = (1.5, 2, 2.5, 3, 3.5, 4, 4.5, 5, 6, 7, 8, 10, 12, 16, 20, 24, 32, 48, 64, 128, 256, 512, 1024)
MINIMUM_NOISE_MULTIPLIER, MAXIMUM_NOISE_MULTIPLIER = 0.05, 1e5
BISECTION_COUNT = 20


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
    """Returns the epsilon that a Renyi divergence implies at `delta`."""
    with warnings.catch_warnings(action="ignore"):  # Opacus advises trying further orders.
        return float(rdp.get_privacy_spent(orders=order, rdp=divergence, delta=delta)[0])


def compute_noise_multiplier(divergence: float, order: float, sample_rate: float, step_count: int) -> float:
    """Returns the least noise with which `step_count` steps spend at most `divergence`, or infinity."""

    def is_sufficient(noise: float) -> bool:
        return rdp.compute_rdp(q=sample_rate, noise_multiplier=noise, steps=step_count, orders=[order])[0] <= divergence

    lower, upper = MINIMUM_NOISE_MULTIPLIER, MAXIMUM_NOISE_MULTIPLIER
    if divergence <= 0 or not is_sufficient(upper):
        return math.inf
    for _ in range(BISECTION_COUNT):
        middle = math.sqrt(lower * upper)
        lower, upper = (lower, middle) if is_sufficient(middle) else (middle, upper)
    return upper


@functools.cache
def plan_noise(budget: Budget, sample_rate: float, step_count: int) -> tuple[float, float]:
    """Returns the least noise multiplier with which `step_count` steps meet `budget`, and the order that shows it."""
    return min(
        (compute_noise_multiplier(budget.compute_divergence_limit(order), order, sample_rate, step_count), order)
        for order in ORDERS
    )
