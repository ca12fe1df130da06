"""`--cache-directory`: keeps tokenized splits, because a large corpus takes minutes to tokenize."""

import hashlib
import json
import os
from pathlib import Path

import numpy as np
from safetensors.numpy import load_file, save_file
from transformers import PreTrainedTokenizerBase

from sparsemerge.documents.listing import list_roots
from sparsemerge.simulation.dataset import Dataset, Examples, load_dataset
from sparsemerge.simulation.options import SimulationOptions
from sparsemerge.training.fingerprints import compute_tokenizer_digest

# Part of each file's name. Increase it when the reader, the splits or the file's content change.
FORMAT_VERSION = 1
SPLIT_NAMES = ("train", "validation", "test")


def load_cached_dataset(options: SimulationOptions, tokenizer: PreTrainedTokenizerBase) -> Dataset:
    """Returns the dataset of `options`. A cache file is named by a digest of the data, tokenizer and parameters."""
    has_labels = options.task == "classification"
    parameters = options.sequence_length, options.evaluation_tokens, has_labels, options.contract_limit
    if not options.cache_directory:
        return load_dataset(options.data, tokenizer, *parameters)
    digest = hashlib.sha256(json.dumps([compute_tokenizer_digest(tokenizer, False), parameters]).encode())
    for data_path in list_roots(options.data):
        with data_path.open("rb") as file:
            digest.update(json.dumps([data_path.name, hashlib.file_digest(file, "sha256").hexdigest()]).encode())
    path = options.cache_directory / f"dataset-v{FORMAT_VERSION}-{digest.hexdigest()}.safetensors"
    if not path.exists():
        _write_dataset(path, load_dataset(options.data, tokenizer, *parameters))
    return _read_dataset(path)


def _write_dataset(path: Path, dataset: Dataset) -> None:
    arrays = {
        f"{split}.{name}": column
        for split in SPLIT_NAMES
        for name, column in vars(getattr(dataset, split)).items()
        if column is not None
    }
    path.parent.mkdir(0o700, parents=True, exist_ok=True)  # The tokens reveal the contracts.
    temporary_path = path.with_suffix(f".{os.getpid()}.tmp")
    save_file({**arrays, "label_count": np.array(dataset.label_count)}, temporary_path)
    temporary_path.replace(path)


def _read_dataset(path: Path) -> Dataset:
    arrays = load_file(path)
    splits = {
        split: Examples(**{key.partition(".")[2]: column for key, column in arrays.items() if key.startswith(split)})
        for split in SPLIT_NAMES
    }
    return Dataset(**splits, label_count=int(arrays["label_count"]))
