"""The learning sweeps of research/, and the baselines that only they use."""

import math
import subprocess
import sys

import torch
from consortium import REPOSITORY, TIMEOUT_SECONDS

from sparsemerge.simulation.quantization import BLOCK_SIZE, TwoBitChannel

sys.path.append(str(REPOSITORY))

from research.cases import Case, read_results
from research.report import compute_speedups, find_times, find_tuned_case
from research.search import GRIDS, SEEDS, list_next_cases


def test_search_finds_the_optimum_without_a_test_loss():
    optimum, results = dict(zip(GRIDS, (3.3e-4, 1.15, 0.65, 0.7, 1), strict=False)), {}
    while cases := list_next_cases(results, "many", "diloco"):
        for case in cases:
            offsets = [
                GRIDS[name].index(float(case.get_value(name))) - GRIDS[name].index(value)
                for name, value in optimum.items()
            ]
            results[case] = {"validation_loss": 1 + math.hypot(*offsets)}
    best = find_tuned_case(results, "many", "diloco")
    assert {name: float(best.get_value(name)) for name in optimum} == optimum
    assert all(best.replace_value("seed", seed) in results for seed in SEEDS)


def test_centralized_search_starts_by_itself_and_brackets_the_batch_size():
    results = {}
    while cases := list_next_cases(results, "quick", "centralized"):
        for case in cases:
            results[case] = {"validation_loss": 1 + abs(int(case.get_value("baseline-batch-size")) - 2)}
    assert find_tuned_case(results, "quick", "centralized").get_value("baseline-batch-size") == "2"


def test_duration_is_chosen_on_the_validation_split_and_checked_on_the_test_split():
    def add_rows(flags, seconds, validation_loss, test_loss, seeds=SEEDS):
        row = {"validation_loss": validation_loss, "loss": test_loss, "modeled_seconds": seconds}
        results.update({Case.from_text(f"quick {flags} duration-seconds={seconds} seed={seed}"): row for seed in seeds})

    results = {}
    add_rows("baseline=diloco", 3000, 3, 3)
    add_rows("baseline=diloco-overlap", 2000, 2.99, 2.99)
    add_rows("", 100, 1, 1, seeds=[1])
    add_rows("set=learning.gain=2", 200, 1, 1)
    for seconds, validation_loss, test_loss in ((400, 3.01, 2.99), (500, 2.99, 3.01), (600, 2.9, 2.9)):
        add_rows("", seconds, validation_loss, test_loss)
    times = find_times(results, "quick")
    assert compute_speedups(times) == {"DiLoCo": 6, "overlapped DiLoCo": 4}
    assert [time.note for time in times.values()] == ["", "", " (not reached on the test split: 3.0100)"]


def test_sweep_runs_each_case_once_and_reports_failures(base_directory, contracts_directory, tmp_path):
    case = (
        f"few baseline=diloco-2bit rounds=3 local-steps=8 rank=8 precision=float32 base-model={base_directory} data=."
    )
    command = [sys.executable, "-m", "research.sweep", "--results", tmp_path / "results.jsonl", "--workers=1"]
    command += ["--data-directory", contracts_directory]
    for cases, expected_status in ((f"{case}\n{case}", 0), (f"{case}\n{case} members=0", 1)):
        process = subprocess.run(command, input=cases, text=True, cwd=REPOSITORY, timeout=TIMEOUT_SECONDS)
        assert process.returncode == expected_status
        assert (tmp_path / "results.jsonl").read_text().count("\n") == 1
    row = read_results([tmp_path / "results.jsonl"])[Case.from_text(case)]
    assert row["loss"] < row["initial_loss"] - 0.05


def test_two_bit_channel_sends_four_values_and_carries_the_error():
    torch.manual_seed(0)
    channel, errors = TwoBitChannel(), []
    for delta in torch.randn(100, 3 * BLOCK_SIZE + 5):
        channel.quantize_delta(quantized := delta.clone())
        assert all(len(block.unique()) <= 4 for block in quantized.split(BLOCK_SIZE))
        errors.append(quantized - delta)
    assert errors[0].square().mean() < 0.14  # The best 2-bit scalar quantizer of a unit Gaussian has 0.1175.
    assert sum(errors).norm() < 1.5 * errors[0].norm()
