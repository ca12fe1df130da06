"""`sparsemerge-convert`: writes an exported adapter as a merged model or as a GGUF adapter."""

import argparse
import gc
import re
import tempfile
from pathlib import Path

import torch
from transformers import GenerationConfig
from transformers.utils import GENERATION_CONFIG_NAME

from sparsemerge.commands.entry_point import run_entry_point
from sparsemerge.errors import SparsemergeError
from sparsemerge.serving.base_files import copy_base_files, find_base_files
from sparsemerge.serving.gguf_adapter import write_gguf_adapter
from sparsemerge.serving.merged_model import check_saved_model, load_adapter, merge_adapter, round_weights
from sparsemerge.training.fingerprints import check_tokenizer
from sparsemerge.training.models import load_tokenizer
from sparsemerge.training.settings import TrainerSettings

# The front matter of an adapter's model card, and its values for a merged model.
MERGED_CARD_VALUES = {"library_name": "transformers", "base_model_relation": "finetune"}
MERGED_CARD_USAGE = b"The adapter is merged into the base model's weights, so load it with transformers alone."


def create_parser() -> argparse.ArgumentParser:
    """Returns the command's parser."""
    parser = argparse.ArgumentParser(
        prog="sparsemerge-convert",
        description="Write an adapter as a GGUF adapter for llama.cpp and Ollama if OUTPUT ends in .gguf. "
        "Otherwise write a directory with the adapter merged into its base model.",
    )
    parser.add_argument("adapter", type=Path, metavar="ADAPTER", help="directory from `sparsemerge export` or a member")
    parser.add_argument("output", type=Path, metavar="OUTPUT", help="new file or directory")
    parser.add_argument("--base-model", help="local copy of the adapter's base model (default: download it by name)")
    parser.add_argument(
        "--dtype",
        choices=("float32", "bfloat16", "float16"),
        default="float32",
        help="of a merged model; 16 bits round the adapter's change (default: %(default)s)",
    )
    return parser


def write_merged_model(arguments: argparse.Namespace, directory: Path) -> None:
    """Writes the model, its base model's other files and, if the adapter has one, its model card."""
    adapter_model = load_adapter(arguments.adapter, arguments.base_model, "float32")[0]
    config = adapter_model.active_peft_config
    base_model = arguments.base_model or config.base_model_name_or_path
    base_files = find_base_files(base_model, config.revision)
    model = merge_adapter(adapter_model)
    model_class, expected = type(model), round_weights(model, getattr(torch, arguments.dtype))
    if GENERATION_CONFIG_NAME in base_files and model.can_generate():
        model.generation_config = GenerationConfig()  # save_pretrained refuses some that from_pretrained accepts.
    model.save_pretrained(directory)
    copy_base_files(base_files, directory)
    if (settings := TrainerSettings.read_file(arguments.adapter)).tokenizer_digest:
        tokenizer = load_tokenizer(str(directory))
        tokenizer.name_or_path = base_model  # For the error message.
        check_tokenizer(tokenizer, settings, config.base_model_name_or_path)
    del adapter_model, model
    gc.collect()  # The next load needs their memory.
    check_saved_model(model_class, directory, expected)
    if (card_path := arguments.adapter / "README.md").is_file():
        card = card_path.read_bytes()
        for key, value in MERGED_CARD_VALUES.items():
            card = re.sub(f"(?m)^{key}: .*$".encode(), f"{key}: {value}".encode(), card, count=1)
        card = re.sub(rb"Load it with `peft\.PeftModel.*", MERGED_CARD_USAGE, card)
        (directory / card_path.name).write_bytes(card)


def run_conversion() -> None:
    """Runs the conversion that the command line describes. A failed one leaves no output."""
    arguments = create_parser().parse_args()
    output = arguments.output
    if output.exists():
        raise SparsemergeError(f"{output} exists; choose a new name")
    output.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=output.parent, prefix=f".{output.name}.") as directory:
        staged_path = Path(directory, output.name)
        if output.suffix.lower() == ".gguf":
            write_gguf_adapter(*load_adapter(arguments.adapter, arguments.base_model, "auto"), staged_path)
        else:
            write_merged_model(arguments, staged_path)
        staged_path.rename(output)
    print(f"Wrote {output}.")


def main() -> None:
    """The console script."""
    run_entry_point(run_conversion)
