"""The baseline without a consortium: AdamW on the pooled data of the honest members."""

import dataclasses
from pathlib import Path
from typing import Any

import numpy as np
import torch

from sparsemerge.agent.tensor_files import write_tensor
from sparsemerge.simulation.baselines import get_baseline_settings
from sparsemerge.simulation.clock import BaselineSchedule
from sparsemerge.simulation.dataset import Examples
from sparsemerge.simulation.experiment import Experiment, LearningCurve
from sparsemerge.simulation.sampling import select_batch_rows

# The steps are divided into this many rounds, which are the unit of the warm-up and of the curve.
ROUND_COUNT = 40


def run_centralized_baseline(experiment: Experiment, name: str, sparse_token_count: int | None) -> dict[str, Any]:
    """Trains on --baseline-tokens, or else on as many tokens as the sparse arm. Returns its part of the report."""
    options, settings = experiment.options, get_baseline_settings(name, experiment.options)
    token_count = options.baseline_tokens or sparse_token_count or _count_dense_tokens(experiment)
    batch_size = options.baseline_batch_size
    step_count = max(1, round(token_count / (batch_size * options.sequence_length)))
    round_count = min(ROUND_COUNT, step_count)
    pooled_rows = np.concatenate([member.rows for member in experiment.members if not member.is_hostile])
    adapter, path = experiment.initial_values.clone(), experiment.directory / "baseline.f32"
    write_tensor(path, adapter)
    optimizer = torch.optim.AdamW([adapter], betas=(settings.adam_beta1, settings.adam_beta2), weight_decay=0)
    curve = LearningCurve(experiment, name, round_count, batch_size)
    for round_index, steps in enumerate(np.array_split(np.arange(step_count), round_count)):
        for step in steps.tolist():
            schedule_factor = settings.compute_server_step(1 + ROUND_COUNT * step / step_count, ROUND_COUNT)
            optimizer.param_groups[0]["lr"] = settings.learning_rate * schedule_factor
            rows = pooled_rows[select_batch_rows(range(len(pooled_rows)), options.seed, step, batch_size)]
            adapter.grad = _compute_mean_gradient(experiment, path, experiment.dataset.train.select_rows(rows))
            optimizer.step()
            write_tensor(path, adapter)
        curve.record_round(path, round_index == round_count - 1, step_count=len(steps))
    settings_report = {**dataclasses.asdict(settings), "batch_size": batch_size}
    return {**curve.summarize_arm(path), "modeled_seconds": None, "settings": settings_report}


def _count_dense_tokens(experiment: Experiment) -> int:
    options = experiment.options
    schedule = BaselineSchedule.from_options(options, has_overlap=False)
    step_count = sum(
        schedule.plan_steps(member, round_index + 1).step_count
        for member in experiment.members
        if not member.is_hostile
        for round_index in range(schedule.round_count)
    )
    return step_count * options.batch_size * options.sequence_length


def _compute_mean_gradient(experiment: Experiment, adapter_path: Path, examples: Examples) -> torch.Tensor:
    """Each machine computes its share of the batch."""
    machines = experiment.machines
    share = examples.select_rows(np.arange(machines.index, len(examples), machines.count))
    gradient = sum(
        experiment.workers.compute_gradient_sums(adapter_path, share), torch.zeros_like(experiment.initial_values)
    )
    return machines.sum_tensor(gradient) / len(examples)
