"""Writes a workload: each member's contracts, speed and attack, and the test split, as in `sparsemerge-simulate`."""

import argparse
import gzip
import itertools
import json
from pathlib import Path

import numpy
from transformers import AutoTokenizer

from sparsemerge.simulation.dataset_cache import load_cached_dataset
from sparsemerge.simulation.options import SimulationOptions
from sparsemerge.simulation.population import create_members

# A member's text is stored as sections, each of which counts as a contract, so that every member can hold some out.
SECTION_SEQUENCE_COUNT = 8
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
        sections = numpy.array_split(tokens, max(1, len(tokens) // SECTION_SEQUENCE_COUNT))
        with gzip.open(directory / f"{member.name}.jsonl.gz", "wt", encoding="utf-8") as file:
            for section in sections:
                print(json.dumps({"text": tokenizer.decode(section.flatten(), skip_special_tokens=True)}), file=file)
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
