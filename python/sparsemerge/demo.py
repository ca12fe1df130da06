"""`python -m sparsemerge.demo`: trains a small consortium on a local cluster and shows the result."""

import argparse
import shutil
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import torch
from matplotlib.figure import Figure
from peft import PeftModel
from transformers import AutoModelForCausalLM

from sparsemerge.commands.entry_point import parse_positive_integer, run_entry_point
from sparsemerge.documents.sample_contracts import write_contracts
from sparsemerge.errors import SparsemergeError
from sparsemerge.process_pool import count_cores
from sparsemerge.simulation.dataset import load_dataset
from sparsemerge.simulation.options import SimulationOptions
from sparsemerge.simulation.runner import run_simulation
from sparsemerge.training.models import load_tokenizer

MEMBER_COUNT, ROUND_COUNT, SAMPLE_CONTRACT_COUNT = 16, 24, 400
EVALUATION_TOKEN_COUNT = 4096
# The simulator holds its contracts in memory, and a demo trains on far fewer than these.
CONTRACT_LIMIT = 1000
# The simulator evaluates in bfloat16 where the hardware has it, and the check is in float32.
LOSS_TOLERANCE = 0.01
MARKER_NAME = ".sparsemerge-demo"


def prepare_output_directory(directory: Path, data_paths: Sequence[Path]) -> None:
    """Empties the directory if an earlier demo wrote it."""
    for data_path in data_paths:
        if data_path.resolve().is_relative_to(directory.resolve()):
            raise SparsemergeError(f"--data {data_path} is inside {directory}, which the demo replaces; move the data")
    if (directory / MARKER_NAME).exists():
        shutil.rmtree(directory)
    elif directory.exists() and any(directory.iterdir()):
        raise SparsemergeError(f"{directory} has files that the demo did not write; choose another --output")
    directory.mkdir(parents=True, exist_ok=True)
    (directory / MARKER_NAME).touch()


def evaluate_exported_adapter(options: SimulationOptions, adapter_directory: Path) -> float:
    """Returns the test loss as computed by unmodified transformers and PEFT."""
    tokenizer = load_tokenizer(options.base_model)
    dataset = load_dataset(
        options.data, tokenizer, options.sequence_length, options.evaluation_tokens, False, CONTRACT_LIMIT
    )
    base_model = AutoModelForCausalLM.from_pretrained(options.base_model, dtype=torch.float32)
    model = PeftModel.from_pretrained(base_model, adapter_directory)
    with torch.no_grad():
        batches = torch.from_numpy(dataset.test.tokens).long().split(8)
        return sum(model(tokens, labels=tokens).loss.item() * len(tokens) for tokens in batches) / len(dataset.test)


def plot_loss(report: dict[str, Any], path: Path) -> None:
    """Plots the validation loss of the evaluated versions."""
    points = [{"round": 0, **report["initial"]}, *(p for p in report["sparse"]["curve"] if "validation_loss" in p)]
    figure = Figure(figsize=(7, 4), layout="constrained")
    axes = figure.subplots()
    axes.plot([point["round"] for point in points], [point["validation_loss"] for point in points], marker="o")
    title = f"{len(report['members'])} members, updates {report['upload_compression']:.0f}x smaller than float32"
    axes.set(title=title, xlabel="Round", ylabel="Validation loss (nats per token)")
    axes.locator_params("x", integer=True)
    axes.grid(alpha=0.3)
    figure.savefig(path, dpi=150)


def run_demo() -> None:
    """Runs the demo that the command line describes."""
    parser = argparse.ArgumentParser(prog="python -m sparsemerge.demo", description=__doc__)
    parser.add_argument("--output", type=Path, default=Path("demo-output"), help="directory for the results")
    parser.add_argument(
        "--data",
        type=Path,
        action="extend",
        nargs="+",
        default=[],
        help="your contracts; may be repeated (default: generated samples)",
    )
    parser.add_argument("--base-model", default=SimulationOptions.base_model, help="model name or directory")
    parser.add_argument("--rounds", type=parse_positive_integer, default=ROUND_COUNT, help="round count")
    arguments = parser.parse_args()
    prepare_output_directory(arguments.output, arguments.data)
    if not arguments.data:
        write_contracts(arguments.output / "contracts", SAMPLE_CONTRACT_COUNT)
    run_directory = arguments.output / "run"
    options = SimulationOptions(
        data=arguments.data or arguments.output / "contracts",
        contract_limit=CONTRACT_LIMIT,
        members=MEMBER_COUNT,
        rounds=arguments.rounds,
        base_model=arguments.base_model,
        size_spread=4,
        evaluation_tokens=EVALUATION_TOKEN_COUNT,
        evaluation_interval=2,
        workers=min(count_cores(), MEMBER_COUNT),
        output_directory=run_directory,
    )
    print(
        f"Training {options.base_model} with {MEMBER_COUNT} members, 3 coordinators and 4 aggregators.", file=sys.stderr
    )
    report = run_simulation(options)
    assert report is not None
    plot_loss(report, arguments.output / "loss.png")
    exported_loss = evaluate_exported_adapter(options, run_directory / "adapter")
    print(
        f"\nHeld-out loss before:  {report['initial_loss']:.3f}\n"
        f"Held-out loss after:   {report['final_loss']:.3f} ({exported_loss:.3f} with PeftModel.from_pretrained)\n"
        f"Largest update:        {report['upload_bytes_max']:,} bytes, against {4 * report['parameter_count']:,} "
        f"for dense float32 ({report['upload_compression']:.0f}x smaller)\n"
        f"Download per round:    {report['download_bytes_median']:,.0f} bytes, as a preview\n"
        f"Loss plot:             {arguments.output / 'loss.png'}\n"
        f"PEFT adapter:          {run_directory / 'adapter'}"
    )
    if not abs(exported_loss - report["final_loss"]) <= LOSS_TOLERANCE:
        raise SparsemergeError(f"the exported adapter's loss differs from the reported by more than {LOSS_TOLERANCE}")


if __name__ == "__main__":
    run_entry_point(run_demo)
