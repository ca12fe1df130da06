"""The workloads, and the text form of one simulation: `WORKLOAD FLAG=VALUE ...`, such as `many seed=1 rounds=20`."""

import dataclasses
import json
from collections.abc import Iterable
from pathlib import Path
from typing import Any

RESULTS_DIRECTORY = Path(__file__).parent / "results"
COMMON_FLAGS = "data=cuad.jsonl.xz base-model=distilbert/distilgpt2 rank=32 precision=bfloat16"
LEGAL_FLAGS = "data=legal.jsonl sequence-length=128 size-spread=4"
PYTHIA_FLAGS = f"{LEGAL_FLAGS} base-model=EleutherAI/pythia-14m precision=float32"
# Members do not run out of data, and the simulator's clock decides their steps.
SPEEDUP_WORKLOADS = {
    "quick": f"{PYTHIA_FLAGS} members=100 step-seconds=3.75 duration-seconds=3680",
    "scale": f"{PYTHIA_FLAGS} members=400 step-seconds=3.75 duration-seconds=5520",
    "long": f"{PYTHIA_FLAGS} members=40 step-seconds=3.75 duration-seconds=27600",
    "tokens": f"{PYTHIA_FLAGS} members=16 batch-size=8 step-seconds=0.9375 duration-seconds=2232",
    "wide": f"{LEGAL_FLAGS} members=100 step-seconds=7.5 duration-seconds=3680",
}
TIMED_WORKLOADS = {
    **SPEEDUP_WORKLOADS,
    # A third of this duration has over 5,000 rounds.
    "many-rounds": f"{PYTHIA_FLAGS} members=16 step-seconds=3.75 duration-seconds=108000",
    "ten-minutes": f"{PYTHIA_FLAGS} members=16 step-seconds=3.75 duration-seconds=12000 "
    "local-steps=150 set=training_seconds=590",
}
WORKLOADS = {
    **TIMED_WORKLOADS,
    "many": "members=200 local-steps=8 sequence-length=64 rounds=40",
    "steps": "members=20 local-steps=48 sequence-length=128 rounds=20",
    "few": "members=4 local-steps=320 sequence-length=64 rounds=8",
    "sensitive": "members=100 local-steps=16 sequence-length=128 rounds=30 "
    "base-model=EleutherAI/pythia-14m precision=float32",
    "large": "members=12 local-steps=8 sequence-length=256 rounds=20 "
    "base-model=HuggingFaceTB/SmolLM2-360M rank=64 evaluation-tokens=16384",
    "labels": "members=50 local-steps=8 sequence-length=64 rounds=40 "
    "base-model=distilbert/distilbert-base-uncased task=classification data=clauses.jsonl.xz",
    # No default was chosen with this base model.
    "unseen": "members=20 local-steps=16 sequence-length=128 rounds=16 "
    "base-model=EleutherAI/gpt-neo-125m precision=auto",
}


@dataclasses.dataclass(frozen=True)
class Case:
    """A workload, and the sorted flags of `sparsemerge-simulate` that extend or override its own."""

    workload: str
    flags: tuple[str, ...]

    @classmethod
    def from_text(cls, text: str) -> "Case":
        workload, *flags = text.split()
        if workload not in WORKLOADS:
            raise ValueError(f"case {text!r} has the workload {workload}, expected one of {', '.join(WORKLOADS)}")
        return cls(workload, tuple(sorted(flags)))

    def __str__(self) -> str:
        return " ".join([self.workload, *self.flags])

    def list_all_flags(self) -> list[str]:
        """Returns the workload's flags and then the case's. The last value of a flag applies."""
        return [*COMMON_FLAGS.split(), *WORKLOADS[self.workload].split(), *self.flags]

    def get_value(self, name: str) -> str:
        """Returns the value of a flag, or an empty string."""
        return dict(flag.partition("=")[::2] for flag in self.list_all_flags()).get(name, "")

    def replace_value(self, name: str, value: object) -> "Case":
        """Returns the case with another value of one flag."""
        return Case(self.workload, tuple(sorted([*self.remove_flags(name).flags, f"{name}={value}"])))

    def remove_flags(self, *names: str) -> "Case":
        """Returns the case with the workload's values of these flags."""
        return Case(self.workload, tuple(flag for flag in self.flags if flag.partition("=")[0] not in names))


Results = dict[Case, dict[str, Any]]


def read_results(paths: Iterable[Path]) -> Results:
    """Returns the rows of JSON Lines files. The last row of a case applies."""
    rows = [json.loads(line) for path in paths for line in path.read_text().splitlines()]
    return {Case.from_text(row["case"]): row for row in rows}
