"""DP-SGD steps for Member.iterate_rounds."""

import logging
import secrets
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, NoReturn

import torch
from torch.utils.hooks import RemovableHandle

from sparsemerge.agent.client import Run, Task
from sparsemerge.errors import BudgetExhaustedError, SparsemergeError
from sparsemerge.privacy.budget import DEFAULT_DELTA, Budget
from sparsemerge.privacy.ledger import store_own_budget
from sparsemerge.privacy.mechanism import GaussianMechanism
from sparsemerge.privacy.spending import BudgetAccount, RoundPlan, compute_sample_rate
from sparsemerge.privacy.step_size import compute_learning_rate
from sparsemerge.privacy.steps import apply_step, compute_signal
from sparsemerge.training.processes import count_processes, get_rank, run_on_main, sum_gradients
from sparsemerge.training.shared_agent import SharedAgent

logger = logging.getLogger(__name__)


class PrivateTraining:
    """Takes differentially private steps. Pass it to Member.iterate_rounds, and call run_step once in each step.

    Args:
        optimizer: Holds the model's trainable parameters. Private steps are normalized SGD, whatever its class.
        contracts: One sequence of examples per contract. All copies and drafts of a contract must be one entry.
        compute_loss: Returns the model's loss on one example, or None to skip it. It must use no other private data.
        batch_size: The expected number of contracts in a step, each of which contributes one example.
        steps_per_round: The steps of a round, however long they take, but at most the run's `local_steps`.
        epsilon: The member's own budget over all runs. A run that requires privacy can only lower it.
        delta: The delta of that budget.
    """

    def __init__(
        self,
        optimizer: torch.optim.Optimizer,
        contracts: Sequence[Sequence[Any]],
        compute_loss: Callable[[Any], torch.Tensor | None],
        *,
        batch_size: int = 256,
        steps_per_round: int = 1,
        epsilon: float | None = None,
        delta: float = DEFAULT_DELTA,
    ) -> None:
        if min(batch_size, steps_per_round) < 1:
            raise ValueError(
                f"batch_size is {batch_size} and steps_per_round is {steps_per_round}, expected at least 1"
            )
        self.batch_size = batch_size
        self._optimizer = optimizer
        self._parameters = [item for group in optimizer.param_groups for item in group["params"] if item.requires_grad]
        self._contracts = contracts
        self._compute_loss = compute_loss
        self._steps_per_round = steps_per_round
        self._own_budget = None if epsilon is None else Budget(epsilon, delta)
        self._budget_directories: set[Path] = set()
        self._plan: RoundPlan | None = None
        self._step_count = 0

    def run_step(self, learning_rate: float) -> torch.Tensor:
        """Samples contracts, and steps against the noisy sum of their clipped gradients.

        Returns this process's mean loss, or NaN for an empty batch. It has no noise and must not leave the member.
        """
        if not self._plan or not self.has_steps_left():
            raise SparsemergeError("call run_step once per step of Member.iterate_rounds(..., privacy=this object)")
        self._step_count += 1
        mechanism = GaussianMechanism(self._parameters)
        losses = [self._create_missing_loss()]
        shard = range(get_rank(), len(self._contracts), count_processes())
        for index in mechanism.sample_indices(len(shard), self._plan.sample_rate):
            if len(examples := self._contracts[shard[index]]):
                losses.append(self._add_gradient(mechanism, examples[secrets.randbelow(len(examples))]))
        mechanism.release_gradients(0 if get_rank() else self._plan.noise_multiplier)
        sum_gradients(self._parameters, torch.zeros((), device=self._parameters[0].device))
        apply_step(self._parameters, self._take_gradients(), learning_rate)
        return torch.stack(losses).nanmean().cpu()

    # Member.iterate_rounds calls the remaining methods.

    def store_budget(self, directory: Path) -> None:
        """Stores `epsilon` before the first task, so that the agent discards what was trained without privacy.

        Only the first call for `directory` does, because the member may have stated another budget since.
        """
        if (budget := self._own_budget) and directory not in self._budget_directories:
            run_on_main(lambda: store_own_budget(directory, budget))
            self._budget_directories.add(directory)

    def start_run(self, agent: SharedAgent, directory: Path, run: Run, sequence_length: int) -> RemovableHandle:
        """Opens the ledger. Until the result is removed, the optimizer refuses to step."""

        def open_account() -> None:
            self._account = BudgetAccount(directory, run)
            logger.info("training with differential privacy: %s", self._account.describe_budget())

        run_on_main(open_account)
        self._agent, self._sequence_length = agent, sequence_length
        return self._optimizer.register_step_pre_hook(_refuse_optimizer_step)

    def skip_repeated_round(self, task: Task) -> bool:
        """Returns whether the last delta's round closed empty, and if so records a zero delta for `task`.

        The agent then builds the update from the residual. That is post-processing, so it spends nothing.
        It precedes start_round, and raises SparsemergeError if the ledger lacks a release.
        """

        def record_zero_delta() -> bool:
            self._account.check_ledger(status)
            # The agent may have taken an update from the residual since it issued the task.
            is_resent = max(status["outbox_round"], status["last_saved_round"]) >= task.round
            if is_repeated := (status["is_delta_unsent"] or is_resent) and self._account.is_round_repeated(task):
                self._account.record_delta(task)
            return is_repeated

        status = self._agent.get_status()
        return run_on_main(record_zero_delta)

    def start_round(self, task: Task) -> None:
        """Plans the round. If the budget is used up, it withdraws the member and raises SparsemergeError."""

        def plan_round() -> tuple[int, RoundPlan | None]:
            batch_size, step_count = self._choose_batches(task)
            return batch_size, self._plan_steps(task, batch_size, step_count)

        self.batch_size, self._plan = run_on_main(plan_round)
        self._step_count = 0
        if not self._plan:
            self._leave_run(task.run_id)

    def get_learning_rate(self, task: Task) -> float:
        """Returns the rate that replaces the task's in the planned round."""
        assert self._plan
        signal = compute_signal(self._plan, len(self._contracts))
        return compute_learning_rate(task, self._sequence_length, self._plan.step_count, signal)

    def has_steps_left(self) -> bool:
        """Reports whether the round's plan allows another step."""
        return self._plan is not None and self._step_count < self._plan.step_count

    def get_progress(self) -> float:
        """Returns the fraction of the planned steps that are taken. Unlike elapsed time, it is independent of data."""
        return self._step_count / self._plan.step_count if self._plan else 1

    def record_round(self, task: Task, step_count: int) -> None:
        """Writes the ledger. It precedes the submission of a round that yielded `step_count` steps."""
        plan, self._plan = self._plan, None
        if not plan or not self._step_count or self._step_count != step_count:
            raise SparsemergeError(
                f"round {task.round} had {step_count} steps but {self._step_count} calls of "
                "PrivateTraining.run_step, so its change is not private and is not sent"
            )
        run_on_main(lambda: self._account.record_round(task, plan))

    def _choose_batches(self, task: Task) -> tuple[int, int]:
        """Returns the round's batch size and step count."""
        return self.batch_size, min(self._steps_per_round, task.local_steps or self._steps_per_round)

    def _plan_steps(self, task: Task, batch_size: int, step_count: int) -> RoundPlan | None:
        return self._account.plan_round(task, compute_sample_rate(batch_size, len(self._contracts)), step_count)

    def _add_gradient(self, mechanism: GaussianMechanism, example: Any) -> torch.Tensor:
        """One backward pass per example is exact for every layer and for the coordinate map, unlike Opacus's hooks."""
        if (loss := self._compute_loss(example)) is None:
            return self._create_missing_loss()
        mechanism.add_gradients([gradient.contiguous()[None] for gradient in self._get_gradients(loss)])
        return loss.detach().reshape(()).to(self._parameters[0].device)  # Its item() would wait for the GPU.

    def _create_missing_loss(self) -> torch.Tensor:
        return torch.full((), torch.nan, device=self._parameters[0].device)

    def _get_gradients(self, loss: torch.Tensor) -> Sequence[torch.Tensor]:
        return torch.autograd.grad(loss, self._parameters, materialize_grads=True)

    def _take_gradients(self) -> list[torch.Tensor]:
        gradients = [torch.zeros_like(item) if item.grad is None else item.grad for item in self._parameters]
        self._optimizer.zero_grad()
        return gradients

    def _leave_run(self, run_id: str) -> NoReturn:
        self._agent.withdraw_from_run(run_id, "its privacy budget is used up")
        description = run_on_main(lambda: self._account.describe_budget())
        raise BudgetExhaustedError(
            f"the privacy budget is used up, so this member has left the run: {description}; "
            "a member that has set --epsilon can join a later run only within that budget, or with a higher one"
        )


def _refuse_optimizer_step(*arguments: object) -> NoReturn:
    raise SparsemergeError("optimizer.step is not private; call only PrivateTraining.run_step")
