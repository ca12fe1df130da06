"""Counts the floating-point operations of matrix products, so that the clock's charges do not depend on the machine."""

import math
from collections.abc import Callable
from typing import Any

import torch
from torch.utils.flop_counter import FlopCounterMode

from sparsemerge.simulation.clock import RelativeCosts
from sparsemerge.simulation.member_batching import Batch, BatchedTrainer, OptimizerState
from sparsemerge.training.singular_values import shrink_singular_values
from sparsemerge.training.step_size import ROUND_ADAM_BETAS


def count_relative_costs(trainer: BatchedTrainer, batch: Batch, probe_tokens: torch.Tensor) -> RelativeCosts:
    """Compares one member's step on `batch`, one probe and one shrinkage with that step in plain coordinates."""
    adapters = trainer.layout.get_values()[None].to(trainer.device)
    state = OptimizerState.from_vector(adapters.new_zeros(2 * adapters.numel() + 1), ROUND_ADAM_BETAS)
    plain_count = _count_operations(BatchedTrainer(trainer.model, trainer.layout).compute_gradients, adapters, batch)
    trainer.run_step(adapters, [state], batch, [0.0])  # The first step also decodes the preconditioner.
    step_count = _count_operations(trainer.run_step, adapters, [state], batch, [0.0])
    probe_count = _count_operations(trainer.compute_predictions, adapters[0], probe_tokens)
    pairs = [(part, torch.zeros_like(part)) for _, part in trainer.layout.split_values(adapters[0])]
    shrinkage_count = _count_operations(shrink_singular_values, pairs)
    return RelativeCosts(step_count / plain_count - 1, probe_count / plain_count, shrinkage_count / plain_count)


def _count_operations(function: Callable[..., Any], *arguments: Any) -> int:
    formulas = {torch.ops.mkldnn._linear_pointwise: _count_linear} if torch.backends.mkldnn.is_available() else {}
    with FlopCounterMode(display=False, custom_mapping=formulas) as counter:
        function(*arguments)
    return counter.get_total_flops()


def _count_linear(input_shape: torch.Size, *_: Any, out_shape: torch.Size) -> int:
    """PyTorch has no formula for the oneDNN product of the frozen layers."""
    return 2 * math.prod(input_shape) * out_shape[-1]
