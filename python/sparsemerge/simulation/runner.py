"""Sets up a simulation and runs its arms."""

import contextlib
import dataclasses
import json
import logging
import os
import tempfile
from pathlib import Path
from typing import Any

import torch
from peft import PeftModel
from transformers import PreTrainedTokenizerBase

from sparsemerge.agent.tensor_files import write_tensor
from sparsemerge.simulation.alone import compare_with_training_alone
from sparsemerge.simulation.baselines import run_baseline
from sparsemerge.simulation.canaries import Canaries, CanaryAudit
from sparsemerge.simulation.centralized import run_centralized_baseline
from sparsemerge.simulation.dataset import Dataset
from sparsemerge.simulation.dataset_cache import load_cached_dataset
from sparsemerge.simulation.experiment import Experiment
from sparsemerge.simulation.initial_version import broadcast_directory, create_adapter_directory
from sparsemerge.simulation.machines import MachineGroup
from sparsemerge.simulation.options import (
    BASELINE_NAMES,
    CENTRALIZED_NAMES,
    TASK_TYPES,
    WHITENED_NAMES,
    SimulationOptions,
)
from sparsemerge.simulation.population import create_members
from sparsemerge.simulation.report import check_initial_loss, create_report, get_report_key, read_baselines
from sparsemerge.simulation.shared_model import choose_shared_dtype, prepare_shared_model
from sparsemerge.simulation.sparse import run_sparse_arm
from sparsemerge.simulation.workers import WorkerPool
from sparsemerge.training.examples import encode_public_text
from sparsemerge.training.hardware import choose_attention
from sparsemerge.training.layout import AdapterLayout
from sparsemerge.training.models import create_lora_config, load_model, load_tokenizer
from sparsemerge.training.saved_adapter import read_coordinate_map, read_plain_values

logger = logging.getLogger(__name__)

ADAPTER_NAME = "adapter"


def run_simulation(options: SimulationOptions) -> dict[str, Any] | None:
    """Runs every requested arm. Returns the report on machine 0, and None on the other machines."""
    baselines = read_baselines(options.baseline_report, options) if options.baseline_report else {}
    torch.set_num_threads(1)  # An OpenMP thread pool does not survive the fork of the workers.
    os.environ.setdefault("TOKENIZERS_PARALLELISM", "true")  # Silences the warning at fork; workers never tokenize.
    tokenizer = load_tokenizer(options.base_model)
    tokenizer.pad_token = tokenizer.pad_token or tokenizer.eos_token
    dataset = load_cached_dataset(options, tokenizer)
    members = create_members(options, len(dataset.train))
    canaries = Canaries.generate_canaries(options, dataset, tokenizer) if options.canaries else None
    if canaries:
        dataset, members = canaries.insert_into(dataset, members)
    # Dealing the members out by speed gives every machine the same amount of training.
    local_members = sorted(members, key=lambda member: member.speed)[options.machine_index :: options.machine_count]
    model = create_model(options, dataset, tokenizer)
    plain_values = AdapterLayout(model).get_values()
    needs_adapter = not options.baseline_only or any(name in WHITENED_NAMES for name in options.baseline or [])

    for parent_directory in (options.work_directory, options.output_directory):
        if parent_directory:
            parent_directory.mkdir(parents=True, exist_ok=True)
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory("", "sparsemerge-", options.work_directory)))
        adapter_directory = directory / ADAPTER_NAME
        if needs_adapter and options.machine_index == 0:
            create_adapter_directory(options, model, tokenizer, adapter_directory)
        prepare_shared_model(model)
        model.to(choose_shared_dtype(model, options.precision, encode_public_text(tokenizer, options.sequence_length)))
        workers = stack.enter_context(
            contextlib.closing(WorkerPool(options, dataset, model, local_members, adapter_directory))
        )
        machines = stack.enter_context(contextlib.closing(MachineGroup(options)))
        initial_values, layout = plain_values, AdapterLayout(model)
        if needs_adapter:
            broadcast_directory(machines, adapter_directory)
            coordinate_map = read_coordinate_map(adapter_directory, layout)
            initial_values = coordinate_map.invert_values(layout, read_plain_values(adapter_directory, layout))
        experiment = Experiment(options, dataset, members, local_members, initial_values, directory, workers, machines)
        report = _run_arms(experiment, plain_values, baselines, canaries)
    if options.output_directory:
        (options.output_directory / "report.json").write_text(json.dumps(report, indent=1))
    return report if options.machine_index == 0 else None


def _run_arms(
    experiment: Experiment, plain_values: torch.Tensor, baselines: dict[str, Any], canaries: Canaries | None
) -> dict[str, Any]:
    """Returns the report. Baselines without a map start from `plain_values`, as PEFT initialized them."""
    options, dataset, workers = experiment.options, experiment.dataset, experiment.workers
    initial_path = experiment.directory / "initial.f32"
    write_tensor(initial_path, experiment.initial_values)
    base_losses = experiment.evaluate_examples(initial_path, dataset.validation)
    initial = {**experiment.evaluate_test_split(initial_path), "validation_loss": float(base_losses.mean())}
    if options.baseline_report:
        check_initial_loss(options.baseline_report, initial["loss"])
    logger.info(
        "%d parameters; %d %s workers; validation_loss %.6g",
        *(len(plain_values), workers.worker_count, workers.dtype, initial["validation_loss"]),
    )
    audit = CanaryAudit(experiment, canaries) if canaries else None
    sparse = (
        None
        if options.baseline_only
        else run_sparse_arm(experiment, experiment.directory / ADAPTER_NAME, base_losses, audit)
    )
    plain_workers = workers.select_plain_coordinates()
    plain_experiment = dataclasses.replace(experiment, initial_values=plain_values, workers=plain_workers)
    for name in BASELINE_NAMES:
        if name in (options.baseline or []):
            arm = experiment if name in WHITENED_NAMES else plain_experiment
            baselines[get_report_key(name)] = (
                run_centralized_baseline(arm, name, sparse["token_count"] if sparse else None)
                if name in CENTRALIZED_NAMES
                else run_baseline(arm, name)
            )
    report = create_report(experiment, initial, sparse, baselines)
    if audit and sparse:
        report |= audit.create_report(initial_path, report["privacy"]["delta"] if report["privacy"] else 0)
    if "alone" in (options.baseline or []):
        alone = compare_with_training_alone(experiment, initial_path, report["sparse"]["step_counts"])
        report |= {"better_than_alone_fraction": alone.pop("better_than_alone_fraction"), "alone": alone}
    return report


def create_model(options: SimulationOptions, dataset: Dataset, tokenizer: PreTrainedTokenizerBase) -> PeftModel:
    """Returns the base model with the LoRA adapter that --seed initializes."""
    attention = choose_attention(torch.device("cuda" if torch.cuda.device_count() else "cpu"), options.sequence_length)
    model_options: dict[str, Any] = {"dtype": torch.float32, "attn_implementation": attention}
    if dataset.label_count:
        model_options |= {"num_labels": dataset.label_count, "pad_token_id": tokenizer.pad_token_id}
    torch.manual_seed(options.seed)
    return load_model(options.base_model, create_lora_config(options.rank, TASK_TYPES[options.task]), **model_options)
