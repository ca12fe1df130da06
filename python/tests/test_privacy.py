"""The mechanism and the ledger, without a cluster."""

import json
import random
from types import SimpleNamespace
from unittest import mock

import pytest
import scipy.stats
import torch
from opacus.accountants import PRVAccountant
from opacus.accountants.analysis import rdp

from sparsemerge.agent.client import Run
from sparsemerge.errors import SparsemergeError
from sparsemerge.privacy.budget import ORDERS, Budget, convert_to_epsilon
from sparsemerge.privacy.ledger import FILE_NAME, Ledger, store_own_budget
from sparsemerge.privacy.mechanism import GaussianMechanism
from sparsemerge.privacy.spending import BudgetAccount


def release_sum(gradients, noise_multiplier, **options):
    parameters = [torch.zeros(part.shape[1], requires_grad=True) for part in gradients.chunk(2, 1)]
    mechanism = GaussianMechanism(parameters, **options)
    if len(gradients):
        mechanism.add_gradients(gradients.chunk(2, 1))
    mechanism.release_gradients(noise_multiplier)
    return torch.cat([parameter.grad for parameter in parameters])


def spend_rounds(directory, run_id, round_numbers, run_epsilon=None, own_epsilon=None, rounds=4):
    """Returns the plans of the rounds, each of which a restarted trainer makes."""
    privacy, plans = run_epsilon and {"epsilon": run_epsilon, "delta": 1e-7}, []
    for number in round_numbers:
        if own_epsilon:
            store_own_budget(directory, Budget(own_epsilon))
        account = BudgetAccount(directory, Run(run_id, "", privacy=privacy))
        progress, remaining_rounds = (number - 1) / rounds, rounds - number + 1
        task = SimpleNamespace(round=number, progress=progress, remaining_rounds=remaining_rounds, privacy=privacy)
        if plan := account.plan_round(task, 0.01 * number, 5):
            account.record_round(task, plan)
            plans.append(plan)
    return plans


def test_one_contract_changes_the_sum_by_at_most_one():
    gradients = torch.tensor([[3e6, 0, 4e6, 0], [0, 2, 0, 0], [torch.nan, torch.inf, 0, 0], [3e38, 3e38, 0, 0]])
    torch.testing.assert_close(release_sum(gradients, 0), torch.tensor([0.6, 1, 0.8, 0]))


def test_empty_batch_gets_gaussian_noise():
    noise = release_sum(torch.zeros(0, 100_000), 0.7, random_bytes=random.Random(0).randbytes)
    assert scipy.stats.kstest(noise.numpy() / 0.7, "norm").pvalue > 0.01


def test_sampling_has_the_stated_rate_and_a_random_size():
    mechanism = GaussianMechanism([torch.zeros(1, requires_grad=True)], random.Random(0).randbytes)
    sizes = torch.tensor([len(mechanism.sample_indices(1000, 0.1)) for _ in range(500)]).float()
    assert 98 < sizes.mean() < 102 and 75 < sizes.var() < 105


def test_noise_does_not_repeat_with_the_seed():
    results = []
    for _ in range(2):
        torch.manual_seed(0)
        results.append(release_sum(torch.zeros(0, 8), 1))
    assert not torch.equal(*results)


@pytest.mark.filterwarnings("ignore:Optimal order")
@pytest.mark.parametrize("epsilon", [1, 8])
def test_repeated_rounds_and_an_extension_stay_within_the_budget(tmp_path, epsilon):
    plans = spend_rounds(tmp_path, "a", [1, 1, 2, 2], epsilon) + spend_rounds(
        tmp_path, "a", [3, 5, 6, 6], epsilon, rounds=6
    )
    assert plans.pop().sample_rate == 0, "the repeated last round has no budget, and so must read no contract"
    assert len(plans) == 7
    assert 0.999 * epsilon < Ledger.read_file(tmp_path).compute_spent_epsilon() <= epsilon
    accountant = PRVAccountant()
    accountant.history = [(plan.noise_multiplier, plan.sample_rate, plan.step_count) for plan in plans]
    assert 0.5 * epsilon < accountant.get_epsilon(1e-7) <= epsilon


def test_only_the_member_raises_its_budget(tmp_path):
    assert len(spend_rounds(tmp_path, "a", [1, 2, 3, 4], run_epsilon=50, own_epsilon=3)) == 4
    assert not spend_rounds(tmp_path, "b", [1], run_epsilon=50)
    assert not spend_rounds(tmp_path, "b", [1])
    assert Ledger.read_file(tmp_path).compute_spent_epsilon() == pytest.approx(3)
    assert len(spend_rounds(tmp_path, "c", [1, 2, 3, 4], run_epsilon=3, own_epsilon=50)) == 4
    ledger = Ledger.read_file(tmp_path)
    assert ledger.runs["c"].divergences == pytest.approx(ledger.runs["a"].divergences)
    assert 3.2 < ledger.compute_spent_epsilon() < 6


@pytest.mark.filterwarnings("ignore:Optimal order")
def test_conversion_to_epsilon_equals_that_of_opacus():
    for order in ORDERS:
        expected, _ = rdp.get_privacy_spent(orders=order, rdp=0.3, delta=1e-7)
        assert convert_to_epsilon(0.3, order, 1e-7) == pytest.approx(expected, 1e-12)


@pytest.mark.parametrize("own_epsilon", [None, 60])
def test_order_of_the_first_run_does_not_limit_the_second(tmp_path_factory, own_epsilon):
    directory = tmp_path_factory.mktemp("member")
    assert len(spend_rounds(directory, "a", [1, 2], 50, own_epsilon, rounds=2)) == 2
    expected = spend_rounds(tmp_path_factory.mktemp("new"), "b", [1, 2], 1, rounds=2)
    assert len(expected) == 2 and spend_rounds(directory, "b", [1, 2], 1, rounds=2) == expected


@pytest.mark.filterwarnings("ignore:Optimal order")
@pytest.mark.parametrize("first_own_epsilon", [None, 1, 50])
def test_changed_budget_is_usable_and_covers_the_earlier_runs(tmp_path, first_own_epsilon):
    plans = spend_rounds(tmp_path, "a", [1, 2], 1, first_own_epsilon, rounds=2)
    plans += spend_rounds(tmp_path, "b", [1, 2], own_epsilon=4, rounds=2)
    accountant = PRVAccountant()
    accountant.history = [(plan.noise_multiplier, plan.sample_rate, plan.step_count) for plan in plans]
    assert len(plans) == 4 and 2.5 < accountant.get_epsilon(1e-7) <= 4


def test_member_that_skips_rounds_spends_in_step_with_the_progress(tmp_path):
    spend_rounds(tmp_path, "a", range(2, 51, 8), 8, rounds=100)
    entry = Ledger.read_file(tmp_path).runs["a"]
    assert entry.divergences[entry.order] == pytest.approx(Budget(8).compute_divergence_limit(entry.order) / 2, 0.02)


@pytest.mark.parametrize(("completed_sync_count", "expected_sequence"), [(0, 1), (1, 2)])
def test_crash_during_a_write_leaves_a_whole_ledger(tmp_path, completed_sync_count, expected_sequence):
    spend_rounds(tmp_path, "a", [1], 8)
    results = [None] * completed_sync_count + [KeyboardInterrupt]
    with mock.patch("os.fsync", side_effect=results), pytest.raises(KeyboardInterrupt):
        spend_rounds(tmp_path, "a", [2], 8)
    assert Ledger.read_file(tmp_path).sequence == expected_sequence
    assert spend_rounds(tmp_path, "a", [2], 8)


def test_altered_ledger_is_refused(tmp_path):
    spend_rounds(tmp_path, "a", [1], 8)
    path = tmp_path / FILE_NAME
    path.write_text(path.read_text().replace('"epsilon": 8', '"epsilon": 9'))
    with pytest.raises(SparsemergeError, match="damaged"):
        spend_rounds(tmp_path, "a", [2], 8)


@pytest.mark.parametrize("epsilon", [0, -1, float("nan"), float("inf")])
def test_invalid_epsilon_is_refused(epsilon):
    with pytest.raises(SparsemergeError, match="epsilon is"):
        Budget(epsilon)


@pytest.mark.parametrize("run_epsilon", [None, 50])
def test_lower_budget_keeps_the_spent_epsilon(tmp_path, run_epsilon):
    spend_rounds(tmp_path, "a", [1, 2], run_epsilon, own_epsilon=8)
    expected = Ledger.read_file(tmp_path).compute_spent_epsilon()
    for round_number in (3, 2):  # Round 3 is refused, and the repeated round 2 samples no contract.
        spend_rounds(tmp_path, "a", [round_number], run_epsilon, own_epsilon=3)
        assert json.loads((tmp_path / FILE_NAME).read_text())["spent_epsilon"] == expected
        assert f"epsilon {expected:.3g} of 3 " in BudgetAccount(tmp_path, Run("a", "")).describe_budget()


def test_higher_budget_does_not_inflate_the_spent_epsilon(tmp_path):
    spent_epsilons = []
    for own_epsilon in (5, 20):  # The run's budget sets the same noise for both.
        (directory := tmp_path / str(own_epsilon)).mkdir()
        spend_rounds(directory, "a", [1], own_epsilon=5)
        spend_rounds(directory, "b", [1], run_epsilon=1, own_epsilon=own_epsilon)
        spent_epsilons.append(Ledger.read_file(directory).spent_epsilon)
    assert spent_epsilons[1] == spent_epsilons[0] < 5


def test_restored_delta_restores_the_spent_epsilon(tmp_path):
    spend_rounds(tmp_path, "a", [1], own_epsilon=8, rounds=100)
    expected = Ledger.read_file(tmp_path).spent_epsilon
    spend_rounds(tmp_path, "b", [1], run_epsilon=0.5)
    store_own_budget(tmp_path, Budget(8, 1e-9))
    store_own_budget(tmp_path, Budget(8, 1e-7))
    assert Ledger.read_file(tmp_path).spent_epsilon == pytest.approx(expected, rel=0.01)
