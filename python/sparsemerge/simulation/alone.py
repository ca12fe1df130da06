"""`--baseline alone`: each member adapts the final version, and trains by itself for as many steps in all."""

from pathlib import Path
from typing import Any

import numpy as np
import torch

from sparsemerge.simulation.experiment import Experiment
from sparsemerge.simulation.member_learner import MODEL_NAMES


def compare_with_training_alone(experiment: Experiment, initial_path: Path, step_counts: list[int]) -> dict[str, Any]:
    """Returns the report's `alone`. Each loss is on a member's own test contracts, or the mean over honest members."""
    losses = np.zeros((len(experiment.members), len(MODEL_NAMES)))
    local_members = [member for member in experiment.local_members if not member.is_hostile]
    local_step_counts = {member: step_counts[member.index] for member in local_members}
    results = experiment.workers.compare_members(local_step_counts, initial_path, experiment.final_path)
    for member, member_losses in results:
        losses[member.index] = member_losses
    experiment.machines.sum_tensor(torch.from_numpy(losses))
    keys = [f"{name}_loss" for name in MODEL_NAMES]
    members = {
        member.name: dict(zip(keys, losses[member.index].tolist(), strict=True))
        for member in experiment.members
        if not member.is_hostile
    }
    better_count = sum(member["adapted_loss"] < member["alone_loss"] for member in members.values())
    return {
        "better_than_alone_fraction": better_count / len(members),
        **{key: float(np.mean([member[key] for member in members.values()])) for key in keys},
        "members": members,
    }
