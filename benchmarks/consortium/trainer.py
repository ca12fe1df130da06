"""`sparsemerge-train` with one of the simulator's attacks, or with a held-out sample that suits a limited processor."""

import argparse
import os
import sys
from typing import Any

import numpy
import torch

from sparsemerge.agent.client import AgentClient, Task
from sparsemerge.commands.train import main
from sparsemerge.simulation.attacks import FALSE_REPORTS, apply_attack
from sparsemerge.training import contract_training


def install_attack(attack: str) -> None:
    """Makes every submission replace the delta or the reported divergence."""
    submit_delta, get_vector = AgentClient.submit_delta, AgentClient.get_vector
    replaced_ids = set()

    def get_version(client: AgentClient, name: str, *arguments: Any) -> Any:
        # The start point includes the amplified residual, and training from it would give no direction to invert.
        return get_vector(client, "version", *arguments)

    def submit_hostile_delta(client: AgentClient, task: Task, scale: float, **fields: Any) -> None:
        if task.id not in replaced_ids:  # The request is repeated after a failure.
            replaced_ids.add(task.id)
            values = numpy.fromfile(task.result_path, numpy.int8 if scale else numpy.float32)
            delta = torch.from_numpy(values).float() * (scale or 1)
            apply_attack(attack, delta, run_seed=0, member_seed=int.from_bytes(os.urandom(4)))
            delta.numpy().tofile(task.result_path)
        fields["version_divergence"] = FALSE_REPORTS.get(attack, fields["version_divergence"])
        submit_delta(client, task, **fields)

    AgentClient.submit_delta, AgentClient.get_vector = submit_hostile_delta, get_version


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--attack")
    parser.add_argument("--evaluation-tokens", type=int, default=contract_training.EVALUATION_TOKEN_COUNT)
    options, sys.argv[1:] = parser.parse_known_args()
    contract_training.EVALUATION_TOKEN_COUNT = options.evaluation_tokens
    if options.attack:
        install_attack(options.attack)
    main()
