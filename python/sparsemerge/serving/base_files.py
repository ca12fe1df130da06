"""Copies the files of a base model that servers and converters read besides its weights."""

import functools
import shutil
from pathlib import Path

import huggingface_hub
from huggingface_hub.utils import filter_repo_objects

from sparsemerge.errors import SparsemergeError
from sparsemerge.training.models import DOWNLOAD_ERRORS

WEIGHT_SUFFIXES = "safetensors bin pt pth ckpt h5 msgpack ot onnx onnx_data gguf tflite npz nemo mlmodel pb index.json"
# The merged model has its own weights, configuration and model card.
REPLACED_PATTERNS = (
    *(f"*.{suffix}" for suffix in WEIGHT_SUFFIXES.split()),
    "config.json",
    "README.md",
    "adapter_*",
    ".*",
)
# Chat templates, and the modules of sentence-transformers, such as 1_Pooling. Other directories have other formats.
DIRECTORY_PATTERNS = ("additional_chat_templates/*", "[1-9]_*/*")


def find_base_files(base_model: str, revision: str | None) -> dict[str, Path]:
    """Returns the files to copy by their relative names. It downloads those of a model on the hub."""
    directory = Path(base_model) if Path(base_model).is_dir() else _download_files(base_model, revision)
    names = [path.name for path in directory.iterdir()]
    paths = [directory / name for name in filter_repo_objects(names, ignore_patterns=list(REPLACED_PATTERNS))]
    paths += [path for pattern in DIRECTORY_PATTERNS for path in directory.glob(pattern)]
    return {str(path.relative_to(directory)): path for path in paths if not path.is_dir()}


def copy_base_files(paths: dict[str, Path], output_directory: Path) -> None:
    """Copies the result of find_base_files, without links or modes."""
    for name, path in paths.items():
        (output_directory / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copyfile(path, output_directory / name)


def _download_files(base_model: str, revision: str | None) -> Path:
    download = functools.partial(huggingface_hub.snapshot_download, base_model, revision=revision)
    try:
        download(allow_patterns=["config.json", *DIRECTORY_PATTERNS])  # Without a match, it warns.
        return Path(download(ignore_patterns=[*REPLACED_PATTERNS, "*/*"]))
    except DOWNLOAD_ERRORS as error:
        # The library uses its cache neither after a proxy's error, nor if that lacks a file such as LICENSE.
        if isinstance(
            path := huggingface_hub.try_to_load_from_cache(base_model, "config.json", revision=revision), str
        ):
            return Path(path).parent
        raise SparsemergeError(
            f"cannot download the tokenizer and the other files of {base_model!r}: {error}\n"
            "Without access to huggingface.co, copy the model's directory here and pass it with --base-model"
        ) from error
