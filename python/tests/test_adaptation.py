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


class QuadraticLearner:
    """Gradient descent on a parabola around 1, with a validation parabola around `validation_optimum`."""

    def __init__(self, curvature, validation_optimum=1.0):
        self.curvature, self.validation_optimum, self.step_count = curvature, validation_optimum, 0

    def iterate_steps(self, start, learning_rates):
        self.values = start.clone()
        for learning_rate in learning_rates:
            self.values -= learning_rate * self.curvature * (self.values - 1)
            self.step_count += 1
            yield

    def get_values(self):
        return self.values.clone()

    def compute_validation_loss(self):
        return float((self.values - self.validation_optimum) ** 2)


@pytest.mark.parametrize("curvature", [3, 1e3, 1e5])
def test_search_finds_a_rate_for_any_sensitivity(curvature):
    learner = QuadraticLearner(curvature)
    checkpoint, step_count = adapt_version(learner, torch.zeros(()), 1000)
    assert checkpoint.validation_loss < 1e-3
    assert step_count == learner.step_count <= 500


@pytest.mark.parametrize("curvature", [10, math.nan])
def test_adaptation_keeps_the_version_if_every_trial_is_worse(curvature):
    checkpoint, _ = adapt_version(QuadraticLearner(curvature, validation_optimum=-1), torch.zeros(()), 100)
    assert (checkpoint.step_count, checkpoint.values.item()) == (0, 0)


def test_training_alone_stops_before_it_overfits():
    assert train_alone(QuadraticLearner(0.2, validation_optimum=0.6), torch.zeros(()), 1000).validation_loss < 0.005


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
    models = json.loads((output_directory / "report.json").read_text())["models"]
    assert models["adapted"]["loss"] < models["consortium"]["loss"] < models["base"]["loss"]
    assert models["alone"]["loss"] < models["base"]["loss"] - 0.05
    assert (output_directory / "report.png").read_bytes().startswith(b"\x89PNG")
    assert all(path.stat().st_mode & 0o077 == 0 for path in output_directory.iterdir())

    texts = [path.read_text() for path in random.Random(0).sample(sorted(contracts_directory.rglob("*.txt")), 16)]
    tokens = torch.tensor(tokenizer("".join(texts))["input_ids"][: 128 * 64]).view(-1, 64)

    def compute_loss(adapter_directory):
        model = PeftModel.from_pretrained(AutoModelForCausalLM.from_pretrained(base_directory), adapter_directory)
        return model(tokens, labels=tokens).loss.item()

    assert compute_loss(output_directory) < compute_loss(member_directory / "adapter")
