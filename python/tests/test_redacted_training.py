"""`--redact` is a restriction, like `--exclude`."""

import json
import shutil
import subprocess

from consortium import TIMEOUT_SECONDS, wait_until
from tiny_models import create_model
from transformers import AutoTokenizer

import sparsemerge
from sparsemerge.agent.binary import stop_process


def test_redaction_discards_unsent_training_and_outlasts_its_flag(
    consortium, base_directory, contracts_directory, tmp_path
):
    directory, data_path = consortium.enroll_member("firm"), shutil.copytree(contracts_directory, tmp_path / "data")
    (data_path / "deal.txt").write_text("The price for VANTERRA\nHoldings is $4,750,000, says Okonkwo.")
    tokenizer = AutoTokenizer.from_pretrained(base_directory)
    sparsemerge.save_initial_adapter(create_model(base_directory), tokenizer, tmp_path / "initial", sequence_length=32)
    consortium.create_run(tmp_path / "initial", rounds=10_000)

    def train_round(trainer):
        version = consortium.get_run()["version"]
        wait_until(lambda: trainer.poll() is not None or consortium.get_run()["version"] > version + 2)
        assert trainer.poll() is None

    def count_discards():
        return consortium.read_log("firm").count("the residual is discarded")

    def list_stored_secrets():
        content = b"".join(path.read_bytes() for path in directory.glob("corpus.sqlite*"))
        return [secret for secret in ("VANTERRA", "4,750,000", "Okonkwo") if secret.encode() in content]

    train_round(trainer := consortium.start_trainer("firm", data_path))
    stop_process(trainer)
    assert (count_discards(), len(list_stored_secrets())) == (0, 3)

    (list_path := tmp_path / "terms.txt").write_text("Vanterra Holdings\r\n$4,750,000\r\n", encoding="utf-16")
    train_round(trainer := consortium.start_trainer("firm", data_path, "--redact", list_path.name))
    stop_process(trainer)
    assert (count_discards(), list_stored_secrets()) == (1, ["Okonkwo"])

    train_round(trainer := consortium.start_trainer("firm", data_path))
    assert (count_discards(), list_stored_secrets()) == (1, ["Okonkwo"])
    (tmp_path / "new.txt").write_text("Vanterra Holdings\n$4,750,000\nOkonkwo\n")
    (tmp_path / "new.txt").replace(list_path)
    wait_until(lambda: trainer.poll() is not None or count_discards() == 2)
    train_round(trainer)
    assert list_stored_secrets() == []
    stop_process(trainer)

    command = ["sparsemerge-train", f"--data={data_path}", f"--directory={directory}", "--print-text"]
    lines = subprocess.check_output(command, env=consortium.environment).splitlines()
    assert "The price for [REDACTED] is $[REDACTED], says [REDACTED]." in [json.loads(line)["text"] for line in lines]

    list_path.rename(tmp_path / "moved.txt")
    assert consortium.start_trainer("firm", data_path).wait(TIMEOUT_SECONDS) == 1
    assert f"cannot read the list of --redact {list_path}" in consortium.read_log("firm")
    (directory / "exclusions.txt").unlink()
    assert consortium.start_trainer("firm", data_path).wait(TIMEOUT_SECONDS) == 1
    assert f"is missing, and had 'redact: {list_path}'" in consortium.read_log("firm")
