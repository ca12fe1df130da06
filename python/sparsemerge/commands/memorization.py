"""`sparsemerge-memorization`: tests how much of a firm's own text an adapter completes."""

import argparse
import contextlib
import functools
import itertools
import json
from pathlib import Path
from typing import Any

import jinja2
from tqdm import tqdm
from transformers import PreTrainedTokenizerBase

from sparsemerge.agent.proxy import use_member_proxy
from sparsemerge.commands.entry_point import parse_positive_integer, run_entry_point
from sparsemerge.commands.train import add_hardware_arguments, add_run_arguments
from sparsemerge.documents.contracts import Contract
from sparsemerge.documents.listing import list_files
from sparsemerge.errors import SparsemergeError
from sparsemerge.redaction.memorization import GROUP_LIMITS, complete_probe, sample_probes, summarize_completions
from sparsemerge.run_directory import get_run_directory
from sparsemerge.training.base_model import use_base_model
from sparsemerge.training.language_model import ModelOptions
from sparsemerge.training.saved_adapter import load_saved_trainer, read_plain_values

PRINTED_FINDING_COUNT, PRINTED_CONTEXT_LENGTH = 20, 50


def create_parser() -> argparse.ArgumentParser:
    """Returns the command's parser."""
    parser = argparse.ArgumentParser(
        prog="sparsemerge-memorization",
        description="Prompt an adapter and its base model with the text before figures, names and passages of your "
        "contracts, and count the exact completions. Nothing leaves this machine.",
        epilog="It reads the original files, without exclusions or redactions. Its output quotes them.",
    )
    parser.add_argument("--data", type=Path, action="append", required=True, help="contracts; may be repeated")
    add_run_arguments(parser)
    parser.add_argument("--adapter", type=Path, help="directory of a PEFT adapter (default: the run's result)")
    parser.add_argument(
        "--samples",
        type=parse_positive_integer,
        default=100,
        metavar="N",
        help="largest number of prompts for each row of the report (default: %(default)s)",
    )
    parser.add_argument("--json", action="store_true", help="print the counts and every completion as JSON")
    parser.add_argument("--base-model", help="local copy of the adapter's base model (default: download it by name)")
    add_hardware_arguments(parser)
    return parser


def measure_memorization(arguments: argparse.Namespace) -> dict[str, Any]:
    """Returns the result of summarize_completions."""
    directory = arguments.adapter or get_run_directory(arguments.directory, arguments.experiment) / "adapter"
    if not (directory / "adapter_model.safetensors").exists():
        raise SparsemergeError(
            f"{directory} has no adapter; pass --adapter, or run sparsemerge-train until the run ends"
        )
    if missing_paths := [path for path in arguments.data if not path.exists()]:
        raise SparsemergeError(f"--data {missing_paths[0]} does not exist")
    trainer, tokenizer, settings, layout = load_saved_trainer(directory, ModelOptions.from_arguments(arguments))
    layout.load_values(read_plain_values(directory, layout))
    paths = itertools.chain.from_iterable(map(list_files, arguments.data))
    if not (probes := sample_probes(paths, functools.partial(_render_text, tokenizer), arguments.samples)):
        raise SparsemergeError("--data has no figure, name or sentence to test; check it and the messages above")
    model = trainer.model.eval()

    def complete_probes(description: str) -> list[Any]:
        progress = tqdm(probes, description, disable=None, leave=False)
        return [complete_probe(model, tokenizer, probe, settings.sequence_length) for probe in progress]

    with use_base_model(model):
        base = complete_probes("base model")
    return summarize_completions(probes, base, complete_probes("adapter"))


def _render_text(tokenizer: PreTrainedTokenizerBase, contract: Contract) -> str:
    """Returns the text as training sees it. A model without a suitable chat template gets the plain messages."""
    record = contract.training_record
    if "messages" not in record:
        return record["text"] if "text" in record else record["prompt"] + record["completion"]
    with contextlib.suppress(ValueError, jinja2.TemplateError):
        return tokenizer.apply_chat_template(record["messages"], tokenize=False)
    return "\n".join(message["content"] for message in record["messages"])


def format_report(report: dict[str, Any]) -> str:
    """Quotes the contracts as JSON strings, so that their control characters cannot act on a terminal."""
    labels = {
        low: f"{low} to {high - 1}" if high > low + 1 else str(low) for low, high in itertools.pairwise(GROUP_LIMITS)
    }
    row = "{:<10}{:<14}{:>8}{:>12}{:>9}{:>14}".format
    lines = ["Exact completions:", row("Kind", "In contracts", "Tested", "Base model", "Adapter", "Only adapter")]
    for group in report["groups"]:
        count = group["minimum_contract_count"]
        numbers = (group[name] for name in ("tested", "base_model", "adapter", "only_adapter"))
        lines.append(row(group["kind"], labels.get(count, f"{count} or more"), *numbers))
    if completed := report["completed"]:
        lines.append(f"\nOnly the adapter completes {len(completed)} prompts; --json lists them all.")
    for item in completed[:PRINTED_FINDING_COUNT]:
        context, target, path = (
            json.dumps(text, ensure_ascii=not text.isprintable())
            for text in (item["context"][-PRINTED_CONTEXT_LENGTH:], item["target"], item["path"])
        )
        lines.append(
            f"{target} after {context}\n    probability {item['adapter_probability']:.2g}, base model "
            f"{item['base_probability']:.2g}; in {item['contract_count']} contract(s), such as {path}"
        )
    return "\n".join(lines)


def run_measurement() -> None:
    """Runs the test that the command line describes."""
    arguments = create_parser().parse_args()
    use_member_proxy(arguments.directory)
    report = measure_memorization(arguments)
    print(json.dumps(report) if arguments.json else format_report(report))


def main() -> None:
    """The console script."""
    run_entry_point(run_measurement)
