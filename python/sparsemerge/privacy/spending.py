"""Divides a member's remaining budget over the rest of a run, and records it in the ledger."""

import dataclasses
import logging
import math
from pathlib import Path
from typing import Any

from sparsemerge.agent.client import Run, Task
from sparsemerge.errors import SparsemergeError
from sparsemerge.privacy.accounting import compute_divergences, compute_noise_multiplier, plan_noise
from sparsemerge.privacy.budget import Budget
from sparsemerge.privacy.ledger import Ledger, RunEntry, create_ledger_error

logger = logging.getLogger(__name__)

# Stays unspent, so that rounding never takes the sum past the limit.
DIVERGENCE_MARGIN = 1e-9
# The sample rate depends on the number of contracts only through steps of this ratio.
CONTRACT_COUNT_RATIO = 2**0.25


@dataclasses.dataclass(frozen=True)
class RoundPlan:
    """The parameters of one round. All `step_count` steps are charged, taken or not.

    `charges` maps the order of the budget that set the noise to the round's share of that budget.
    """

    step_count: int
    sample_rate: float
    noise_multiplier: float
    charges: dict[float, float] = dataclasses.field(default_factory=dict)


def round_contract_count(contract_count: int) -> float:
    """Returns the approximate count, which is treated as public."""
    return CONTRACT_COUNT_RATIO ** round(math.log(max(1, contract_count), CONTRACT_COUNT_RATIO))


def compute_sample_rate(batch_size: int, contract_count: int) -> float:
    """Returns the probability with which a step samples each contract."""
    return min(1, batch_size / round_contract_count(contract_count))


class BudgetAccount:
    """One run's use of the ledger. The run's budget limits this run, and the member's own limits all runs together."""

    def __init__(self, directory: Path, run: Run) -> None:
        self._directory = directory
        self._run = run
        self._run_budget = Budget(**run.privacy) if run.privacy else None
        ledger = Ledger.read_file(directory)
        self._own_budget = ledger.budget if ledger and ledger.budget_source != "runs" else None
        if not (budget := self._own_budget or self._run_budget):
            raise SparsemergeError("the run does not require privacy, so private training needs an epsilon of its own")
        self._ledger = ledger = ledger or Ledger(budget, "runs")
        if not self._own_budget and run.run_id not in ledger.runs:
            total_epsilon = ledger.spent_epsilon + budget.epsilon
            ledger.budget = Budget(total_epsilon, max(ledger.budget.delta, budget.delta))
        self._entry = ledger.runs.setdefault(run.run_id, RunEntry())

    def describe_budget(self) -> str:
        """Returns the limits and the spent epsilon."""
        budget, spent = self._ledger.budget, self._ledger.spent_epsilon
        run_limit = f"; the run allows epsilon {self._run_budget.epsilon:g}" if self._run_budget else ""
        return f"epsilon {spent:.3g} of {budget.epsilon:g} is spent (delta {budget.delta:g}){run_limit}"

    def check_ledger(self, status: dict[str, Any]) -> None:
        """Raises SparsemergeError if the agent's `status` shows a release that the ledger lacks."""
        if (status["privacy"] or {}).get("is_lost"):
            raise create_ledger_error(self._directory, "was lost or rolled back")
        if self._ledger.has_state_marks() or not status["state_loss_count"]:
            return  # is_lost covers every release. A late delta can be saved in a round that has no entry.
        saved_round = status["last_saved_round"]
        accounted_round = max(self._entry.last_round, status.get("foreign_saved_round", 0))
        if self._run_budget and status.get("run_id") == self._run.run_id and saved_round > accounted_round:
            self._ledger.is_incomplete = True  # The next run has no such evidence, so the ledger keeps it.
            self._ledger.write_file(self._directory)
            raise create_ledger_error(self._directory, f"was lost or rolled back (it lacks round {saved_round})")

    def is_round_repeated(self, task: Task) -> bool:
        """Reports whether every round since the last charged one, and that one too, has closed empty."""
        return self._entry.step_count > 0 and task.progress == self._entry.last_progress

    def plan_round(self, task: Task, sample_rate: float, step_count: int) -> RoundPlan | None:
        """Returns a plan that spends the round's share of the tighter budget, or None if a budget is used up.

        If a lost delta of the same round has used it up, the plan samples no contract, which costs nothing. Its noise
        still gives an update, without which a small run could not finish.
        """
        if task.privacy != self._run.privacy:
            raise SparsemergeError(
                f"round {task.round} has privacy {task.privacy}, but the run has {self._run.privacy}"
            )
        ledger, entry, share = self._ledger, self._entry, self._compute_share(task)

        def plan_within_budget(budget: Budget, order: float, spent_divergence: float) -> RoundPlan:
            remainder = budget.compute_divergence_limit(order) - spent_divergence - DIVERGENCE_MARGIN
            divergence = share * remainder if remainder > DIVERGENCE_MARGIN else 0
            noise_multiplier = compute_noise_multiplier(divergence, order, sample_rate, step_count)
            return RoundPlan(step_count, sample_rate, noise_multiplier, {order: divergence})

        plans, schedule = [], (sample_rate, step_count * task.remaining_rounds)
        if not ledger.sequence:
            ledger.first_schedule = ledger.first_schedule or schedule
        if self._own_budget:
            ledger.order = ledger.order or plan_noise(self._own_budget, *ledger.first_schedule or schedule)[1]
            plans.append(plan_within_budget(self._own_budget, ledger.order, ledger.sum_divergence(ledger.order)))
        if self._run_budget:
            entry.order = entry.order or plan_noise(self._run_budget, *schedule)[1]
            plans.append(plan_within_budget(self._run_budget, entry.order, entry.get_divergence(entry.order)))
        plan = max(plans, key=lambda plan: plan.noise_multiplier)
        if math.isfinite(plan.noise_multiplier):
            return plan
        if self.is_round_repeated(task):
            return RoundPlan(step_count, sample_rate=0, noise_multiplier=1)
        if ledger.budget_source == "unknown" and not entry.step_count:  # Leaving the run could not be undone.
            raise SparsemergeError(
                f"earlier runs have used up the privacy budget: {self.describe_budget()}; pass --no-epsilon once if "
                "only those runs required privacy, or else a higher --epsilon"
            )
        return None

    def record_round(self, task: Task, plan: RoundPlan) -> None:
        """Makes the cost of `plan` durable. Nothing that its steps computed may leave the trainer before."""
        entry = self._entry
        # The share is slightly above the exact cost, so that the last round leaves no unusable remainder.
        costs = compute_divergences(plan.sample_rate, plan.noise_multiplier, plan.step_count) | plan.charges
        entry.divergences = {order: entry.get_divergence(order) + cost for order, cost in costs.items()}
        entry.step_count += plan.step_count
        entry.last_progress = task.progress
        if plan.sample_rate:
            self._ledger.spent_epsilon = self._ledger.compute_spent_epsilon()
        self.record_delta(task)
        logger.info("round %d: noise multiplier %.3g; %s", task.round, plan.noise_multiplier, self.describe_budget())

    def record_delta(self, task: Task) -> None:
        """Writes the entry without which the agent accepts no delta. It adds no cost."""
        self._entry.last_round = max(self._entry.last_round, task.round)
        self._ledger.sequence += 1
        self._ledger.write_file(self._directory)

    def _compute_share(self, task: Task) -> float:
        """Returns the fraction of the remaining budget for `task`.

        It follows the progress since the last charged round, so a member that skips rounds still uses its budget.
        """
        if task.remaining_rounds < 1 or not 0 <= task.progress <= 1:  # The fraction could exceed 1.
            raise SparsemergeError(
                f"round {task.round} has progress {task.progress} and remaining_rounds {task.remaining_rounds}, "
                "expected a progress from 0 to 1 and at least 1 round"
            )
        round_progress = (1 - task.progress) / task.remaining_rounds
        elapsed_progress = task.progress - self._entry.last_progress if self._entry.last_progress else 0
        round_count = max(1, elapsed_progress / round_progress) if round_progress else 1
        return round_count / (round_count + task.remaining_rounds - 1)
