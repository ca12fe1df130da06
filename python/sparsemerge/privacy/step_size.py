"""The size and number of private steps. journal/private-step-size.md has the measurements behind the values.

A private step is normalized SGD, because AdamW's momentum would add to the residual's delay. As with AdamW, a learning
rate is the root mean square of a step. That is nearly all noise, so a larger batch needs a lower rate.
"""

import math

import torch

from sparsemerge.agent.client import Task

# A stable step is this multiple of the mean unit gradient, over the square root of the sequence length.
STABLE_STEP_SIZE = 48
# The gain of a run without privacy is up to this many times that of a private run.
ORDINARY_GAIN_RATIO = 3
# In such a run, the limit on the noise leaves this share of the run's rate, so that a delta still reaches its grid.
MINIMUM_ORDINARY_RATE_SHARE = 0.1
# The root mean square of a round's noise. Step-size control lowers it further for a sensitive model.
MAXIMUM_ROUND_NOISE = 0.025
# Below this batch size per unit of noise multiplier, that limit falls in proportion, or noise would damage the model.
FULL_RATE_SIGNAL = 50
# Fewer members average less noise away and get no lower gain, so each of them needs proportionally more signal.
FULL_RATE_MEMBER_COUNT = 16
# A round takes as many stable steps as keep the root mean square of its noise at this value.
EXPECTED_ROUND_NOISE = 0.015


def normalize_gradients(gradients: list[torch.Tensor]) -> list[torch.Tensor]:
    """Scales the noisy `gradients` in place to a joint root mean square of 1, and returns them."""
    rms = torch.nn.utils.get_total_norm(gradients).item() / math.sqrt(sum(map(torch.numel, gradients)))
    return [gradient.div_(rms or 1) for gradient in gradients]


def compute_learning_rate(task: Task, sequence_length: int, step_count: int, signal: float) -> float:
    """Returns the rate for `step_count` steps whose batch size is `signal` times their noise multiplier.

    It is the task's if the operator has set it or the run has no coordinate map.
    """
    if not _is_rate_derived(task):
        return task.learning_rate
    stable_rate = _compute_stable_rate(sequence_length, signal)
    member_share = min(1, task.roster_count / FULL_RATE_MEMBER_COUNT) or 1  # An earlier agent omits the count.
    noise_limit = MAXIMUM_ROUND_NOISE * min(step_count**-0.5, member_share * signal / FULL_RATE_SIGNAL)
    if not task.privacy:
        noise_limit = max(MINIMUM_ORDINARY_RATE_SHARE * task.learning_rate, noise_limit / ORDINARY_GAIN_RATIO)
        return min(task.learning_rate, stable_rate / (ORDINARY_GAIN_RATIO * step_count), noise_limit)
    return min(stable_rate, max(task.learning_rate / math.sqrt(step_count), noise_limit))


def choose_step_count(task: Task, sequence_length: int, signal: float) -> int:
    """Returns the number of steps among which to divide a round whose single batch would have this `signal`."""
    if not (task.privacy and _is_rate_derived(task)):
        return 1
    return max(1, round((EXPECTED_ROUND_NOISE / _compute_stable_rate(sequence_length, signal)) ** (2 / 3)))


def _is_rate_derived(task: Task) -> bool:
    return bool(task.local_divergence and task.coordinate_map_path)


def _compute_stable_rate(sequence_length: int, signal: float) -> float:
    return STABLE_STEP_SIZE / (math.sqrt(sequence_length) * signal) if signal else math.inf
