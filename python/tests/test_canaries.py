import json
import subprocess
import sys

import numpy as np
import pytest
import scipy.special
from consortium import TIMEOUT_SECONDS

from sparsemerge.simulation.canaries import compute_epsilon_lower_bound, compute_true_positive_rate

EPSILON = 1
SIMULATOR = "from sparsemerge.commands.simulate import main; main()"
NOISE_REMOVAL = "import torch; torch.special.ndtri = torch.zeros_like; "


def test_lower_bound_is_valid_and_tight_for_randomized_response():
    generator, bounds = np.random.default_rng(0), []
    for _ in range(200):
        is_inserted = generator.random(1000) < 0.5
        scores = is_inserted == (generator.random(1000) < scipy.special.expit(2))
        bounds.append(compute_epsilon_lower_bound(scores.astype(float), is_inserted, 1e-7))
    assert np.median(bounds) > 1.6 and np.quantile(bounds, 0.95) < 2


def test_true_positive_rate_allows_one_false_positive_in_a_hundred():
    scores = np.append(np.arange(100), [50, 98, 98.5, 200])
    assert compute_true_positive_rate(scores, np.arange(104) >= 100) == 0.5


@pytest.mark.parametrize("has_noise", [True, False])
def test_lower_bound_exceeds_epsilon_only_without_noise(base_directory, contracts_directory, has_noise):
    command = [sys.executable, "-c", SIMULATOR if has_noise else NOISE_REMOVAL + SIMULATOR, "--json"]
    command += ["--data", contracts_directory, "--base-model", base_directory, "--precision=float32", "--workers=2"]
    command += ["--members=3", "--rounds=4", "--local-steps=1", "--batch-size=24", "--sequence-length=16"]
    command += ["--contract-limit=10", "--size-spread=1", "--evaluation-tokens=256", "--canaries=120"]
    command += [f"--set=privacy.epsilon={EPSILON}", "--set=learning.compression=10"]
    report = json.loads(subprocess.check_output(command, timeout=TIMEOUT_SECONDS))
    assert report["privacy"]["epsilon"] == EPSILON
    for key in ("epsilon_lower_bound", "update_epsilon_lower_bound"):
        assert (report[key] < EPSILON) == has_noise
