"""Real trainers and the simulator, each through its own cluster, learn the same adapter from the same batches."""

import dataclasses
import json
import subprocess
import sys

import pytest
import torch
from consortium import TIMEOUT_SECONDS
from transformers import AutoTokenizer

from sparsemerge import Member
from sparsemerge.process_pool import create_process_pool
from sparsemerge.simulation.dataset_cache import load_cached_dataset
from sparsemerge.simulation.initial_version import create_adapter_directory
from sparsemerge.simulation.options import SimulationOptions
from sparsemerge.simulation.population import create_members
from sparsemerge.simulation.runner import create_model
from sparsemerge.simulation.sampling import select_batch_rows
from sparsemerge.training import rounds
from sparsemerge.training.examples import Example
from sparsemerge.training.language_model import ModelOptions, load_trainer
from sparsemerge.training.layout import AdapterLayout
from sparsemerge.training.saved_adapter import read_plain_values

SETTINGS = {"rounds": 6, "deadline_seconds": 86400}
FINE_GRID = {"learning.compression": 8, "learning.step_ratio": 0.05}
# The real time of probes is negligible beside a step of this virtual length.
STEP_SECONDS = 1e9


def run_simulator(options):
    values = {field.name: getattr(options, field.name) for field in dataclasses.fields(options)}
    flags = [f"--set={item}" for item in values.pop("set")]
    flags += [f"--{name.replace('_', '-')}={value}" for name, value in values.items() if value]
    command = [sys.executable, "-m", "sparsemerge.commands.simulate", "--json", *flags]
    return json.loads(subprocess.check_output(command, timeout=TIMEOUT_SECONDS))


class VirtualClock:
    seconds = 0

    def monotonic(self):
        return self.seconds


def replace_timing(step_counts):
    """Each round has time for the simulator's steps, and its task and version arrive during the first of them."""

    class SynchronousPipeline(rounds.Pipeline):
        def receive_task(self, is_required=True):
            super().receive_task()
            self.wait_for_vectors(self.task.version)
            return True

        def get_remaining_seconds(self):
            return STEP_SECONDS * sum(step_counts[: self.task.round]) + TIMEOUT_SECONDS - rounds.time.seconds

    rounds.Pipeline, rounds.time = SynchronousPipeline, VirtualClock()
    return rounds.time


def run_trainer(member_directory, options, simulated_member, tokens, step_counts):
    """The model, optimizer and round loop of `sparsemerge-train`, on the simulated member's batches."""
    clock = replace_timing(step_counts)
    with Member(member_directory) as member:
        model_options = ModelOptions(device="cpu", precision="float32")
        trainer, tokenizer = load_trainer(member.get_adapter_config(), member.get_trainer_settings(), model_options)
        for current_round in member.iterate_rounds(trainer.model, tokenizer):
            if options.step_seconds and current_round.number == 1:  # The preconditioner arrives during that round.
                factors, member.coordinate_map.preconditioner_factors = member.coordinate_map.preconditioner_factors, {}
            elif options.step_seconds:
                member.coordinate_map.preconditioner_factors = factors
            for _ in current_round.iterate_steps():
                batch_index = round(clock.seconds / STEP_SECONDS)
                rows = select_batch_rows(simulated_member.rows, options.seed, batch_index, options.batch_size)
                clock.seconds += STEP_SECONDS
                trainer.run_step([Example(row, row) for row in tokens[rows].tolist()], current_round.learning_rate)
            current_round.epoch_count = clock.seconds / STEP_SECONDS * options.batch_size / len(simulated_member.rows)


# Relative to the distance that the adapter moves in the run. Step sizes that apply one step too early give 0.07.
# On the default grid, so does one value that another processor rounds the other way.
@pytest.mark.parametrize(("grid", "maximum_distance"), [(FINE_GRID, 0.02), ({}, 0.15)], ids=["fine", "default"])
@pytest.mark.parametrize(
    ("workload", "schedule"),
    [
        pytest.param({"members": 2, "local_steps": 12}, {"local_steps": 12}, id="blocking"),
        # A modeled step outlasts the transfers, and a probe takes under 5% of a round, as it does in real time.
        pytest.param(
            {"members": 1, "batch_size": 32, "step_seconds": 4000},
            {"training_seconds": 14000, "local_steps": 0},
            id="pipelined",
        ),
    ],
)
def test_trainers_and_simulator_learn_the_same_adapter(
    consortium, base_directory, contracts_directory, tmp_path, workload, schedule, grid, maximum_distance
):
    member_count = workload["members"]
    settings = {**SETTINGS, **grid, **schedule, "minimum_members": member_count, "minimum_updates": member_count}
    options = SimulationOptions(
        data=contracts_directory,
        base_model=str(base_directory),
        output_directory=tmp_path / "simulation",
        precision="float32",
        rank=8,
        compute_spread=1,
        sequence_length=32,
        evaluation_tokens=256,
        workers=1,
        set=[f"{key}={value}" for key, value in settings.items()],
        **workload,
    )
    step_counts = [point["step_count"] // member_count for point in run_simulator(options)["sparse"]["curve"]]

    tokenizer = AutoTokenizer.from_pretrained(base_directory)
    dataset = load_cached_dataset(options, tokenizer)
    model = create_model(options, dataset, tokenizer)
    create_adapter_directory(options, model, tokenizer, tmp_path / "initial")
    members = create_members(options, len(dataset.train))
    directories = {member: consortium.enroll_member(member.name, member.contract_count) for member in members}
    consortium.create_run(tmp_path / "initial", **settings)
    with create_process_pool(member_count) as pool:
        futures = [
            pool.submit(run_trainer, directories[member], options, member, dataset.train.tokens, step_counts)
            for member in members
        ]
        for future in futures:
            future.result(TIMEOUT_SECONDS)

    initial, simulated, trained = (
        read_plain_values(directory, AdapterLayout(model))
        for directory in (
            tmp_path / "initial",
            options.output_directory / "adapter",
            consortium.export_adapter("--last"),
        )
    )
    assert torch.dist(trained, simulated) / torch.dist(initial, simulated) < maximum_distance
