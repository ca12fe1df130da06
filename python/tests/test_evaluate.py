"""`sparsemerge-evaluate` beside a real trainer on a real cluster."""

import json
import random
import sys

import pytest
import torch
from consortium import TIMEOUT_SECONDS, wait_until
from member_runs import load_export, start_run
from tiny_models import create_model
from transformers import AutoTokenizer

from sparsemerge.training.examples import ExampleEncoder

HELD_OUT_TEXT = "The supplier shall deliver the goods to the buyer."


def create_record(text):
    return {"prompt": "Who does what? ", "completion": text}


def start_evaluator(consortium, log_name, text):
    (consortium.directory / "held-out.jsonl").write_text(json.dumps(create_record(text)))
    script = "from sparsemerge.commands.evaluate import main; main()"
    return consortium.start_process(
        log_name, sys.executable, "-c", script, "--data=held-out.jsonl", "--precision=float32"
    )


def test_curve_has_the_loss_of_the_export_and_survives_a_restart(consortium, base_directory):
    member_directory = start_run(consortium, create_model(base_directory), base_directory, "completion", rounds=4)
    first = start_evaluator(consortium, "first", HELD_OUT_TEXT)
    wait_until(lambda: "evaluation" in consortium.run_command("status") or first.poll() is not None)
    first.terminate()
    assert first.wait(TIMEOUT_SECONDS) == 130

    second = start_evaluator(consortium, "second", HELD_OUT_TEXT)
    data_path = consortium.directory / "training.jsonl"
    data_path.write_text("".join(json.dumps(create_record(f"{index}. {HELD_OUT_TEXT}")) + "\n" for index in range(40)))
    assert consortium.start_trainer(member_directory.name, data_path).wait(TIMEOUT_SECONDS) == 0
    assert second.wait(TIMEOUT_SECONDS) == 0

    curve = consortium.run_command("status")["evaluation"]
    assert [curve["points"][index]["version"] for index in (0, 1, -1)] == [0, 1, 4]
    assert curve["points"][-1]["trained_seconds"] == pytest.approx(consortium.get_run()["trained_seconds"])
    encoder = ExampleEncoder(AutoTokenizer.from_pretrained(base_directory), 64)
    example = encoder.encode_record(create_record(HELD_OUT_TEXT), random.Random(0))
    tokens, labels = torch.tensor([example.input_ids]), torch.tensor([example.labels])
    model = load_export(consortium, base_directory, torch.float32)
    assert curve["points"][-1]["loss"] == pytest.approx(model(tokens, labels=labels).loss.item(), abs=1e-4)
    with model.disable_adapter():
        assert curve["base_loss"] == pytest.approx(model(tokens, labels=labels).loss.item(), abs=1e-4)
    (plot_path,) = (consortium.directory / "cluster/evaluations").glob("*.png")
    assert plot_path.read_bytes().startswith(b"\x89PNG")

    assert start_evaluator(consortium, "other", "The tenant shall pay the rent.").wait(TIMEOUT_SECONDS) == 1
    assert "losses on other held-out text" in consortium.read_log("other")
    assert consortium.run_command("status")["evaluation"] == curve
