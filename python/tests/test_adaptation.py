"""`sparsemerge-adapt`, and the procedures that it shares with the simulator."""

import json
import math
import random

import pytest
import torch
from consortium import TIMEOUT_SECONDS
from peft import PeftModel
from tiny_models import create_model
from transformers import AutoModelForCausalLM, AutoTokenizer

import sparsemerge
from sparsemerge.agent.binary import stop_process
from sparsemerge.training.adaptation import adapt_version, train_alone
from sparsemerge.training.run_record import RunRecord
from sparsemerge.training.settings import TrainerSettings


class QuadraticLearner:
    """Gradient descent on a parabola around 1, with a validation parabola around `validation_optimum`."""

    def __init__(self, curvature, validation_optimum=1.0):
        self.curvature, self.validation_optimum = curvature, validation_optimum

    def train_adapter(self, start, learning_rates):
        return 1 + (start - 1) * math.prod(1 - rate * self.curvature for rate in learning_rates)

    def compute_validation_loss(self, values):
        return float((values - self.validation_optimum) ** 2)


@pytest.mark.parametrize(
    ("curvature", "validation_optimum", "expected"), [(1000, 1, 1), (1000, 0.5, 0.5), (1000, -1, 0), (math.nan, 1, 0)]
)
def test_adaptation_keeps_the_part_of_its_change_that_validates(curvature, validation_optimum, expected):
    adapted = adapt_version(QuadraticLearner(curvature, validation_optimum), torch.zeros(()), 100)
    assert adapted.item() == pytest.approx(expected)


@pytest.mark.parametrize("curvature", [50, 10_000])
def test_training_alone_corrects_a_rate_that_is_too_low_or_too_high(curvature):
    learner = QuadraticLearner(curvature)
    assert adapt_version(learner, torch.zeros(()), 100) < 0.8
    assert train_alone(learner, torch.zeros(()), 100) == pytest.approx(1, abs=0.05)


def test_member_adapts_the_final_version_offline(consortium, base_directory, contracts_directory, tmp_path):
    tokenizer = AutoTokenizer.from_pretrained(base_directory)
    sparsemerge.save_initial_adapter(create_model(base_directory), tokenizer, tmp_path / "initial", sequence_length=64)
    member_directory = consortium.enroll_member("firm")

    def run_adapt(data_directory, *flags):
        command = ["sparsemerge-adapt", "--data", data_directory, "--directory=firm", *flags]
        return consortium.start_process("adapt", *command).wait(TIMEOUT_SECONDS)

    assert run_adapt(contracts_directory) == 1
    assert "run sparsemerge-train until the run finishes" in consortium.read_log("adapt")
    consortium.create_run(tmp_path / "initial", rounds=3, local_steps=30)
    assert consortium.start_trainer("firm", contracts_directory).wait(TIMEOUT_SECONDS) == 0
    stop_process(consortium.cluster)
    assert run_adapt(contracts_directory) == 0

    (output_directory,) = (member_directory / "adapted").iterdir()
    assert "# Confidential adaptation" in (output_directory / "README.md").read_text()
    models = json.loads((output_directory / "report.json").read_text())["models"]
    assert models["adapted"]["loss"] < models["consortium"]["loss"] < models["base"]["loss"]
    assert models["alone"]["loss"] < models["base"]["loss"] - 0.05
    assert TrainerSettings.read_file(output_directory) == TrainerSettings.read_file(member_directory / "adapter")
    assert (output_directory / "report.png").read_bytes().startswith(b"\x89PNG")
    assert all(path.stat().st_mode & 0o077 == 0 for path in output_directory.iterdir())

    texts = [path.read_text() for path in random.Random(0).sample(sorted(contracts_directory.rglob("*.txt")), 16)]
    tokens = torch.tensor(tokenizer("".join(texts))["input_ids"][: 128 * 64]).view(-1, 64)

    def compute_loss(adapter_directory):
        model = PeftModel.from_pretrained(AutoModelForCausalLM.from_pretrained(base_directory), adapter_directory)
        return model(tokens, labels=tokens).loss.item()

    assert compute_loss(output_directory) < compute_loss(member_directory / "adapter")


def test_training_alone_covers_the_runs_that_led_to_the_result(
    consortium, base_directory, contracts_directory, tmp_path
):
    tokenizer, model = AutoTokenizer.from_pretrained(base_directory), create_model(base_directory)
    sparsemerge.save_initial_adapter(model, tokenizer, tmp_path / "initial", sequence_length=32)
    member_directory = consortium.enroll_member("firm")

    def train_run(*flags):
        assert consortium.start_trainer("firm", contracts_directory, *flags).wait(TIMEOUT_SECONDS) == 0
        return RunRecord.read_file(member_directory / ("experiments/trial/adapter" if flags else "adapter"))

    consortium.create_run(tmp_path / "initial", "--experiment=trial", rounds=3, local_steps=8)
    step_count = train_run("--run=trial").step_count
    consortium.create_run(consortium.export_adapter("--run=trial"), rounds=1, local_steps=2)
    step_count += train_run().step_count
    consortium.run_command("run", "continue", "--rounds=1")
    step_count += train_run().step_count
    command = ["sparsemerge-adapt", "--data", contracts_directory, "--directory=firm", "--output-directory=adapted"]
    assert consortium.start_process("adapt", *command).wait(TIMEOUT_SECONDS) == 0

    models = json.loads((consortium.directory / "adapted" / "report.json").read_text())["models"]
    assert models["alone"]["step_count"] > models["consortium"]["step_count"] == step_count
    consortium.create_run(tmp_path / "initial", rounds=1, local_steps=2)
    assert train_run().earlier_step_count == 0
