"""The default recipe through a real cluster, on a deliberately sensitive model and with many local steps."""

import json
import subprocess
import sys
import types

import pytest
import torch
from tiny_models import save_base_model
from transformers import AutoModelForCausalLM

MINIMUM_IMPROVEMENT = 1.5
MAXIMUM_VERSION_DIVERGENCE = 0.5


@pytest.fixture(scope="module")
def simulate_run(tmp_path_factory, contracts_directory):
    """The model has sharp predictions, and a few inputs of each block are 100 times larger than the others."""
    directory = save_base_model(tmp_path_factory.mktemp("sensitive"))
    model = AutoModelForCausalLM.from_pretrained(directory)
    with torch.no_grad():
        for block in model.transformer.h:
            for norm, layer in ((block.ln_1, block.attn.c_attn), (block.ln_2, block.mlp.c_fc)):
                norm.weight[:4] *= 100
                layer.weight[:4] /= 100
        model.transformer.ln_f.weight *= 4
    model.save_pretrained(directory)

    def simulate_run(*flags):
        options = "--members=4 --rounds=4 --local-steps=250 --sequence-length=32 --rank=8 --evaluation-tokens=2048"
        command = [sys.executable, "-m", "sparsemerge.commands.simulate", "--json", "--workers=2", "--seed=0", *flags]
        command += [
            *options.split(),
            "--precision=float32",
            f"--data={contracts_directory}",
            f"--base-model={directory}",
        ]
        report = json.loads(subprocess.check_output(command))
        curve = report["sparse"]["curve"]
        return types.SimpleNamespace(
            improvement=report["initial"]["loss"] - report["sparse"]["loss"],
            divergence=max(point["version_divergence"] for point in curve),
            relative_rate=curve[-1]["learning_rate"] / curve[0]["learning_rate"],
        )

    return simulate_run


def test_defaults_learn_at_a_rate_that_suits_many_steps(simulate_run):
    result = simulate_run()
    assert result.improvement > MINIMUM_IMPROVEMENT
    assert result.divergence < MAXIMUM_VERSION_DIVERGENCE
    assert result.relative_rate < 0.5


def test_without_whitening_step_size_control_protects_the_model_but_little_is_learned(simulate_run):
    result = simulate_run("--no-calibration")
    assert 0 < result.improvement < MINIMUM_IMPROVEMENT
    assert result.divergence < MAXIMUM_VERSION_DIVERGENCE


def test_without_either_a_version_moves_too_far(simulate_run):
    result = simulate_run("--no-calibration", "--set=learning.learning_rate=0.004")  # The initial rate.
    assert result.divergence > MAXIMUM_VERSION_DIVERGENCE
