"""Divides a member's remaining budget among the remaining rounds of a run, and records it in the ledger."""

import dataclasses
import logging
import math
from pathlib import Path
from typing import Any

from sparsemerge.agent.client import Run, Task
from sparsemerge.errors import SparsemergeError
from sparsemerge.privacy.accounting import ORDERS, Budget, compute_noise_multiplier, plan_noise
from sparsemerge.privacy.ledger import Ledger, RunEntry, create_ledger_error

logger = logging.getLogger(__name__)

# Stays unspent, so that rounding never takes the sum past the limit.
DIVERGENCE_MARGIN = 1e-9
# The sample rate depends on the number of contracts only through steps of this ratio.
CONTRACT_COUNT_RATIO = 2**0.25


@dataclasses.dataclass(frozen=True)
class RoundPlan:
    """The parameters of one round. `divergence` is the cost of all `step_count` steps, taken or not."""

    step_count: int
    sample_rate: float
    noise_multiplier: float
    divergence: float


def round_contract_count(contract_count: int) -> float:
    """Returns the approximate count, which is treated as public."""
    return CONTRACT_COUNT_RATIO ** round(math.log(max(1, contract_count), CONTRACT_COUNT_RATIO))


def compute_sample_rate(batch_size: int, contract_count: int) -> float:
    """Returns the probability with which a step samples each contract."""
    return min(1, batch_size / round_contract_count(contract_count))


class BudgetAccount:
    """One run's use of the ledger.

    Only `own_budget` replaces the ledger's limit. Without it, the run's budget also limits the sum over all runs.
    """

    def __init__(self, directory: Path, run: Run, own_budget: Budget | None) -> None:
        self._directory = directory
        self._run = run
        self._ledger = Ledger.read_file(directory)
        self._run_budgets = [Budget(**run.privacy)] if run.privacy else []
        stored_budgets = [self._ledger.budget] if self._ledger else []
        self._total_budgets = [own_budget] if own_budget else stored_budgets + self._run_budgets
        if not self._total_budgets:
            raise SparsemergeError("the run does not require privacy, so private training needs an epsilon of its own")
        if self._ledger and own_budget:
            self._ledger.budget = own_budget
            self._ledger.write_file(directory)

    def describe_budget(self) -> str:
        """Returns the limits and the spent epsilon."""
        budget = min(self._total_budgets, key=lambda budget: budget.epsilon)
        spent = self._ledger.compute_spent_epsilon() if self._ledger else 0
        run_limit = "".join(f"; the run allows epsilon {item.epsilon:g}" for item in self._run_budgets)
        return f"epsilon {spent:.3g} of {budget.epsilon:g} is spent (delta {budget.delta:g}){run_limit}"

    def check_ledger(self, status: dict[str, Any]) -> None:
        """Raises SparsemergeError if the agent's `status` shows a release that the ledger lacks."""
        ledger = self._ledger
        if (status["privacy"] or {}).get("is_lost"):
            raise create_ledger_error(self._directory, "was lost or rolled back")
        if status.get("run_id") != self._run.run_id:
            return
        saved_round = status["last_saved_round"]
        if not ledger and status["accepted_sequence"]:
            raise SparsemergeError(
                "this member has trained without privacy in this run, and later updates would carry the residual of "
                "those rounds; start private training with the next run"
            )
        if saved_round <= self._get_entry().last_round:
            return
        # The next run has no such evidence, so the ledger keeps it.
        ledger = ledger or Ledger(self._total_budgets[0], ORDERS[-1])
        ledger.is_incomplete = True
        ledger.write_file(self._directory)
        raise create_ledger_error(self._directory, f"was lost or rolled back (it lacks round {saved_round})")

    def is_spent_by_earlier_runs(self) -> bool:
        """Reports whether this run has spent nothing and can spend nothing."""
        return not self._get_entry().step_count and self._ledger is not None and not self._get_remainder(self._ledger)

    def plan_round(self, task: Task, sample_rate: float, step_count: int) -> RoundPlan | None:
        """Returns a plan that spends an equal share of the remaining budget, or None if that is used up."""
        if task.privacy != self._run.privacy:
            raise SparsemergeError(
                f"round {task.round} has privacy {task.privacy}, but the run has {self._run.privacy}"
            )
        round_count = max(1, task.rounds - task.round + 1)
        if not self._ledger:
            budgets = self._total_budgets + self._run_budgets
            _, order = max(plan_noise(budget, sample_rate, step_count * round_count) for budget in budgets)
            self._ledger = Ledger(self._total_budgets[0], order)
        divergence = self._get_remainder(self._ledger) / round_count
        noise_multiplier = compute_noise_multiplier(divergence, self._ledger.order, sample_rate, step_count)
        return (
            RoundPlan(step_count, sample_rate, noise_multiplier, divergence)
            if math.isfinite(noise_multiplier)
            else None
        )

    def record_round(self, round_number: int, plan: RoundPlan) -> None:
        """Makes the cost of `plan` durable. Nothing that its steps computed may leave the trainer before."""
        assert self._ledger
        entry = self._get_entry()
        last_round = max(entry.last_round, round_number)
        self._ledger.runs[self._run.run_id] = RunEntry(
            entry.divergence + plan.divergence, entry.step_count + plan.step_count, last_round
        )
        self._ledger.sequence += 1
        self._ledger.write_file(self._directory)
        logger.info("round %d: noise multiplier %.3g; %s", round_number, plan.noise_multiplier, self.describe_budget())

    def _get_entry(self) -> RunEntry:
        return self._ledger.runs.get(self._run.run_id, RunEntry()) if self._ledger else RunEntry()

    def _get_remainder(self, ledger: Ledger) -> float:
        remainder = min(
            budget.compute_divergence_limit(ledger.order) - spent
            for budgets, spent in (
                (self._total_budgets, ledger.sum_divergence()),
                (self._run_budgets, self._get_entry().divergence),
            )
            for budget in budgets
        )
        return remainder - DIVERGENCE_MARGIN if remainder > 2 * DIVERGENCE_MARGIN else 0
