"""The Python API at the start and at the end of a run."""

import fcntl
import types

import pytest
import torch
from consortium import wait_until
from member_runs import TOKENS, check_equal_logits, compute_loss, load_export, start_run
from tiny_models import create_model

import sparsemerge
from sparsemerge.training.shared_agent import SharedAgent


def run_step(model):
    model.zero_grad()
    model(TOKENS, labels=TOKENS).loss.backward()
    torch.optim.SGD([parameter for parameter in model.parameters() if parameter.requires_grad], 0.05).step()


def train_until_finished(member, model, evaluate=None):
    for current_round in member.iterate_rounds(model, evaluate=evaluate):
        for _ in current_round.iterate_steps():
            run_step(model)


def test_extension_before_the_result_continues_the_rounds(consortium, base_directory, monkeypatch):
    model = create_model(base_directory)
    member_directory = start_run(consortium, model, base_directory, rounds=2)

    def extend_run(agent, *arguments):
        monkeypatch.undo()
        consortium.run_command("run", "update", "--rounds=4")
        return agent.wait_for_result(*arguments)

    monkeypatch.setattr(SharedAgent, "wait_for_result", extend_run)
    with sparsemerge.Member(member_directory) as member:
        train_until_finished(member, model, lambda: compute_loss(model))
    assert member.result_version == member.final_task.version == 4
    check_equal_logits(model, load_export(consortium, base_directory))


def test_wait_for_the_next_run_ends_after_an_extension_that_was_missed():
    status = {"member_state": "active", "run_state": "finished"}
    statuses = iter([status | {"version": 0}, status | {"run_id": "run", "version": 8}])
    agent = types.SimpleNamespace(announce_preparation=lambda: None, get_status=lambda: next(statuses))
    SharedAgent.wait_for_next_run(agent, types.SimpleNamespace(run_id="run", version=3))
    assert next(statuses, None) is None


def test_agent_is_held_until_the_loop_has_stored_its_restrictions(consortium, base_directory):
    model = create_model(base_directory)
    member_directory = start_run(consortium, model, base_directory, rounds=2)
    with sparsemerge.Member(member_directory) as member, (member_directory / "hold.lock").open() as lock_file:
        member.get_adapter_config()
        with pytest.raises(BlockingIOError):
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        train_until_finished(member, model)
        assert member.get_status()["saved_count"] == 2


def test_negative_loss_is_not_reported_and_does_not_block_the_loop(consortium, base_directory, caplog):
    model = create_model(base_directory)
    with sparsemerge.Member(start_run(consortium, model, base_directory, rounds=2)) as member:
        train_until_finished(member, model, lambda: -0.5)
    assert (member.result_version, member.final_task.version) == (None, 2)
    assert "negative" in caplog.text


def test_loop_without_iterate_steps_follows_the_versions(consortium, base_directory):
    model = create_model(base_directory)
    settings = {"rounds": 12, "local_steps": 0, "training_seconds": 1}
    with sparsemerge.Member(start_run(consortium, model, base_directory, **settings)) as member:
        for current_round in member.iterate_rounds(model, evaluate=lambda: 1.0):
            run_step(model)
            wait_until(lambda number=current_round.number: member.get_status()["version"] >= number - 1)
    assert member.losses.keys() - {0, 12}
