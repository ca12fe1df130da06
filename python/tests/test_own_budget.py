import shutil
from pathlib import Path
from types import SimpleNamespace

import pytest

from sparsemerge.agent.client import Run
from sparsemerge.errors import SparsemergeError
from sparsemerge.privacy.budget import Budget
from sparsemerge.privacy.ledger import FILE_NAME, Ledger, release_unknown_budget, store_own_budget
from sparsemerge.privacy.spending import BudgetAccount


def test_restated_budget_has_a_higher_revision_also_after_a_restore(tmp_path):
    def store_epsilon(epsilon):
        store_own_budget(tmp_path, Budget(epsilon))
        return Ledger.read_file(tmp_path).budget_revision

    revisions, backup = [store_epsilon(8)], (tmp_path / FILE_NAME).read_bytes()
    revisions.append(store_epsilon(3))
    (tmp_path / FILE_NAME).write_bytes(backup)
    assert revisions[0] < revisions[1] < store_epsilon(8)


def test_epsilon_makes_a_budget_of_unknown_source_the_members_own(tmp_path):
    shutil.copy(Path(__file__).parent / "testdata" / "privacy-ledger-0.2.0.json", tmp_path / FILE_NAME)
    assert Ledger.read_file(tmp_path).budget_source == "unknown"
    store_own_budget(tmp_path, Budget(30))
    with pytest.raises(SparsemergeError, match="has set --epsilon 30"):
        release_unknown_budget(tmp_path)


@pytest.mark.parametrize(("progress", "remaining_rounds"), [(0.1, -1), (0.6, 0), (-1, 2), (2, 2)])
def test_task_with_an_impossible_schedule_cannot_exceed_the_budget(tmp_path, progress, remaining_rounds):
    store_own_budget(tmp_path, Budget(3))
    account = BudgetAccount(tmp_path, Run("run", ""))
    first_task = SimpleNamespace(round=1, progress=0.6, remaining_rounds=2, privacy=None)
    account.record_round(first_task, account.plan_round(first_task, 0.01, 5))
    task = SimpleNamespace(round=2, progress=progress, remaining_rounds=remaining_rounds, privacy=None)
    with pytest.raises(SparsemergeError, match=f"round 2 has progress {progress} and remaining_rounds"):
        account.plan_round(task, 0.01, 5)


def create_status(run_id, last_saved_round, state_loss_count):
    fields = {"run_id": run_id, "last_saved_round": last_saved_round, "state_loss_count": state_loss_count}
    return {"privacy": {"is_lost": False}, **fields}


@pytest.mark.parametrize("state_loss_count", [0, 1])
def test_late_delta_that_a_later_round_has_saved_is_no_rollback(tmp_path, state_loss_count):
    run = Run("run", "", privacy={"epsilon": 8, "delta": 1e-7})
    account = BudgetAccount(tmp_path, run)
    task = SimpleNamespace(round=1, progress=0, remaining_rounds=9, privacy=run.privacy)
    account.record_round(task, account.plan_round(task, 0.01, 5))
    BudgetAccount(tmp_path, run).check_ledger(create_status("run", 3, state_loss_count))
    assert not Ledger.read_file(tmp_path).is_incomplete


def test_saved_round_reveals_the_rollback_of_a_ledger_without_state_marks(tmp_path):
    shutil.copy(Path(__file__).parent / "testdata" / "privacy-ledger-0.2.0.json", tmp_path / FILE_NAME)
    run_id, entry = Ledger.read_file(tmp_path).runs.popitem()
    account = BudgetAccount(tmp_path, Run(run_id, "", privacy={"epsilon": 8, "delta": 1e-7}))
    account.check_ledger(create_status(run_id, entry.last_round + 1, state_loss_count=0))
    status = create_status(run_id, entry.last_round + 1, state_loss_count=1)
    account.check_ledger(status | {"foreign_saved_round": entry.last_round + 1})
    with pytest.raises(SparsemergeError, match=f"lacks round {entry.last_round + 1}"):
        account.check_ledger(status)
    assert Ledger.read_file(tmp_path).is_incomplete
