"""`sparsemerge-create-adapter`: writes the adapter directory from which an operator starts a run."""

import argparse
import itertools
import logging
from pathlib import Path

from sparsemerge.commands.entry_point import parse_positive_integer, run_entry_point
from sparsemerge.commands.train import add_hardware_arguments
from sparsemerge.documents.contracts import Problem, read_contracts
from sparsemerge.initial_adapter import save_initial_adapter
from sparsemerge.training.adapter_creation import check_output_directory
from sparsemerge.training.language_model import ModelOptions, load_trainer
from sparsemerge.training.layout import AdapterLayout
from sparsemerge.training.models import create_lora_config
from sparsemerge.training.settings import RECORD_KINDS, TrainerSettings, list_record_kinds

logger = logging.getLogger(__name__)

DOCUMENT_LIMIT = 256


def parse_objective(text: str) -> str:
    """Returns the objective with its kinds of records in a fixed order, because a member's policy compares its name."""
    if unknown := set(kinds := list_record_kinds(text)) - set(RECORD_KINDS):
        raise argparse.ArgumentTypeError(f"{unknown.pop()!r} is not one of {', '.join(RECORD_KINDS)}")
    return "+".join(sorted(kinds, key=RECORD_KINDS.index))


def create_parser() -> argparse.ArgumentParser:
    """Returns the command's parser."""
    parser = argparse.ArgumentParser(
        prog="sparsemerge-create-adapter",
        description="Create a LoRA adapter on the linear layers of a causal language model, for `run create`.",
    )
    parser.add_argument("--base-model", required=True, help="Hugging Face model name or directory")
    parser.add_argument("--revision", help="branch, tag or commit of the model; members load the same commit (main)")
    parser.add_argument(
        "--objective",
        type=parse_objective,
        default="text",
        help=f"kind of records that members train on: {', '.join(RECORD_KINDS)}, or several as in text+chat (text)",
    )
    parser.add_argument("--output", type=Path, required=True, help="new directory")
    for flag, default, description in (
        ("--rank", 32, "LoRA rank"),
        ("--sequence-length", TrainerSettings.sequence_length, "tokens per sequence at the members"),
        ("--batch-size", TrainerSettings.batch_size, "sequences per step at the members"),
    ):
        parser.add_argument(flag, type=parse_positive_integer, default=default, help=f"{description} ({default})")
    parser.add_argument("--no-calibration", action="store_true", help="train in plain coordinates, which learns slower")
    parser.add_argument(
        "--public-text", type=Path, help="public documents to calibrate on (default: text that the base model writes)"
    )
    parser.add_argument(
        "--no-rehearsal",
        action="store_true",
        help="let training change the answers of an instruction-tuned model freely",
    )
    parser.add_argument(
        "--answer-divergence",
        type=float,
        default=TrainerSettings.answer_divergence,
        metavar="NATS",
        help="how far those answers may move from the base model's, per token (%(default)s)",
    )
    add_hardware_arguments(parser)
    return parser


def read_documents(path: Path) -> str:
    """Returns the text of the first DOCUMENT_LIMIT documents in `path`."""
    texts = []
    for item in itertools.islice(read_contracts(path), DOCUMENT_LIMIT):
        if isinstance(item, Problem):
            logger.warning("%s", item)
        else:
            texts.append(item.text)
    return "\n\n".join(texts)


def create_adapter() -> None:
    """Creates the adapter that the command line describes."""
    arguments = create_parser().parse_args()
    config = create_lora_config(arguments.rank, "CAUSAL_LM")
    config.revision = arguments.revision
    check_output_directory(arguments.output)
    settings = TrainerSettings(arguments.sequence_length)
    trainer, tokenizer = load_trainer(config, settings, ModelOptions.from_arguments(arguments))
    model = trainer.model
    save_initial_adapter(
        model,
        tokenizer,
        arguments.output,
        sequence_length=arguments.sequence_length,
        batch_size=arguments.batch_size,
        objective=arguments.objective,
        calibrate=not arguments.no_calibration,
        public_text=read_documents(arguments.public_text) if arguments.public_text else None,
        rehearse=not arguments.no_rehearsal,
        answer_divergence=arguments.answer_divergence,
    )
    print(f"Wrote an adapter of {AdapterLayout(model).parameter_count} parameters to {arguments.output}.")
    print(f"Next: sparsemerge run create --adapter {arguments.output}")


def main() -> None:
    """The console script."""
    run_entry_point(create_adapter)
