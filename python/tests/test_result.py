"""The result of a run whose last round damages the model, against a real agent and a real cluster."""

import json

import pytest
import torch
from member_runs import TOKENS, check_equal_logits, compute_loss, load_export, start_run
from tiny_models import create_model

import sparsemerge


def test_member_and_export_get_the_best_version(consortium, base_directory):
    model = create_model(base_directory)
    member_directory = start_run(consortium, model, base_directory, rounds=3)
    optimizer = torch.optim.SGD([parameter for parameter in model.parameters() if parameter.requires_grad], 0.05)

    def evaluate():
        is_last_version = 2 in member.losses
        return compute_loss(model) + is_last_version

    with sparsemerge.Member(member_directory) as member:
        for current_round in member.iterate_rounds(model, evaluate=evaluate):
            for _ in current_round.iterate_steps():
                optimizer.zero_grad()
                model(TOKENS, labels=TOKENS).loss.backward()
                optimizer.step()

    assert (member.result_version, member.final_task.version) == (2, 3)
    assert compute_loss(model) == pytest.approx(member.losses[2], abs=1e-5)
    check_equal_logits(model, load_export(consortium, base_directory, torch.float32))
    assert json.loads((consortium.directory / "exported/training.json").read_text())["version"] == 2
