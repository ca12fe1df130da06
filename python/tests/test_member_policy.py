"""What `sparsemerge-train` does with a run that the member's policy refuses."""

import json
import shutil

from consortium import TIMEOUT_SECONDS, wait_until
from tiny_models import create_model
from transformers import AutoTokenizer

import sparsemerge


def save_adapter(base_directory, directory):
    tokenizer = AutoTokenizer.from_pretrained(base_directory)
    sparsemerge.save_initial_adapter(create_model(base_directory), tokenizer, directory, sequence_length=32)
    return directory


def get_status(consortium):
    return consortium.run_command("member", "status", "--directory=firm")


def test_follower_waits_until_its_policy_accepts_the_next_run(
    consortium, base_directory, contracts_directory, tmp_path
):
    consortium.enroll_member("firm")
    consortium.create_run(save_adapter(base_directory, tmp_path / "first"), rounds=1)
    trainer = consortium.start_trainer("firm", contracts_directory, "--follow")
    wait_until(lambda: trainer.poll() is not None or "waiting for the next run" in consortium.read_log("firm"))
    other_directory = shutil.copytree(base_directory, tmp_path / "other-base")
    consortium.create_run(save_adapter(other_directory, tmp_path / "second"), rounds=10_000)
    line = f"base_models = {json.dumps([str(base_directory), str(other_directory)])}"
    wait_until(lambda: trainer.poll() is not None or "Waiting for that" in consortium.read_log("firm"))
    assert f"set `{line}` under [policy]" in consortium.read_log("firm")
    status = get_status(consortium)
    assert (status["policy_refusal"]["lines"], status["accepted_sequence"]) == ([line], 0)

    consortium.append_policy("firm", "[policy]", line)
    wait_until(lambda: trainer.poll() is not None or get_status(consortium)["saved_count"] >= 2)
    consortium.run_command("run", "update", "--set=weight_cap_ratio=4")
    wait_until(lambda: trainer.poll() is not None or consortium.read_log("firm").count("Waiting for that") == 2)
    saved_count = get_status(consortium)["saved_count"]
    consortium.append_policy("firm", "allow_unequal_weights = true")
    wait_until(lambda: trainer.poll() is not None or get_status(consortium)["saved_count"] > saved_count)
    assert trainer.poll() is None


def test_trainer_exits_with_the_line_that_accepts_the_run(consortium, base_directory, contracts_directory, tmp_path):
    directory = consortium.enroll_member("firm")
    consortium.append_policy("firm", "[policy]", "minimum_updates = 4")
    consortium.create_run(save_adapter(base_directory, tmp_path / "initial"), rounds=1)
    assert consortium.start_trainer("firm", contracts_directory).wait(TIMEOUT_SECONDS) == 1
    last_line = [line for line in consortium.read_log("firm").splitlines() if line.startswith("error:")][-1]
    assert "its minimum_updates is 1, but the policy has 4; to accept it, set `minimum_updates = 1`" in last_line
    assert get_status(consortium)["policy_refusal"]["lines"] == ["minimum_updates = 1"]
    (member,) = consortium.run_command("status")["members"]
    assert member["withdrawal_reason"] == "its policy requires minimum_updates 4"
    assert not (directory / "first-run.toml").exists()
