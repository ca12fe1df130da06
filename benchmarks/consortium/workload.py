"""Derives each member's name, data, processor share and attack from its index."""

import itertools
import json
import random
from pathlib import Path

HELD_OUT_INTERVAL = 10
SECTION_CHARACTER_COUNT = 1500
MAXIMUM_SECTION_COUNT = 500
DATA_SPREAD = COMPUTE_SPREAD = 4
ATTACKS = ("flip", "noise", "wide-spike", "inflate", "report-high")
GOLDEN_RATIO = (5**0.5 - 1) / 2


def format_member_name(index: int) -> str:
    """Returns the name under which the member is invited."""
    return f"member-{index:03}"


def split_contracts(path: Path) -> tuple[list[str], list[str]]:
    """Returns the training and the held-out texts of a JSON Lines file with one contract per line."""
    with path.open(encoding="utf-8") as file:
        texts = [json.loads(line)["text"] for line in file]
    random.Random(0).shuffle(texts)
    held_out_count = len(texts) // HELD_OUT_INTERVAL
    return texts[held_out_count:], texts[:held_out_count]


def assign_sections(path: Path, member_count: int) -> list[list[str]]:
    """Returns each member's consecutive sections of the training contracts. No two members share a section."""
    sections = [
        text[start : start + SECTION_CHARACTER_COUNT]
        for text in split_contracts(path)[0]
        for start in range(0, len(text) - SECTION_CHARACTER_COUNT + 1, SECTION_CHARACTER_COUNT)
    ]
    generator = random.Random(0)
    totals = [0, *itertools.accumulate(DATA_SPREAD ** generator.random() for _ in range(member_count))]
    boundaries = [round(total / totals[-1] * len(sections)) for total in totals]
    return [sections[start:end][:MAXIMUM_SECTION_COUNT] for start, end in itertools.pairwise(boundaries)]


def get_processor_share(index: int) -> float:
    """Returns one of five geometrically spaced shares from 1 / COMPUTE_SPREAD to 1, evenly over any index range."""
    return COMPUTE_SPREAD ** -(int(index * GOLDEN_RATIO % 1 * 5) / 4)


def get_attack(index: int, hostile_interval: int) -> str | None:
    """Returns the attack of one member in every `hostile_interval`. With 0, all members are honest."""
    if hostile_interval and index % hostile_interval == hostile_interval - 1:
        return ATTACKS[index // hostile_interval % len(ATTACKS)]
    return None
