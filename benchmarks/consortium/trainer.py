"""`sparsemerge-train` with one of the simulator's attacks, or prepared for a limited share of a processor."""

import argparse
import os
import sys
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy
import torch

from sparsemerge.agent.client import AgentClient, Task
from sparsemerge.commands.train import main
from sparsemerge.simulation.attacks import apply_attack
from sparsemerge.training import contract_training
from sparsemerge.training.examples import Example
from sparsemerge.training.language_model import LanguageModelTrainer

TIMED_STEP_COUNT = 3
# A virtual machine's first accesses to pages are slow, and the limit would multiply that. The allocator keeps them.
PREFAULTED_BYTES = 128 << 20


def install_attack(attack: str) -> None:
    """Makes every submission replace the delta."""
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
        submit_delta(client, task, **fields)

    AgentClient.submit_delta, AgentClient.get_vector = submit_hostile_delta, get_version


def install_calibration(path: Path) -> None:
    """Writes the processor time of a step to `path` before the first one, and shrinks the held-out sample."""
    run_step = LanguageModelTrainer.run_step

    def run_first_step(trainer: LanguageModelTrainer, examples: Sequence[Example], rate: float) -> torch.Tensor:
        LanguageModelTrainer.run_step = run_step
        torch.ones(PREFAULTED_BYTES, dtype=torch.uint8)
        for _ in range(TIMED_STEP_COUNT):
            start_time = time.process_time()
            trainer.compute_gradients(examples)
            trainer.optimizer.zero_grad()
        path.write_text(str(time.process_time() - start_time))
        return run_step(trainer, examples, rate)

    LanguageModelTrainer.run_step = run_first_step
    # The sample is sized for one second of a whole processor. This gives its minimum of one sequence.
    contract_training.EVALUATION_TOKEN_COUNT = 1


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--attack")
    parser.add_argument("--calibration-file", type=Path)
    options, sys.argv[1:] = parser.parse_known_args()
    if options.calibration_file:
        install_calibration(options.calibration_file)
    if options.attack:
        install_attack(options.attack)
    main()
