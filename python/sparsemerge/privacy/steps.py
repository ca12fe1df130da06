"""The batches and steps of a private round, for both the trainer and the simulator."""

import math
from collections.abc import Callable, Sequence

import torch

from sparsemerge.agent.client import Task
from sparsemerge.privacy.spending import RoundPlan, round_contract_count
from sparsemerge.privacy.step_size import choose_step_count, normalize_gradients


def compute_signal(plan: RoundPlan, contract_count: int) -> float:
    """Returns the expected batch size over the noise multiplier."""
    return plan.sample_rate * round_contract_count(contract_count) / plan.noise_multiplier


def choose_batches(
    task: Task,
    sequence_length: int,
    example_count: int,
    contract_count: int,
    plan_steps: Callable[[Task, int, int], RoundPlan | None],
) -> tuple[int, int]:
    """Returns the batch size and step count for `example_count` examples. `plan_steps` takes the task and those two."""
    plan = plan_steps(task, example_count, 1)
    step_count = choose_step_count(task, sequence_length, compute_signal(plan, contract_count)) if plan else 1
    step_count = min(step_count, task.local_steps or example_count, example_count)
    return min(example_count // step_count, math.ceil(round_contract_count(contract_count))), step_count


def apply_step(parameters: Sequence[torch.Tensor], noisy_gradients: list[torch.Tensor], learning_rate: float) -> None:
    """Takes one step of normalized SGD in place."""
    for parameter, gradient in zip(parameters, normalize_gradients(noisy_gradients), strict=True):
        parameter.detach().sub_(gradient, alpha=learning_rate)
