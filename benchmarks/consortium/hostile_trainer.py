"""`sparsemerge-train` with one of the simulator's attacks. Usage: hostile_trainer.py ATTACK FLAGS..."""

import dataclasses
import os
import sys

import numpy
import torch

from sparsemerge.agent.client import Task
from sparsemerge.commands.train import main
from sparsemerge.simulation.attacks import FALSE_REPORTS, apply_attack
from sparsemerge.training.shared_agent import SharedAgent


def install_attack(attack: str) -> None:
    """Makes every hand-over replace the delta or the reported divergence."""
    submit_delta, wait_for_task = SharedAgent.submit_delta, SharedAgent.wait_for_task

    def wait_for_hostile_task(agent: SharedAgent, previous: Task | None) -> Task:
        # The start point includes the amplified residual, and training from it would give no direction to invert.
        task = wait_for_task(agent, previous)
        return dataclasses.replace(task, start_path=task.version_path)

    def submit_hostile_delta(agent: SharedAgent, task: Task, step_count: int, version_divergence: float) -> bool:
        delta = torch.from_numpy(numpy.memmap(task.result_path, numpy.float32, mode="r+"))
        apply_attack(attack, delta, run_seed=0, member_seed=int.from_bytes(os.urandom(4)))
        return submit_delta(agent, task, step_count, FALSE_REPORTS.get(attack, version_divergence))

    SharedAgent.submit_delta, SharedAgent.wait_for_task = submit_hostile_delta, wait_for_hostile_task


if __name__ == "__main__":
    install_attack(sys.argv.pop(1))
    main()
