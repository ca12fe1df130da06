"""Writes a workload: each member's contracts, speed and attack, and the test split, as in `sparsemerge-simulate`."""

import argparse
import gzip
import itertools
import json
from pathlib import Path

import numpy
from transformers import AutoTokenizer

from sparsemerge.documents.corpus_scan import PASSAGE_LENGTH
from sparsemerge.simulation.dataset_cache import load_cached_dataset
from sparsemerge.simulation.options import SimulationOptions
from sparsemerge.simulation.population import create_members

SIZE_SPREAD = 4
ATTACKS = ("flip", "noise", "wide-spike", "inflate")


def write_workload(options: SimulationOptions, directory: Path) -> None:
    """Writes members.json, test.npy and one JSON Lines file per member."""
    tokenizer = AutoTokenizer.from_pretrained(options.base_model)
    dataset = load_cached_dataset(options, tokenizer)
    directory.mkdir(parents=True)
    numpy.save(directory / "test.npy", dataset.test.tokens)
    attacks, rows = itertools.cycle(ATTACKS), []
    for member in create_members(options, len(dataset.train)):
        tokens = dataset.train.tokens[member.rows.start : member.rows.stop]
        # Each section counts as a contract, so that a member can hold some out. A longer one would end in a short
        # passage, which the trainer draws as often as a whole one.
        text = tokenizer.decode(tokens.flatten(), skip_special_tokens=True)
        sections = [text[start : start + PASSAGE_LENGTH] for start in range(0, len(text), PASSAGE_LENGTH)]
        with gzip.open(directory / f"{member.name}.jsonl.gz", "wt", encoding="utf-8") as file:
            for section in sections:
                print(json.dumps({"text": section}), file=file)
        attack = next(attacks) if member.is_hostile else None
        rows.append({"name": member.name, "contracts": len(sections), "speed": member.speed, "attack": attack})
    (directory / "members.json").write_text(json.dumps(rows))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data", type=Path, required=True, help="JSON Lines file with one contract per line")
    parser.add_argument("--base-model", required=True)
    parser.add_argument("--sequence-length", type=int, required=True)
    parser.add_argument("--members", type=int, default=400)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--hostile", type=float, default=0, help="fraction of hostile members")
    parser.add_argument("--cache-directory", type=Path, help="as in sparsemerge-simulate")
    parser.add_argument("--output", type=Path, required=True, help="new directory")
    arguments = vars(parser.parse_args())
    output_directory = arguments.pop("output")
    write_workload(SimulationOptions(size_spread=SIZE_SPREAD, **arguments), output_directory)
