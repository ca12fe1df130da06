"""`sparsemerge-train` prepares again when its contracts or its run change."""

import json
import shutil

import pytest
from consortium import TIMEOUT_SECONDS, wait_until
from tiny_models import create_model
from transformers import AutoTokenizer

import sparsemerge
from sparsemerge.commands import review

# Replaces the run during the first call of a function that precedes the first task.
REPLACING_PROGRAM = """
import subprocess
import sparsemerge.{module} as module
from sparsemerge.commands.train import main

original = module.{function}
def replace_run(*arguments):
    module.{function} = original
    subprocess.run(["{binary}", "run", "continue", "--rounds=2", "--set=privacy.epsilon=0"], check=True)
    while b"{run_id}" in subprocess.check_output(["{binary}", "member", "status", "--directory=firm", "--json"]):
        pass
    return original(*arguments)
module.{function} = replace_run
main()
"""


@pytest.fixture(scope="module")
def adapter_directory(base_directory, tmp_path_factory):
    directory = tmp_path_factory.mktemp("initial")
    tokenizer = AutoTokenizer.from_pretrained(base_directory)
    sparsemerge.save_initial_adapter(create_model(base_directory), tokenizer, directory, sequence_length=32)
    return directory


def test_running_trainer_discards_withdrawn_contracts(consortium, adapter_directory, contracts_directory, tmp_path):
    def wait_for_training(text, count, expected_discard_count):
        wait_until(lambda: trainer.poll() is not None or consortium.read_log("firm").count(text) >= count)
        expected_count = consortium.get_run()["trained_round_count"] + 2  # An empty round also gives a version.
        wait_until(lambda: trainer.poll() is not None or consortium.get_run()["trained_round_count"] >= expected_count)
        assert trainer.poll() is None
        assert consortium.read_log("firm").count("the residual is discarded") == expected_discard_count

    data_directory = shutil.copytree(contracts_directory, tmp_path / "data")
    touched_path, removed_path, excluded_path = sorted(data_directory.rglob("*.txt"))[:3]
    excluded_path.write_text("A privileged memorandum.")  # A generated contract can overlap others, which would follow.
    directory = consortium.enroll_member("firm")
    # A withdrawal between an upload's last byte and its commit leaves the round open until its deadline.
    consortium.create_run(adapter_directory, rounds=10_000, deadline_seconds=60)
    trainer = consortium.start_trainer("firm", data_directory)
    wait_for_training("read 120 contracts", 1, 0)
    touched_path.touch()
    wait_for_training("read 120 contracts", 2, 0)
    removed_path.unlink()
    wait_for_training("read 119 contracts", 1, 1)
    (directory / "exclusions.txt").write_text(excluded_path.name)
    wait_for_training("read 118 contracts", 1, 2)
    assert consortium.read_log("firm").count("INFO loading ") == 1
    consortium.run_command("run", "stop")
    assert trainer.wait(TIMEOUT_SECONDS) == 0


def test_restored_files_do_not_undo_a_revocation(consortium, adapter_directory, contracts_directory, tmp_path):
    def review_table(command):
        flags = [command, "--reason=table", f"--data={data_directory}", f"--directory={directory}"]
        review.run_review(review.create_parser().parse_args(flags))

    data_directory = shutil.copytree(contracts_directory, tmp_path / "data")
    (data_directory / "a.csv").write_text("text\nA privileged memorandum.\n")
    directory = consortium.enroll_member("firm")
    review_table("approve")
    approvals = (directory / "approvals.json").read_bytes()
    consortium.create_run(adapter_directory, rounds=10_000, deadline_seconds=60)
    trainer = consortium.start_trainer("firm", data_directory)
    wait_until(lambda: consortium.get_run()["trained_round_count"])
    review_table("revoke")
    wait_until(lambda: "read 120 contracts" in consortium.read_log("firm"))
    expected_count = consortium.get_run()["trained_round_count"] + 2
    wait_until(lambda: consortium.get_run()["trained_round_count"] >= expected_count)
    (directory / "exclusions.txt").unlink()
    (directory / "approvals.json").write_bytes(approvals)
    assert trainer.wait(TIMEOUT_SECONDS) == 1
    assert "exclusions.txt is missing" in consortium.read_log("firm")


def train_with_replacement(consortium, contracts_directory, module, function):
    consortium.enroll_member("firm")
    run_id = consortium.get_run()["id"]
    program = REPLACING_PROGRAM.format(module=module, function=function, binary=consortium.binary, run_id=run_id)
    command = ["python", "-c", program, "--data", contracts_directory, "--directory=firm"]
    return consortium.start_process("firm", *command).wait(TIMEOUT_SECONDS)


@pytest.mark.parametrize("target", [("training.contract_training", "load_trainer"), ("member", "check_precision")])
def test_preparing_trainer_joins_the_replacing_run(consortium, adapter_directory, contracts_directory, target):
    consortium.create_run(adapter_directory)
    assert train_with_replacement(consortium, contracts_directory, *target) == 0
    record = json.loads((consortium.directory / "firm/adapter/training.json").read_text())
    assert (record["run_id"], record["version"]) == (consortium.get_run()["id"], 2)


def test_preparing_trainer_refuses_a_replacing_run_without_privacy(consortium, adapter_directory, contracts_directory):
    consortium.create_run(adapter_directory, **{"privacy.epsilon": 8})
    assert train_with_replacement(consortium, contracts_directory, "member", "check_precision") == 1
    assert "privacy settings differ" in consortium.read_log("firm")
    assert consortium.get_run()["version"] == 0
