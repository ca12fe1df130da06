"""The size of private steps in a small consortium, and a last round whose charged delta is lost."""

import dataclasses
from unittest import mock

import pytest
import torch
from member_runs import TOKENS, start_run
from tiny_models import create_model

import sparsemerge
from sparsemerge.agent.client import Task
from sparsemerge.privacy import step_size
from sparsemerge.privacy.ledger import Ledger
from sparsemerge.training.rounds import RoundLoop


def train_privately(base_directory, member_directory):
    """Returns the learning rate and the number of sampled contracts of each step."""
    model, steps = create_model(base_directory), []
    compute_loss = mock.Mock(side_effect=lambda tokens: model(tokens, labels=tokens).loss)
    contracts = [[TOKENS[:1]]] * 40
    privacy = sparsemerge.PrivateTraining(torch.optim.SGD(model.parameters()), contracts, compute_loss, batch_size=40)
    with sparsemerge.Member(member_directory) as member:
        for current_round in member.iterate_rounds(model, privacy=privacy):
            for _ in current_round.iterate_steps():
                compute_loss.reset_mock()
                privacy.run_step(current_round.learning_rate)
                steps.append((current_round.learning_rate, compute_loss.call_count))
    return steps


@pytest.mark.parametrize(
    ("member_count", "signal", "expected_rate"),
    [(16, 40, 0.02), (400, 40, 0.02), (4, 40, 0.005), (4, 200, 0.025), (0, 40, 0.02)],
)
def test_fewer_members_need_more_signal_for_the_full_rate(member_count, signal, expected_rate):
    task = Task("", "train", "", 0, "", "", 1, 1, "", "", 1, 0, 1e-3, "map", local_divergence=0.09)
    task = dataclasses.replace(task, privacy={"epsilon": 8}, roster_count=member_count)
    assert step_size.compute_learning_rate(task, 32, 1, signal) == pytest.approx(expected_rate)


@pytest.mark.parametrize(("member_count", "signal", "expected_rate"), [(1, 2, 4e-4), (16, 12, 2e-3), (16, 200, 4e-3)])
def test_noise_limit_also_applies_in_a_run_without_privacy(member_count, signal, expected_rate):
    task = Task("", "train", "", 0, "", "", 1, 1, "", "", 1, 0, 4e-3, "map", local_divergence=0.25)
    task = dataclasses.replace(task, roster_count=member_count)
    assert step_size.compute_learning_rate(task, 32, 1, signal) == pytest.approx(expected_rate)


def test_single_private_member_takes_small_steps(consortium, base_directory):
    settings = {"rounds": 1, "privacy.epsilon": 8}
    member_directory = start_run(consortium, create_model(base_directory), base_directory, **settings)
    ((learning_rate, _),) = train_privately(base_directory, member_directory)
    assert 0 < learning_rate < step_size.MAXIMUM_ROUND_NOISE / 10


def test_run_finishes_after_a_stop_between_the_last_ledger_entry_and_its_submission(consortium, base_directory):
    settings = {"rounds": 1, "privacy.epsilon": 8}
    member_directory = start_run(consortium, create_model(base_directory), base_directory, **settings)
    with mock.patch.object(RoundLoop, "_write_delta", side_effect=InterruptedError), pytest.raises(InterruptedError):
        train_privately(base_directory, member_directory)
    spent_epsilon = Ledger.read_file(member_directory).compute_spent_epsilon()
    assert spent_epsilon > 7.99

    ((_, contract_count),) = train_privately(base_directory, member_directory)

    assert contract_count == 0
    assert consortium.get_run()["state"] == "finished"
    assert Ledger.read_file(member_directory).compute_spent_epsilon() == spent_epsilon
