"""Write the bundle that research.sweep reads: a GPT-2 model, and the simulator's training and validation splits.

To make a sweep cheaper, the vocabulary is cut to the most frequent tokens (99% of CUAD), other tokens are dropped,
and the matrices are stored as 8-bit integers. Losses are therefore comparable only within one bundle.

Usage: python -m research.prepare CONTRACTS BUNDLE [--base-model NAME]
"""

import argparse
from pathlib import Path
from typing import Any

import numpy as np
from transformers import AutoModel, AutoTokenizer

from sparsemerge.simulation.dataset import load_dataset

VOCABULARY_SIZE = 12288
SEQUENCE_LENGTH = 256
LEVELS_PER_DEVIATION = 16


def write_bundle() -> None:
    """Run the command line."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("contracts", type=Path)
    parser.add_argument("bundle", type=Path)
    parser.add_argument("--base-model", default="distilbert/distilgpt2")
    arguments = parser.parse_args()

    tokenizer, model = (
        AutoTokenizer.from_pretrained(arguments.base_model),
        AutoModel.from_pretrained(arguments.base_model),
    )
    dataset = load_dataset(arguments.contracts, tokenizer, SEQUENCE_LENGTH, evaluation_tokens=1 << 30, has_labels=False)
    kept_tokens = np.argsort(-np.bincount(dataset.train.tokens.ravel()))[:VOCABULARY_SIZE]
    new_ids = np.full(len(tokenizer), -1, np.int16)
    new_ids[kept_tokens] = np.arange(len(kept_tokens))

    arrays: dict[str, Any] = {"head_count": model.config.n_head}
    for name, examples in (("training", dataset.train), ("validation", dataset.validation)):
        tokens = new_ids[examples.tokens.ravel()]
        arrays[name] = tokens[tokens >= 0]
    for name, tensor in model.state_dict().items():
        values = tensor.numpy()[kept_tokens] if name == "wte.weight" else tensor.numpy()
        if name == "wpe.weight":
            values = values[:SEQUENCE_LENGTH]
        elif values.ndim > 1:
            scale = np.maximum(values.std(0) / LEVELS_PER_DEVIATION, np.abs(values).max(0) / np.iinfo(np.int8).max)
            values, arrays[f"{name}.scale"] = np.round(values / scale).astype(np.int8), scale
        arrays[name] = values
    np.savez_compressed(arguments.bundle, **arrays)


if __name__ == "__main__":
    write_bundle()
