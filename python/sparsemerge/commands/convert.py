"""`sparsemerge-convert`: writes an exported adapter as a merged model or as a GGUF adapter."""

import argparse
import re
import tempfile
from pathlib import Path

import torch

from sparsemerge.commands.entry_point import run_entry_point
from sparsemerge.errors import SparsemergeError
from sparsemerge.serving.gguf_adapter import write_gguf_adapter
from sparsemerge.serving.merged_model import load_adapter, merge_adapter

# The front matter of an adapter's model card, and its values for a merged model.
MERGED_CARD_VALUES = {"library_name": "transformers", "base_model_relation": "finetune"}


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
    """Writes the model, its tokenizer and, if the adapter has one, its model card."""
    model, tokenizer = load_adapter(arguments.adapter, arguments.base_model, "float32")
    merge_adapter(model).to(getattr(torch, arguments.dtype)).save_pretrained(directory)
    tokenizer.save_pretrained(directory)
    if (card_path := arguments.adapter / "README.md").is_file():
        card = card_path.read_bytes()
        for key, value in MERGED_CARD_VALUES.items():
            card = re.sub(f"(?m)^{key}: .*$".encode(), f"{key}: {value}".encode(), card, count=1)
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
            write_gguf_adapter(load_adapter(arguments.adapter, arguments.base_model, "auto")[0], staged_path)
        else:
            write_merged_model(arguments, staged_path)
        staged_path.rename(output)
    print(f"Wrote {output}.")


def main() -> None:
    """The console script."""
    run_entry_point(run_conversion)
