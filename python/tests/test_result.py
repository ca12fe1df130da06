"""The result of a run whose last round damages the model, against a real agent and a real cluster."""

import dataclasses
import itertools
import json
import math
import time

import numpy
import pytest
import torch
from consortium import wait_until
from member_runs import TOKENS, check_equal_logits, compute_loss, load_export, start_run
from tiny_models import create_model

import sparsemerge
from sparsemerge.agent.client import AgentClient
from sparsemerge.training.public_loss import compute_public_loss

# An agent takes a trainer for idle 10 s after the duration of its previous task.
SILENCE_SECONDS = 15


def run_step(model, optimizer):
    optimizer.zero_grad()
    model(TOKENS, labels=TOKENS).loss.backward()
    optimizer.step()


@pytest.mark.parametrize("increase", [1, math.nan])
def test_member_and_export_get_the_best_version(consortium, base_directory, increase):
    model = create_model(base_directory)
    member_directory = start_run(consortium, model, base_directory, rounds=3)
    optimizer = torch.optim.SGD([parameter for parameter in model.parameters() if parameter.requires_grad], 0.05)

    def evaluate():
        is_last_version = 2 in member.losses and 3 not in member.losses
        return compute_loss(model) + (increase if is_last_version else 0)

    with sparsemerge.Member(member_directory) as member:
        for current_round in member.iterate_rounds(model, evaluate=evaluate):
            for _ in current_round.iterate_steps():
                run_step(model, optimizer)

    assert (member.result_version, member.final_task.version) == (2, 3)
    assert compute_loss(model) == pytest.approx(member.losses[2], abs=1e-5)
    check_equal_logits(model, load_export(consortium, base_directory, torch.float32))
    assert json.loads((consortium.directory / "exported/training.json").read_text())["version"] == 2


@pytest.mark.parametrize("local_steps", [4, 0])
def test_member_that_misses_the_finished_task_of_an_unevaluated_run_gets_the_last_version(
    consortium, base_directory, local_steps
):
    model = create_model(base_directory)
    member_directory = start_run(
        consortium, model, base_directory, rounds=9, local_steps=local_steps, deadline_seconds=60
    )
    optimizer = torch.optim.SGD([parameter for parameter in model.parameters() if parameter.requires_grad], 0.05)
    next_run = None  # Its creation waits for this trainer's vote until deadline_seconds.

    with sparsemerge.Member(member_directory) as member:
        for current_round in member.iterate_rounds(model):
            for _ in current_round.iterate_steps():
                run_step(model, optimizer)
                if current_round.number >= 3 and not next_run:
                    run_id = consortium.run_command("run", "stop")["id"]
                    next_run = consortium.run_command("run", "continue")
                    wait_until(lambda run=next_run: member.get_status()["run_id"] == run["id"])

    finished_run = consortium.run_command("status")["runs"][0]
    assert (member.result_version, member.final_task.version) == (None, finished_run["version"])
    check_equal_logits(model, load_export(consortium, base_directory, flags=["--last", f"--run={run_id}"]))


def train_rounds(member, model, evaluate, sign=1, round_count=None):
    optimizer = torch.optim.SGD(
        [parameter for parameter in model.parameters() if parameter.requires_grad], 0.05, maximize=sign < 0
    )
    for current_round in itertools.islice(member.iterate_rounds(model, evaluate=evaluate), round_count):
        for _ in current_round.iterate_steps():
            run_step(model, optimizer)


@pytest.mark.parametrize(("sign", "expected_version"), [(1, 2), (-1, 0)])
def test_member_that_starts_after_the_run_evaluates_its_start(consortium, base_directory, sign, expected_version):
    model = create_model(base_directory)
    member_directory = start_run(consortium, model, base_directory, rounds=2)
    with sparsemerge.Member(member_directory) as member:
        train_rounds(member, model, None, sign)
        assert member.result_version is None
        train_rounds(member, model, lambda: compute_loss(model))

    assert (list(member.losses), member.result_version) == ([2, 0], expected_version)
    assert compute_loss(model) == pytest.approx(member.losses[expected_version], abs=1e-5)


def test_waiting_member_gets_a_result_that_is_decided_later(consortium, base_directory):
    model = create_model(base_directory)
    member_directory = start_run(consortium, model, base_directory, rounds=2)
    with sparsemerge.Member(member_directory) as member:
        train_rounds(member, model, None)
        assert member.result_version is None
        for version, loss in ((0, 3), (2, 2)):
            AgentClient(member_directory).report_evaluation(
                dataclasses.replace(member.final_task, version=version), loss, 3
            )
        member.wait_for_next_run()
        train_rounds(member, model, None)
    assert member.result_version == 2


def test_member_evaluates_the_last_version_of_an_extension_that_it_has_missed(consortium, base_directory):
    model = create_model(base_directory)
    member_directory = start_run(consortium, model, base_directory, rounds=1)
    client = AgentClient(member_directory)

    def evaluate():
        if list(member.losses) == [0]:  # Version 1 is the last, until another trainer completes an extension.
            consortium.run_command("run", "update", "--rounds=2")
            task = member.get_connection().wait_for_task(None)
            numpy.full(client.get_vector("version", task.run_id, 1, bool).values.size, 1e-3, "f").tofile(
                task.result_path
            )
            client.submit_delta(task, 1)
            wait_until(lambda: consortium.get_run()["state"] == "finished")
        return 3.0 - len(member.losses)

    with sparsemerge.Member(member_directory) as member:
        train_rounds(member, model, evaluate)
    assert (list(member.losses), member.result_version) == ([0, 1, 2], 2)


def test_member_that_lacks_the_start_evaluates_it_during_the_run(consortium, base_directory):
    model = create_model(base_directory)
    member_directory = start_run(consortium, model, base_directory, rounds=1000)
    initial_loss = compute_loss(model)
    with sparsemerge.Member(member_directory) as member:
        train_rounds(member, model, None, round_count=3)
        rounds = member.iterate_rounds(model, evaluate=lambda: compute_loss(model))
        for _ in itertools.takewhile(lambda _: 0 not in member.losses, rounds):
            assert member.final_task is None

    assert next(iter(member.losses)) > 0
    assert member.losses[0] == pytest.approx(initial_loss, abs=1e-5)


def test_result_awaits_a_trainer_that_evaluates_an_earlier_version(consortium, base_directory):
    model = create_model(base_directory)
    member_directory = start_run(consortium, model, base_directory, rounds=1)
    optimizer = torch.optim.SGD([parameter for parameter in model.parameters() if parameter.requires_grad], 0.05)
    client, states = AgentClient(member_directory), []

    def evaluate():
        if not states:  # Version 0 is evaluated after the only submission.
            wait_until(lambda: client.observe_status()["run_state"] == "finished")
            time.sleep(SILENCE_SECONDS)
            states.append(client.observe_status()["readiness"])
        return compute_loss(model)

    with sparsemerge.Member(member_directory) as member:
        for current_round in member.iterate_rounds(model, evaluate=evaluate):
            for _ in current_round.iterate_steps():
                run_step(model, optimizer)

    assert states == ["preparing"]


def test_member_with_its_own_epsilon_reports_only_the_public_loss(consortium, base_directory, monkeypatch):
    losses, report_evaluation = {}, AgentClient.report_evaluation

    def record_accepted_report(client, task, loss, base_loss, is_public, damage):
        report_evaluation(client, task, loss, base_loss, is_public, damage)
        assert is_public
        losses.setdefault(task.version, loss)  # The cluster keeps the first report.

    monkeypatch.setattr(AgentClient, "report_evaluation", record_accepted_report)
    model = create_model(base_directory)
    member_directory = start_run(consortium, model, base_directory, rounds=1)
    optimizer = torch.optim.AdamW(model.parameters())
    contracts = torch.randint(50, (40, 3, 1, 16))
    privacy = sparsemerge.PrivateTraining(
        optimizer, contracts, lambda tokens: model(tokens, labels=tokens).loss, batch_size=2, epsilon=8
    )

    with sparsemerge.Member(member_directory) as member:
        for current_round in member.iterate_rounds(model, evaluate=lambda: 100.0, privacy=privacy):
            for _ in current_round.iterate_steps():
                privacy.run_step(current_round.learning_rate)

    assert not consortium.get_run()["losses"], "the operator's curve has only held-out losses"
    probe_tokens = json.loads((consortium.directory / "initial/sparsemerge.json").read_text())["probe_tokens"]
    assert losses.keys() == {0, 1}
    assert member.result_version is None, "a loss on public text is no vote in a run without privacy"
    assert losses[0] == pytest.approx(compute_public_loss(model, probe_tokens), rel=1e-4)
    last_model = load_export(consortium, base_directory, flags=["--last"]).eval()
    assert losses[0] != losses[1] == pytest.approx(compute_public_loss(last_model, probe_tokens), rel=1e-4)
