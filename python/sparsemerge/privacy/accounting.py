"""Converts between (epsilon, delta), Renyi divergence and noise, with Opacus's RDP analysis.

Each round's noise and batch size depend on the rounds before it. Composition under such adaptive choices is valid for
the Renyi divergence of one order that is fixed in advance (Feldman and Zrnic, 2021), so each budget has its own order.
"""

import functools
import math

from sparsemerge.privacy.budget import ORDERS, Budget
from sparsemerge.privacy.library import rdp

MINIMUM_NOISE_MULTIPLIER, MAXIMUM_NOISE_MULTIPLIER = 0.05, 1e5
BISECTION_COUNT = 20


def compute_divergences(sample_rate: float, noise_multiplier: float, step_count: int) -> dict[float, float]:
    """Returns what `step_count` steps spend at each of ORDERS."""
    values = rdp.compute_rdp(q=sample_rate, noise_multiplier=noise_multiplier, steps=step_count, orders=ORDERS)
    return dict(zip(ORDERS, values.tolist(), strict=True))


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
