"""`sparsemerge-train` as a process."""

import os
import re
import shutil
import signal
import subprocess

import huggingface_hub.utils
import pytest
import transformers.utils
from consortium import TIMEOUT_SECONDS, wait_until
from recording_proxy import RecordingProxy
from tiny_models import create_model
from transformers import AutoTokenizer

import sparsemerge
from sparsemerge.agent.binary import stop_process

# Logs each name lookup and connection of the Python process and its forks.
CONNECTION_LOGGER = """
import sys
def log_connection(event, arguments):
    if event in ("socket.connect", "socket.sendto", "socket.getaddrinfo"):
        print("connection:", arguments[0].family.name if event != "socket.getaddrinfo" else "DNS", file=sys.stderr)
sys.addaudithook(log_connection)
from sparsemerge.commands.train import main
main()
"""


@pytest.fixture(scope="module")
def adapter_directory(base_directory, tmp_path_factory):
    directory = tmp_path_factory.mktemp("initial")
    tokenizer = AutoTokenizer.from_pretrained(base_directory)
    sparsemerge.save_initial_adapter(create_model(base_directory), tokenizer, directory, sequence_length=64)
    return directory


def list_children(process):
    return [int(pid) for pid in subprocess.check_output(["pgrep", "-P", str(process.pid)]).split()]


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
        (agent_pid,) = list_children(trainer)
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


def test_hugging_face_telemetry_is_off():
    assert "telemetry/off" in transformers.utils.http_user_agent()
    assert "torch" not in huggingface_hub.utils.build_hf_headers()["user-agent"]
