"""Prepares `sparsemerge-train` to run in forked processes that share one model, limit their speed, and may attack."""

import dataclasses
import itertools
import json
import os
import signal
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy
import torch
from activity import ActivitySampler
from peft import PeftConfig

from sparsemerge.agent.client import AgentClient, Task
from sparsemerge.commands import train
from sparsemerge.simulation.attacks import apply_attack
from sparsemerge.training import contract_training, coordinate_map
from sparsemerge.training.coordinate_map import CoordinateMap
from sparsemerge.training.examples import Example, encode_public_text
from sparsemerge.training.hardware import release_memory
from sparsemerge.training.language_model import ModelOptions, load_trainer
from sparsemerge.training.layout import AdapterLayout
from sparsemerge.training.probes import select_measured_tokens
from sparsemerge.training.rounds import Round
from sparsemerge.training.settings import TrainerSettings

# The first steps generate kernels and fault pages in, which a limited share would prolong. The last one is timed.
WARM_UP_STEP_COUNT = 3
# The least weight of the newest step in the moving average of the steps' processor time.
NEWEST_STEP_WEIGHT = 0.25
# Shorter slices of processor time would be spent mostly on refilling the caches.
SLICE_SECONDS, LATEST_WAKE_UP_SECONDS = 0.007, 0.1


class PreloadedTrainer:
    """Loads the model and tokenizer of the run's initial adapter, which forked processes then share."""

    def __init__(self, adapter_directory: Path, flags: list[str], has_small_share: bool) -> None:
        # Thread pools do not survive a fork.
        torch.set_num_threads(1)
        os.environ["TOKENIZERS_PARALLELISM"] = "false"
        self._flags, self._has_small_share = flags, has_small_share
        options = ModelOptions.from_arguments(train.create_parser().parse_args(["--data=", *flags]))
        config = dataclasses.replace(PeftConfig.from_pretrained(adapter_directory), inference_mode=False)
        fields = json.loads((adapter_directory / "sparsemerge.json").read_text())
        settings = TrainerSettings.from_specification({"trainer": fields})
        self._trainer, self._tokenizer = load_trainer(config, settings, options)
        tokens = encode_public_text(self._tokenizer, settings.sequence_length + 1)[0].tolist()
        self._examples = [Example(tokens, tokens)] * settings.batch_size
        self._probe_tokens = select_measured_tokens(torch.tensor(settings.probe_tokens))
        self._layout, map_path = AdapterLayout(self._trainer.model), adapter_directory / coordinate_map.FILE_NAME
        self._map = CoordinateMap.read_file(map_path, self._layout) if map_path.exists() else CoordinateMap({})
        self._step_seconds = self._warm_up_trainer()
        self._trainer.optimizer.state.clear()
        release_memory()

    def run_entry_point(
        self, member_flags: list[str], throttle: "Throttle", sampler: ActivitySampler, attack: str | None
    ) -> None:
        """Runs `sparsemerge-train`. Call it once, in a forked process."""

        def get_trainer(*_: object) -> tuple[object, object]:
            if self._has_small_share:
                self._step_seconds = self._warm_up_trainer()
                # The held-out sample equals four default steps, but 32 of this workload. This gives one sequence.
                contract_training.EVALUATION_TOKEN_COUNT = 1
            throttle.install_limit(self._step_seconds)
            sampler.start_sampling()
            return self._trainer, self._tokenizer

        contract_training.load_trainer = get_trainer
        if attack:
            install_attack(attack)
        sys.argv[1:] = [*member_flags, *self._flags]
        train.main()

    def _warm_up_trainer(self) -> float:
        """Returns the processor time of a step. The optimizer's state is left at its initial zeros."""
        with self._map.attach_to_model(self._trainer.model, self._layout):
            self._trainer.compute_mean_loss(self._examples)
            with torch.no_grad():
                self._trainer.model(input_ids=self._probe_tokens)
            for _ in range(WARM_UP_STEP_COUNT):
                start_time = time.thread_time()
                self._trainer.run_step(self._examples, learning_rate=0)
            seconds = time.thread_time() - start_time
        for state in self._trainer.optimizer.state.values():
            for tensor in state.values():
                tensor.zero_()
        return seconds


class Throttle:
    """Slows all work of a trainer's main thread, so that a step takes `step_seconds`, or runs at `speed` without that.

    The other threads only poll and copy, at intervals of wall-clock time. They run beside it, as on a second core.
    """

    def __init__(self, speed: float, step_seconds: float | None) -> None:
        self._speed, self._step_seconds = speed, step_seconds
        self._mean_seconds = self._thread_seconds = self._resume_time = 0.0

    def install_limit(self, initial_seconds: float) -> None:
        """Times all later steps of this process. The limit begins with the first."""
        iterate_steps = Round.iterate_steps
        weights = (max(NEWEST_STEP_WEIGHT, 1 / step_count) for step_count in itertools.count(1))

        def iterate_timed_steps(current_round: Round) -> Iterator[int]:
            for index in iterate_steps(current_round):
                if not self._mean_seconds:
                    self._mean_seconds, self._thread_seconds = initial_seconds, time.thread_time()
                    signal.signal(signal.SIGPROF, self._pause_thread)
                    signal.setitimer(signal.ITIMER_PROF, SLICE_SECONDS)
                start_time = time.thread_time()
                yield index
                self._mean_seconds += next(weights) * (time.thread_time() - start_time - self._mean_seconds)

        Round.iterate_steps = iterate_timed_steps

    def _pause_thread(self, *_: object) -> None:
        share = self._speed * self._mean_seconds / (self._step_seconds or self._mean_seconds)
        previous_seconds, self._thread_seconds = self._thread_seconds, time.thread_time()
        # A late wake-up is compensated, but an idle thread accumulates no credit.
        self._resume_time = max(self._resume_time, time.monotonic() - LATEST_WAKE_UP_SECONDS)
        self._resume_time += (self._thread_seconds - previous_seconds) / share
        time.sleep(max(0, self._resume_time - time.monotonic()))
        signal.setitimer(signal.ITIMER_PROF, SLICE_SECONDS)


def install_attack(attack: str) -> None:
    """Makes every submission replace the delta."""
    submit_delta, get_vector = AgentClient.submit_delta, AgentClient.get_vector
    replaced_ids = set()

    def get_version(client: AgentClient, name: str, *arguments: Any) -> Any:
        # The start point includes the amplified residual, and training from it would give no direction to invert.
        return get_vector(client, "preview", *arguments)

    def submit_hostile_delta(client: AgentClient, task: Task, scale: float, **fields: Any) -> None:
        if task.id not in replaced_ids:  # The request is repeated after a failure.
            replaced_ids.add(task.id)
            values = numpy.fromfile(task.result_path, numpy.int8 if scale else numpy.float32)
            delta = torch.from_numpy(values).float() * (scale or 1)
            apply_attack(attack, delta, run_seed=0, member_seed=int.from_bytes(os.urandom(4)))
            delta.numpy().tofile(task.result_path)
        submit_delta(client, task, **fields)

    AgentClient.submit_delta, AgentClient.get_vector = submit_hostile_delta, get_version
