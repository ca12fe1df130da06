"""The durable record of a member's spent privacy budget. The agent reads it too: see internal/member/privacy.go."""

import dataclasses
import hashlib
import json
import math
import time
from pathlib import Path

from filelock import BaseFileLock, FileLock, Timeout

from sparsemerge.durable import replace_file
from sparsemerge.errors import SparsemergeError
from sparsemerge.privacy.budget import ORDERS, Budget, convert_to_epsilon

FILE_NAME = "privacy-ledger.json"
FORMAT_VERSION = 5


def create_ledger_error(directory: Path, cause: str) -> SparsemergeError:
    """Returns the error for a ledger that does not account for everything that the member has released."""
    return SparsemergeError(
        f"the privacy ledger {directory / FILE_NAME} {cause}, so the spent budget is unknown and this member does not "
        "train; restore its newest copy"
    )


def lock_ledger(directory: Path) -> BaseFileLock:
    """Returns the acquired lock. A round is planned long before it is charged, so only one run spends at a time."""
    try:
        return FileLock(directory / "privacy-ledger.lock", mode=0o600, thread_local=False).acquire(timeout=0).lock
    except Timeout as error:
        raise SparsemergeError(
            f"the trainer of another run is spending the privacy budget of {directory}; stop it first"
        ) from error


@dataclasses.dataclass
class RunEntry:
    """What one run has spent, up to and including `last_round`, which began at `last_progress`.

    `divergences` maps orders to Renyi divergences. The run's budget, if it has one, limits that of `order`.
    """

    divergences: dict[float, float] = dataclasses.field(default_factory=lambda: dict.fromkeys(ORDERS, 0))
    order: float = 0
    step_count: int = 0
    last_round: int = 0
    last_progress: float = 0

    def get_divergence(self, order: float) -> float:
        """Returns an upper bound. Format version 1 recorded one order, which bounds only the lower ones."""
        bounding_orders = [recorded_order for recorded_order in self.divergences if recorded_order >= order]
        return self.divergences[min(bounding_orders)] if bounding_orders else math.inf


@dataclasses.dataclass
class Ledger:
    """The spending of all runs.

    Attributes:
        budget: Limits the sum over `runs` of the divergence of `order`.
        budget_source: "member" for the member's own budget, and "runs" if `budget` only reports the total that the runs
            allow. Format version 1 gives "unknown", which counts as the member's own.
        first_schedule: The sample rate and total step count that were planned before the first release. `order` is
            chosen for these, because the accounting does not hold for an order that depends on a release.
        sequence: Counts the private deltas.
        budget_revision: Increases whenever the member states its budget. The agent accepts a higher budget only with a
            higher revision. It is a time in microseconds, so that it also increases after a restore.
        spent_epsilon: The result of compute_spent_epsilon at the last charge. The order of a later budget does not
            change it, because it can give a much weaker bound for the same releases.
        earlier_orders: The orders of the member's earlier budgets, which still bound the spent epsilon.
    """

    budget: Budget
    budget_source: str
    order: float = 0
    first_schedule: tuple[float, int] | None = None
    sequence: int = 0
    runs: dict[str, RunEntry] = dataclasses.field(default_factory=dict)
    is_incomplete: bool = False
    budget_revision: int = 0
    spent_epsilon: float = 0
    earlier_orders: list[float] = dataclasses.field(default_factory=list)

    @classmethod
    def read_file(cls, directory: Path) -> "Ledger | None":
        """Returns the ledger of a member directory, or None if it has no such file."""
        try:
            fields = json.loads(content := (directory / FILE_NAME).read_bytes())
            if fields["format_version"] not in range(1, FORMAT_VERSION + 1):
                raise ValueError(f"format_version is {fields['format_version']}, expected at most {FORMAT_VERSION}")
            checksum, covered_content = fields.pop("checksum"), _select_covered_content(content)
            if fields["format_version"] < 5:  # The next write converts the file.
                covered_content = json.dumps(fields, sort_keys=True).encode()
            if checksum != hashlib.sha256(covered_content).hexdigest():
                raise ValueError("its checksum is wrong")
            if fields.pop("format_version") == 1:
                fields["budget_source"] = "unknown"
                for entry in fields["runs"].values():
                    entry |= {"order": fields["order"], "divergences": [(fields["order"], entry.pop("divergence"))]}
            for run_id, entry in fields["runs"].items():
                fields["runs"][run_id] = RunEntry(dict(entry.pop("divergences")), **entry)
            return cls(Budget(fields.pop("epsilon"), fields.pop("delta")), **fields)
        except FileNotFoundError:
            return None
        except (ValueError, KeyError, TypeError) as error:
            raise create_ledger_error(directory, f"is damaged ({error})") from error

    def sum_divergence(self, order: float) -> float:
        """Returns what all runs have spent at `order`."""
        return sum(entry.get_divergence(order) for entry in self.runs.values())

    def has_state_marks(self) -> bool:
        """Returns whether a round was charged after format version 1, so that the cluster counts every later delta."""
        return any(entry.step_count and len(entry.divergences) > 1 for entry in self.runs.values())

    def compute_spent_epsilon(self) -> float:
        """Returns the epsilon of all releases so far, at the budget's delta and the best order of any budget."""
        if not any(entry.step_count for entry in self.runs.values()):
            return 0
        orders = {self.order, *self.earlier_orders, *(entry.order for entry in self.runs.values())} - {0} or ORDERS
        return min(convert_to_epsilon(self.sum_divergence(order), order, self.budget.delta) for order in orders)

    def write_file(self, directory: Path) -> None:
        """Replaces the file atomically, and returns once that is durable."""
        fields = dataclasses.asdict(self)
        fields |= {**fields.pop("budget"), "format_version": FORMAT_VERSION}
        for entry in fields["runs"].values():  # JSON has neither numeric keys nor infinity.
            entry["divergences"] = [pair for pair in entry["divergences"].items() if math.isfinite(pair[1])]
        checksum = hashlib.sha256(_select_covered_content(json.dumps({"checksum": "", **fields}).encode())).hexdigest()
        replace_file(directory / FILE_NAME, json.dumps({"checksum": checksum, **fields}, indent=1).encode())


def store_own_budget(directory: Path, budget: Budget) -> None:
    """Makes `budget` the limit over all runs. From then on the agent sends nothing that was trained without privacy.

    The caller must hold the lock of lock_ledger.
    """
    ledger = Ledger.read_file(directory) or Ledger(budget, "member")
    ledger.budget_source = "member"
    previous_budget, ledger.budget = ledger.budget, budget
    if budget.delta != previous_budget.delta:
        ledger.spent_epsilon = ledger.compute_spent_epsilon()
    if ledger.first_schedule and budget != previous_budget:
        ledger.earlier_orders = sorted({ledger.order, *ledger.earlier_orders} - {0})
        ledger.order = 0
    ledger.budget_revision = max(ledger.budget_revision + 1, time.time_ns() // 1000)
    ledger.write_file(directory)


def release_unknown_budget(directory: Path) -> None:
    """Records that a run, and not the member, has set the limit of a ledger of format version 1.

    The caller must hold the lock of lock_ledger.
    """
    if not (ledger := Ledger.read_file(directory)):
        return
    if ledger.budget_source == "member":
        raise SparsemergeError(
            f"--no-epsilon is refused, because this member has set --epsilon {ledger.budget.epsilon:g}"
        )
    ledger.budget_source = "runs"
    ledger.write_file(directory)


def _select_covered_content(content: bytes) -> bytes:
    """Returns what follows the checksum, which is the first field, without white space."""
    return b"".join(content.partition(b",")[2].split())
