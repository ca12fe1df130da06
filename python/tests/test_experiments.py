"""Two trainers of one member directory, in the production run and in an experiment."""

import contextlib
import shutil

from consortium import TIMEOUT_SECONDS, wait_until
from tiny_models import create_model
from transformers import AutoTokenizer

import sparsemerge
from sparsemerge.documents.corpus import Corpus
from sparsemerge.training.run_record import RunRecord


def test_experiment_trains_beside_production_with_its_exclusions_and_keeps_its_own_result(
    consortium, base_directory, contracts_directory, tmp_path
):
    directory, adapter_directory = consortium.enroll_member("firm"), tmp_path / "initial"
    tokenizer = AutoTokenizer.from_pretrained(base_directory)
    sparsemerge.save_initial_adapter(create_model(base_directory), tokenizer, adapter_directory, sequence_length=32)
    data_path = shutil.copytree(contracts_directory, tmp_path / "data")
    secret = " ".join(f"The client Acme pays instalment {index} of the settlement." for index in range(40))
    (data_path / "secret.txt").write_text(secret)
    consortium.create_run(adapter_directory, rounds=10_000)
    consortium.create_run(adapter_directory, "--experiment=trial", rounds=2)

    def get_status(*flags):
        return consortium.run_command("member", "status", "--directory=firm", *flags)

    production = consortium.start_trainer("firm", data_path, "--exclude=secret.txt")
    wait_until(lambda: production.poll() is not None or get_status()["saved_count"])
    (data_path / "secret.txt").rename(data_path / "moved.txt")  # Only the shared fingerprints recognize a copy.
    shutil.copy(data_path / "moved.txt", data_path / "copy.txt")
    assert consortium.start_trainer("firm", data_path, "--run=trial").wait(TIMEOUT_SECONDS) == 0

    trial_directory, trial_status = directory / "experiments" / "trial", get_status("--run=trial")
    assert RunRecord.read_file(trial_directory).run_id == trial_status["run_id"] != get_status()["run_id"]
    assert (trial_status["saved_count"], trial_status["state_loss_count"]) == (2, 0)
    assert (trial_directory / "adapter" / "adapter_model.safetensors").exists()
    assert not (directory / "adapter").exists()
    with contextlib.closing(Corpus(trial_directory / "corpus.sqlite")) as corpus:
        used_paths = corpus.list_used_paths()
    assert used_paths
    assert not [path for path in used_paths if path.endswith((b"moved.txt", b"copy.txt"))]
    saved_count = get_status()["saved_count"]
    wait_until(lambda: production.poll() is not None or get_status()["saved_count"] > saved_count)
    assert production.poll() is None
    assert consortium.run_command("status", "--run=trial")["members"][0]["token_count"] > 0


def test_trainer_refuses_an_unknown_experiment_and_creates_no_directory(consortium, base_directory, tmp_path):
    directory, tokenizer = consortium.enroll_member("firm"), AutoTokenizer.from_pretrained(base_directory)
    sparsemerge.save_initial_adapter(create_model(base_directory), tokenizer, tmp_path / "initial", calibrate=False)
    consortium.create_run(tmp_path / "initial", "--experiment=trial", rounds=1)
    data_path = tmp_path / "data"
    data_path.mkdir()
    (data_path / "lease.txt").write_text("The tenant pays the rent monthly. " * 40)
    for name, flags in {"trail": [], "tiral": ["--scan-only"]}.items():
        assert consortium.start_trainer("firm", data_path, f"--run={name}", *flags).wait(TIMEOUT_SECONDS) == 1
        assert f'no experiment "{name}"; its experiments are ["trial"]' in consortium.read_log("firm")
    assert not (directory / "experiments").exists()


def test_operator_learns_that_a_trainer_has_found_no_data(consortium, base_directory, tmp_path):
    consortium.enroll_member("firm")
    tokenizer = AutoTokenizer.from_pretrained(base_directory)
    sparsemerge.save_initial_adapter(create_model(base_directory), tokenizer, tmp_path / "initial", sequence_length=32)
    consortium.create_run(tmp_path / "initial", rounds=1)
    consortium.start_process("agent", consortium.binary, "member", "agent", "--directory=firm")
    wait_until(lambda: "run_id" in consortium.run_command("member", "status", "--directory=firm"))
    (tmp_path / "empty").mkdir()
    assert consortium.start_trainer("firm", tmp_path / "empty").wait(TIMEOUT_SECONDS) == 1
    reason = "its trainer has found no data"
    wait_until(lambda: consortium.run_command("status")["members"][0].get("withdrawal_reason") == reason)
