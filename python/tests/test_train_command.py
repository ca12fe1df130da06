"""`sparsemerge-train` as a process."""

import json
import os
import re
import shutil
import signal
import subprocess

import huggingface_hub.utils
import pytest
import safetensors.torch
import torch
import transformers.utils
from consortium import TIMEOUT_SECONDS, wait_until
from recording_proxy import RecordingProxy
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator
from tiny_models import create_model
from transformers import AutoTokenizer

import sparsemerge
from sparsemerge.agent.binary import stop_process
from sparsemerge.documents.sample_contracts import generate_contracts

# Logs each name lookup and connection of the Python process and its forks.
CONNECTION_LOGGER = """
import sys
def log_connection(event, arguments):
    if event in ("socket.connect", "socket.sendto", "socket.getaddrinfo"):
        # One write, because several threads connect.
        sys.stderr.write("connection: %s " % (arguments[0].family.name if event != "socket.getaddrinfo" else "DNS"))
sys.addaudithook(log_connection)
from sparsemerge.commands.train import main
main()
"""


@pytest.fixture(scope="module")
def adapter_directory(base_directory, tmp_path_factory):
    directory = tmp_path_factory.mktemp("initial")
    tokenizer = AutoTokenizer.from_pretrained(base_directory)
    sparsemerge.save_initial_adapter(
        create_model(base_directory, modules_to_save=["ln_f"]), tokenizer, directory, sequence_length=64
    )
    return directory


def list_agents(process):
    return [
        int(pid) for pid in subprocess.check_output(["pgrep", "-P", str(process.pid), "-f", "member agent"]).split()
    ]


def test_training_survives_crashes_and_an_outage(consortium, adapter_directory, contracts_directory):
    consortium.enroll_member("firm")
    consortium.create_run(adapter_directory, rounds=1000)

    def wait_for_progress():
        version = consortium.get_run()["version"]
        wait_until(lambda: trainer.poll() is not None or consortium.get_run()["version"] >= version + 3)
        assert trainer.poll() is None

    trainer = consortium.start_trainer("firm", contracts_directory)
    wait_for_progress()
    for _ in range(3):
        (agent_pid,) = list_agents(trainer)
        os.kill(agent_pid, signal.SIGKILL)
        wait_for_progress()

    trainer.kill()
    stop_process(consortium.cluster)
    trainer = consortium.start_trainer("firm", contracts_directory)
    wait_until(lambda: trainer.poll() is not None or consortium.read_log("firm").count("read 120 contracts") == 2)
    consortium.start_cluster()
    wait_for_progress()

    consortium.run_command("run", "stop")
    assert trainer.wait(TIMEOUT_SECONDS) == 0
    status, run = consortium.run_command("member", "status", "--directory", "firm"), consortium.get_run()
    assert status["saved_count"] == run["trained_round_count"]
    assert status["state_loss_count"] == 0
    assert run["losses"][-1]["loss"] < run["losses"][0]["loss"]
    assert re.search(r"included in \d+ of \d+ rounds \(100%\); sent [\d.]+ MB", consortium.read_log("firm"))


def test_no_contract_text_or_file_name_leaves_the_member(consortium, adapter_directory, contracts_directory, tmp_path):
    data_directory = shutil.copytree(contracts_directory, tmp_path / "Zeppelin clients")
    (data_directory / "Quokka merger.txt").write_text("Xylophone Holdings shall acquire the target. " * 50)
    (data_directory / "Wombat scan.pdf").write_text("Narwhal, in a damaged file")
    member_directory = consortium.enroll_member("firm")
    consortium.create_run(adapter_directory, rounds=3)

    with RecordingProxy(tmp_path / "cluster" / "coordinator-1" / "identity.pem", member_directory) as proxy:
        command = ["python", "-c", CONNECTION_LOGGER, "--data", data_directory, "--directory", "firm"]
        assert consortium.start_process("firm", *command).wait(TIMEOUT_SECONDS) == 0

    log = consortium.read_log("firm")
    assert "Wombat scan.pdf' is unreadable" in log
    assert set(re.findall(r"connection: (\w+)", log)) == {"AF_UNIX"}
    sent = b"".join(proxy.sent_chunks)
    assert b'"base_loss"' in sent, "the recording must be plaintext"
    update_bytes = consortium.get_run()["last_publication"]["upload_bytes_max"]
    assert any(len(chunk) >= update_bytes for chunk in proxy.sent_chunks), "the recording must include the updates"
    for secret in ("Zeppelin", "Quokka", "Xylophone", "Wombat", "Narwhal", "Agreement", "license-0000", tmp_path.name):
        assert secret.encode() not in sent
    files = [path for path in member_directory.rglob("*") if path.is_file()]
    assert [path for path in files if path.stat().st_mode & 0o077] == []


def check_equal_adapters(directory, expected_directory):
    paths = (path / "adapter_model.safetensors" for path in (directory, expected_directory))
    torch.testing.assert_close(*map(safetensors.torch.load_file, paths))


def test_follow_joins_later_runs_and_keeps_every_result(
    consortium, adapter_directory, base_directory, contracts_directory, tmp_path
):
    member_directory = consortium.enroll_member("firm")
    local_copy = shutil.copytree(base_directory, tmp_path / "local-copy")
    trainer = consortium.start_trainer(
        "firm", contracts_directory, "--follow", "--precision=bfloat16", "--base-model", local_copy
    )

    def wait_for_log(text, count):
        wait_until(lambda: trainer.poll() is not None or consortium.read_log("firm").count(text) >= count)
        assert trainer.poll() is None

    consortium.create_run(adapter_directory, rounds=2)
    wait_for_log("waiting for the next run", 1)
    first_export = consortium.export_adapter().rename(tmp_path / "first")
    curves = EventAccumulator(str(next((member_directory / "tensorboard").iterdir()))).Reload()
    assert [point.step for point in curves.Scalars("train/loss")] == [1, 2]
    assert [point.step for point in curves.Scalars("held_out/loss")] == [0, 1, 2]

    consortium.create_run(adapter_directory, rounds=1000, local_steps=0, training_seconds=30)
    wait_for_log("computing in", 2)
    consortium.run_command("run", "stop")
    consortium.create_run(adapter_directory, rounds=3)
    wait_until(
        lambda: (
            trainer.poll() is not None or re.search("(?s)finished at version 3.*next run", consortium.read_log("firm"))
        )
    )

    check_equal_adapters(member_directory / "adapter", consortium.export_adapter())
    check_equal_adapters(next((member_directory / "adapters").glob("*-version-2")), first_export)
    assert [path for path in (member_directory / "adapter").iterdir() if b"local-copy" in path.read_bytes()] == []


def write_conversations(directory):
    directory.mkdir(exist_ok=True)
    with (directory / "chats.jsonl").open("w") as file:
        for contract in generate_contracts(200):
            messages = [
                {"role": "user", "content": contract.text[:90]},
                {"role": "assistant", "content": contract.text[90:]},
            ]
            print(json.dumps({"messages": messages}), file=file)


def test_run_continues_with_documents_and_conversations(consortium, adapter_directory, contracts_directory, tmp_path):
    write_conversations(shutil.copytree(contracts_directory, tmp_path / "data"))
    consortium.enroll_member("firm")
    consortium.append_policy("firm", "[policy]", 'objectives = ["text", "chat", "text+chat"]')
    consortium.create_run(adapter_directory, rounds=1)
    trainer = consortium.start_trainer("firm", tmp_path / "data", "--follow")

    def wait_for_runs(count):
        wait_until(lambda: trainer.poll() is not None or consortium.read_log("firm").count("the next run") == count)
        assert trainer.poll() is None

    wait_for_runs(1)
    consortium.run_command("run", "continue", "--objective=text+chat")
    wait_for_runs(2)
    # Only the first run left the conversations out.
    assert re.findall(r"objective is (\S+), so these records are not used", consortium.read_log("firm")) == ["'text'"]
    for directory in (tmp_path / "firm" / "adapter", consortium.export_adapter()):
        assert json.loads((directory / "sparsemerge.json").read_text())["objective"] == "text+chat"


def test_continuation_with_conversations_needs_a_chat_template(consortium, base_directory, tmp_path):
    tokenizer = AutoTokenizer.from_pretrained(base_directory)
    tokenizer.chat_template = None
    sparsemerge.save_initial_adapter(create_model(base_directory), tokenizer, tmp_path / "initial", calibrate=False)
    consortium.create_run(tmp_path / "initial", rounds=1)
    with pytest.raises(AssertionError, match="has no chat template"):
        consortium.run_command("run", "continue", "--objective=text+chat")
    assert [run["state"] for run in consortium.run_command("run", "list")] == ["waiting"]
    consortium.run_command("run", "continue", "--objective=text+completion")


def test_two_processes_train_chat_records_on_a_4_bit_base_as_one_member(consortium, base_directory, tmp_path):
    write_conversations(tmp_path / "data")
    tokenizer = AutoTokenizer.from_pretrained(base_directory)
    sparsemerge.save_initial_adapter(
        create_model(base_directory), tokenizer, tmp_path / "initial", sequence_length=64, objective="chat"
    )
    member_directory = consortium.enroll_member("firm")
    consortium.create_run(tmp_path / "initial", rounds=3, local_steps=0, training_seconds=1, overlap="true")

    launcher = ["torchrun", "--standalone", "--local-addr=127.0.0.1", "--nproc-per-node=2", "--no-python"]
    flags = ["--load-in-4bit", "--gradient-checkpointing", "--gradient-accumulation-steps=2", "--device=cpu"]
    process = consortium.start_process(
        "firm", *launcher, "sparsemerge-train", "--data=data", "--directory=firm", *flags
    )

    assert process.wait(TIMEOUT_SECONDS) == 0
    assert re.findall(r"round (\d): trained", consortium.read_log("firm")) == ["1", "2", "3"]
    assert re.search(r"4-bit quantization changes this model's predictions by 0\.\d+", consortium.read_log("firm"))
    losses = consortium.get_run()["losses"]
    assert losses[-1]["loss"] < losses[0]["loss"]
    check_equal_adapters(member_directory / "adapter", consortium.export_adapter())


def test_weight_far_above_the_readable_contracts_is_refused(consortium, adapter_directory, contracts_directory):
    consortium.enroll_member("firm", contract_count=50_000)
    consortium.create_run(adapter_directory)
    assert consortium.start_trainer("firm", contracts_directory).wait(TIMEOUT_SECONDS) == 1
    assert "declared 50000 contracts, but this member can read only 120" in consortium.read_log("firm")
    assert consortium.get_run()["version"] == 0


def test_hugging_face_telemetry_is_off():
    assert "telemetry/off" in transformers.utils.http_user_agent()
    assert "torch" not in huggingface_hub.utils.build_hf_headers()["user-agent"]
