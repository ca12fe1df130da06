"""The default recipe through a real cluster, on a deliberately sensitive model and with many local steps."""

import json
import subprocess
import sys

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
        divergence = max(point["version_divergence"] for point in report["sparse"]["curve"])
        return report["initial"]["loss"] - report["sparse"]["loss"], divergence

    return simulate_run


def test_defaults_learn_and_no_version_moves_far(simulate_run):
    improvement, divergence = simulate_run()
    assert improvement > MINIMUM_IMPROVEMENT
    assert divergence < MAXIMUM_VERSION_DIVERGENCE


def test_the_improvement_needs_whitening(simulate_run):
    assert simulate_run("--no-calibration")[0] < MINIMUM_IMPROVEMENT


def test_the_small_steps_need_step_size_control(simulate_run):
    assert simulate_run("--set=learning.learning_rate=0.0015")[1] > MAXIMUM_VERSION_DIVERGENCE
