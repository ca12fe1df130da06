import dataclasses
import json
import os
import re
import shutil
import socket
import subprocess
import sys
import sysconfig
from pathlib import Path

import numpy as np
import pytest
import torch
from consortium import TIMEOUT_SECONDS
from transformers import AutoTokenizer

from sparsemerge.commands.simulate import create_parser
from sparsemerge.documents.sample_contracts import generate_contracts
from sparsemerge.errors import SparsemergeError
from sparsemerge.simulation import initial_version
from sparsemerge.simulation.attacks import apply_attack
from sparsemerge.simulation.dataset import Examples, load_dataset
from sparsemerge.simulation.dataset_cache import load_cached_dataset
from sparsemerge.simulation.options import ATTACK_NAMES, SimulationOptions
from sparsemerge.simulation.population import SimulatedMember, compute_member_losses, create_members
from sparsemerge.simulation.report import check_initial_loss, read_baselines
from sparsemerge.simulation.runner import create_model
from sparsemerge.simulation.sampling import select_batch_rows


def start_simulator(base_directory, data_path, *flags):
    command = [Path(sysconfig.get_path("scripts"), "sparsemerge-simulate"), "--data", data_path, "--json", *flags]
    command += ["--base-model", base_directory, "--rank=8", "--precision=float32", "--workers=2"]
    loopback_name = next(name for _, name in socket.if_nameindex() if name.startswith("lo"))
    return subprocess.Popen(command, stdout=subprocess.PIPE, env={**os.environ, "GLOO_SOCKET_IFNAME": loopback_name})


def read_output(process):
    try:
        output, _ = process.communicate(timeout=TIMEOUT_SECONDS)
    finally:
        process.terminate()
    assert process.returncode == 0
    return output


def test_two_machines_train_through_one_cluster(base_directory, contracts_directory, tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    flags = ["--members=10", "--rounds=6", "--hostile=0.1", "--attack=empty", "--baseline=dense"]
    flags += ["--baseline=dense-whitened", "--baseline=centralized", "--evaluation-tokens=4096"]
    processes = [
        start_simulator(base_directory, contracts_directory, *flags, *machine_flags)
        for machine_flags in (
            ["--machine-count=2", f"--rendezvous=127.0.0.1:{port}"],
            ["--machine-count=2", f"--rendezvous=127.0.0.1:{port}", "--machine-index=1"],
            ["--baseline-only", "--output-directory", tmp_path / "baseline"],
        )
    ]
    first_output, second_output, _ = map(read_output, processes)
    report = json.loads(first_output)

    assert second_output == b""
    assert report["final_loss"] < report["initial_loss"] - 0.05
    expected_ratio = (report["initial_loss"] - report["final_loss"]) / (report["initial_loss"] - report["dense_loss"])
    assert report["gain_ratio"] == pytest.approx(expected_ratio)
    assert report["upload_bytes_max"] < report["parameter_count"] * 4 / 30
    assert report["sparse"]["curve"][0]["saved_count"] == 6
    assert report["inclusion_rate_min"] > 0
    assert report["refusals"] == {}

    options = {
        "evaluation_tokens": 4096,
        "data": contracts_directory,
        "rounds": 6,
        "hostile": 0.1,
        "rank": 8,
        "base_model": str(base_directory),
    }
    baseline_path = tmp_path / "baseline" / "report.json"
    one_machine = read_baselines(baseline_path, SimulationOptions(members=10, **options))
    assert one_machine["dense"]["loss"] == pytest.approx(report["dense_loss"], abs=1e-3)
    assert one_machine["dense_whitened"]["loss"] == pytest.approx(report["dense_whitened_loss"], abs=1e-3)
    assert report["dense_whitened_loss"] < report["initial_loss"] - 0.05
    assert report["centralized"]["token_count"] == pytest.approx(report["sparse"]["token_count"], abs=4 * 64)
    assert report["centralized_loss"] < report["initial_loss"] - 0.05
    with pytest.raises(SparsemergeError, match="has members 10, but this run has 20"):
        read_baselines(baseline_path, SimulationOptions(members=20, **options))
    check_initial_loss(baseline_path, report["initial_loss"])
    with pytest.raises(SparsemergeError, match="train the baselines again"):
        check_initial_loss(baseline_path, report["initial_loss"] + 0.1)


def test_members_in_shifts_leave_and_rejoin_the_roster(base_directory, contracts_directory):
    flags = ["--members=20", "--rounds=7", "--away=0.5", "--shift-rounds=2", "--local-steps=2", "--no-calibration"]
    report = json.loads(read_output(start_simulator(base_directory, contracts_directory, *flags)))
    counts = [point["saved_count"] for point in report["sparse"]["curve"]]
    assert 6 <= counts[1] <= 10 and 6 <= counts[5] <= 10  # These rounds opened before the members left.
    assert [counts[index] for index in (0, 2, 3, 4, 6)] == [12, 6, 12, 12, 6]


@pytest.mark.parametrize("has_overlap", [True, False])
def test_arms_on_the_clock_use_their_duration(base_directory, contracts_directory, has_overlap):
    flags = ["--members=6", "--step-seconds=2", "--duration-seconds=800", "--compute-spread=1", "--batch-size=2"]
    flags += ["--set=training_seconds=20", f"--set=overlap={str(has_overlap).lower()}", "--evaluation-tokens=1024"]
    baseline = "diloco-overlap" if has_overlap else "diloco"
    flags += [f"--baseline={baseline}", "--baseline-learning-rate=0.002", "--baseline-momentum=0.5"]
    report = json.loads(read_output(start_simulator(base_directory, contracts_directory, *flags)))

    curve, baseline_arm = report["sparse"]["curve"], report[baseline.replace("-", "_")]
    seconds_per_byte = 8 * 40e6 / report["parameter_count"] / 5e6
    round_seconds, preconditioner_seconds = np.zeros(len(curve)), report["preconditioner_download_seconds"]
    assert preconditioner_seconds > 0
    for index, point in enumerate(curve):
        link_seconds = seconds_per_byte * (point["upload_bytes_max"] + point["download_bytes"])
        transfer_seconds = 1 + link_seconds + min(link_seconds, preconditioner_seconds)
        round_seconds[index] = max(20, transfer_seconds) if has_overlap else 20 + transfer_seconds
        preconditioner_seconds = max(0, preconditioner_seconds - round_seconds[index] + link_seconds)
    assert report["modeled_seconds"] == pytest.approx(report["map_download_seconds"] + round_seconds.sum())
    assert report["modeled_seconds"] == pytest.approx(800, abs=round_seconds.max())
    assert baseline_arm["modeled_seconds"] == pytest.approx(800)

    charges = [report[f"{name}_seconds"] for name in ("map_download", "probe", "map_multiplication")]
    assert min(charges) > 0
    training_seconds = round_seconds[:-1].sum() + 20 if has_overlap else 20 * len(curve)
    used_seconds = 2 * np.mean(report["sparse"]["step_counts"]) + sum(charges[1:])
    assert used_seconds == pytest.approx(training_seconds, abs=8)
    assert max(report["final_loss"], baseline_arm["loss"]) < report["initial_loss"] - 0.05


def test_centralized_baseline_equals_stock_adamw(base_directory, contracts_directory):
    flags = ["--baseline=centralized", "--baseline-only", "--baseline-tokens=3200", "--baseline-batch-size=5"]
    flags += ["--baseline-warmup-rounds=0", "--baseline-anneal-fraction=0", "--baseline-learning-rate=0.002"]
    process = start_simulator(base_directory, contracts_directory, *flags, "--evaluation-tokens=1024")

    options = SimulationOptions(contracts_directory, base_model=str(base_directory), rank=8, evaluation_tokens=1024)
    tokenizer = AutoTokenizer.from_pretrained(base_directory)
    dataset = load_cached_dataset(options, tokenizer)
    model = create_model(options, dataset, tokenizer)
    optimizer = torch.optim.AdamW(model.parameters(), 0.002, (0.9, 0.99), weight_decay=0)
    for step in range(10):
        tokens = torch.from_numpy(dataset.train.tokens[select_batch_rows(range(len(dataset.train)), 0, step, 5)]).long()
        optimizer.zero_grad()
        model(tokens, labels=tokens).loss.backward()
        optimizer.step()
    tokens = torch.from_numpy(dataset.test.tokens).long()

    report = json.loads(read_output(process))
    assert report["centralized_loss"] == pytest.approx(model(tokens, labels=tokens).loss.item(), abs=1e-3)
    assert report["centralized_loss"] < report["initial_loss"] - 0.05


def test_each_pass_draws_every_row_once():
    rows = range(100, 121)
    drawn = np.concatenate([select_batch_rows(rows, 1, batch_index, 6) for batch_index in range(7)]).tolist()
    assert sorted(drawn[:21]) == list(rows) != drawn[:21]
    assert drawn[21:] == drawn[:21]


def test_classification_learns_the_labels(base_directory, tmp_path):
    with (tmp_path / "clauses.jsonl").open("w") as file:
        for contract in generate_contracts(100):
            for index, clause in enumerate(contract.text.split("\n\n")[1:]):
                _, label, text = clause.split(". ", 2)
                print(json.dumps({"id": f"{contract.identifier}#{index}", "label": label, "text": text}), file=file)
    flags = ["--task=classification", "--members=6", "--rounds=6", "--size-spread=2", "--batch-size=4"]
    report = json.loads(
        read_output(start_simulator(base_directory, tmp_path, *flags, "--baseline=diloco", "--baseline=alone"))
    )
    assert max(report["final_loss"], report["diloco_loss"]) < report["initial_loss"] - 0.2
    alone = report["alone"]
    assert max(alone["adapted_loss"], alone["consortium_loss"], alone["alone_loss"]) < alone["base_loss"] - 0.2
    assert alone["adapted_loss"] != alone["consortium_loss"]
    better_count = sum(member["adapted_loss"] < member["alone_loss"] for member in alone["members"].values())
    assert report["better_than_alone_fraction"] == better_count / 6


def test_demo_exports_an_adapter_that_reproduces_its_loss(base_directory, tmp_path):
    command = [sys.executable, "-m", "sparsemerge.demo", "--base-model", base_directory, "--rounds=4"]
    output = read_output(subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE)).decode()
    before, after, reproduced = map(float, re.findall(r"\d\.\d{3}", output))
    assert after < before - 0.05
    assert reproduced == pytest.approx(after, abs=0.01)
    assert (tmp_path / "demo-output" / "loss.png").read_bytes().startswith(b"\x89PNG")


def test_splits_are_disjoint_by_contract_and_ignore_duplicates(base_directory, contracts_directory, tmp_path):
    tokenizer = AutoTokenizer.from_pretrained(base_directory)
    dataset = load_dataset(contracts_directory, tokenizer, 32, 10**6, has_labels=False)
    positions = [set(examples.positions) for examples in (dataset.train, dataset.validation, dataset.test)]
    assert [len(item) for item in positions] == [96, 12, 12]
    assert len(set.union(*positions)) == 120

    copy = shutil.copytree(contracts_directory, tmp_path / "contracts")
    (copy / "supply" / "z.txt").write_text((copy / "lease" / "lease-0003.txt").read_text().upper())
    assert np.array_equal(load_dataset(copy, tokenizer, 32, 10**6, has_labels=False).train.tokens, dataset.train.tokens)


def test_cached_dataset_follows_its_file(base_directory, tmp_path):
    tokenizer, path = AutoTokenizer.from_pretrained(base_directory), tmp_path / "contracts.jsonl"
    for contract_count, expected_file_count in ((20, 1), (20, 1), (21, 2)):
        path.write_text("".join(json.dumps({"text": item.text}) + "\n" for item in generate_contracts(contract_count)))
        options = SimulationOptions(data=[path], cache_directory=tmp_path / "cache")
        expected = load_dataset(path, tokenizer, options.sequence_length, options.evaluation_tokens, has_labels=False)
        actual = load_cached_dataset(options, tokenizer)
        np.testing.assert_equal(dataclasses.asdict(actual), dataclasses.asdict(expected))
        assert len(list(options.cache_directory.iterdir())) == expected_file_count


def test_cached_adapter_is_calibrated_once_per_seed_and_rank(base_directory, tmp_path, monkeypatch):
    def write_marker(options, model, tokenizer, directory):
        directory.mkdir()
        (directory / "marker").write_text(str(index))

    monkeypatch.setattr(initial_version, "_calibrate_adapter", write_marker)
    tokenizer, path = AutoTokenizer.from_pretrained(base_directory), tmp_path / "contracts.jsonl"
    path.write_text("".join(json.dumps({"text": item.text}) + "\n" for item in generate_contracts(20)))
    options = SimulationOptions(data=[path], cache_directory=tmp_path / "cache", base_model=str(base_directory))
    dataset = load_cached_dataset(options, tokenizer)
    for index, (changes, expected_index) in enumerate([({}, 0), ({"seed": 1}, 1), ({"rank": 4}, 2), ({}, 0)]):
        changed = dataclasses.replace(options, **changes)
        model = create_model(changed, dataset, tokenizer)
        initial_version.create_adapter_directory(changed, model, tokenizer, tmp_path / str(index))
        assert (tmp_path / str(index) / "marker").read_text() == str(expected_index)


def test_repeated_data_flag_reads_each_file(base_directory, tmp_path):
    lines = [json.dumps({"text": item.text}) + "\n" for item in generate_contracts(30)]
    for name, part in {"a": lines[:15], "b": lines[15:], "all": lines}.items():
        (tmp_path / f"{name}.jsonl").write_text("".join(part))
    tokenizer = AutoTokenizer.from_pretrained(base_directory)
    roots = create_parser().parse_args([f"--data={tmp_path}/{name}.jsonl" for name in "ab"]).data
    actual, expected = (load_dataset(data, tokenizer, 32, 1000, False) for data in (roots, tmp_path / "all.jsonl"))
    np.testing.assert_equal(dataclasses.asdict(actual), dataclasses.asdict(expected))


def test_slow_large_members_only_reorders_the_speeds():
    default, reordered = (
        create_members(SimulationOptions(data=Path(), slow_large_members=value), 10_000) for value in (False, True)
    )
    assert [member.rows for member in reordered] == [member.rows for member in default]
    reordered.sort(key=lambda member: -member.contract_count)
    assert [member.speed for member in reordered] == sorted(member.speed for member in default)


def test_members_span_the_requested_sizes_and_speeds():
    members = create_members(SimulationOptions(data=Path(), members=400, hostile=0.1), 1_000_000)
    sizes = [len(member.rows) for member in members]
    assert [row for member in members for row in member.rows] == list(range(1_000_000))
    assert max(sizes) / min(sizes) == pytest.approx(40, rel=0.01)
    assert {member.step_count for member in members} == set(range(2, 9))
    assert sum(member.is_hostile for member in members) == 40


def test_member_loss_comes_from_the_closest_held_out_contracts():
    train = Examples(np.zeros((4, 2)), np.array([0, 1, 8, 100]))
    held_out = Examples(np.zeros((4, 2)), np.array([2, 2, 9, 101]))
    members = [SimulatedMember(0, rows, 1, 1.0, 1, False) for rows in (range(2), range(2, 4))]
    assert list(compute_member_losses(members, train, held_out, np.array([1.0, 3.0, 10.0, 20.0]))) == [2, 15]


@pytest.mark.parametrize("attack", ATTACK_NAMES)
def test_every_attack_changes_the_delta(attack):
    honest = torch.randn(10_000)
    delta = honest.clone()
    apply_attack(attack, delta, run_seed=0, member_seed=1)
    assert delta.isfinite().all()
    assert (delta - honest).norm() > 0.9 * honest.norm()


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({"members": 0}, "--members is 0"),
        ({"hostile": float("nan")}, "--hostile is nan"),
        ({"baseline_only": True}, "needs --baseline"),
        ({"duration_seconds": 60}, "need --step-seconds"),
        ({"machine_count": 2}, "--rendezvous"),
    ],
)
def test_invalid_option_is_named(options, expected):
    with pytest.raises(SparsemergeError, match=expected):
        SimulationOptions(data=Path(), **options)
