"""The durable record of a member's spent privacy budget. The agent reads it too: see internal/member/privacy.go."""

import dataclasses
import hashlib
import json
import os
from pathlib import Path

from sparsemerge.errors import SparsemergeError
from sparsemerge.privacy.accounting import Budget, convert_to_epsilon

FILE_NAME = "privacy-ledger.json"
FORMAT_VERSION = 1


def create_ledger_error(directory: Path, cause: str) -> SparsemergeError:
    """Returns the error for a ledger that does not account for everything that the member has released."""
    return SparsemergeError(
        f"the privacy ledger {directory / FILE_NAME} {cause}, so the spent budget is unknown and this member does not "
        "train; restore its newest copy"
    )


@dataclasses.dataclass
class RunEntry:
    """What one run has spent, up to and including `last_round`."""

    divergence: float = 0
    step_count: int = 0
    last_round: int = 0


@dataclasses.dataclass
class Ledger:
    """`budget` limits the sum over `runs` of the Renyi divergence of `order`. `sequence` counts the hand-overs."""

    budget: Budget
    order: float
    sequence: int = 0
    runs: dict[str, RunEntry] = dataclasses.field(default_factory=dict)
    is_incomplete: bool = False

    @classmethod
    def read_file(cls, directory: Path) -> "Ledger | None":
        """Returns the ledger of a member directory, or None if it has no such file."""
        try:
            fields = json.loads((directory / FILE_NAME).read_bytes())
            if fields["format_version"] != FORMAT_VERSION:
                raise ValueError(f"format_version is {fields['format_version']}, expected {FORMAT_VERSION}")
            if fields.pop("checksum") != _compute_checksum(fields):
                raise ValueError("its checksum is wrong")
            runs = {run_id: RunEntry(**entry) for run_id, entry in fields["runs"].items()}
            budget = Budget(fields["epsilon"], fields["delta"])
            return cls(budget, fields["order"], fields["sequence"], runs, fields["is_incomplete"])
        except FileNotFoundError:
            return None
        except (ValueError, KeyError, TypeError) as error:
            raise create_ledger_error(directory, f"is damaged ({error})") from error

    def sum_divergence(self) -> float:
        """Returns what all runs have spent."""
        return sum(entry.divergence for entry in self.runs.values())

    def compute_spent_epsilon(self) -> float:
        """Returns the epsilon of all releases so far, at the budget's delta."""
        divergence = self.sum_divergence()
        return convert_to_epsilon(divergence, self.order, self.budget.delta) if divergence else 0

    def write_file(self, directory: Path) -> None:
        """Replaces the file atomically, and returns once that is durable."""
        fields = dataclasses.asdict(self)
        fields |= {
            **fields.pop("budget"),
            "format_version": FORMAT_VERSION,
            "spent_epsilon": self.compute_spent_epsilon(),
        }
        temporary_path = directory / f"{FILE_NAME}.new"
        with temporary_path.open("w") as file:
            json.dump({**fields, "checksum": _compute_checksum(fields)}, file, indent=1)
            file.flush()
            os.fsync(file.fileno())
        temporary_path.replace(directory / FILE_NAME)
        descriptor = os.open(directory, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)


def _compute_checksum(fields: dict) -> str:
    return hashlib.sha256(json.dumps(fields, sort_keys=True).encode()).hexdigest()
