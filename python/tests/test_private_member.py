"""Private members on a real cluster."""

import itertools
import json
import shutil
from pathlib import Path

import peft
import pytest
import torch
from consortium import TIMEOUT_SECONDS, wait_until
from tiny_models import create_model
from transformers import AutoTokenizer, Trainer, TrainingArguments

import sparsemerge
from sparsemerge.agent.client import AgentClient
from sparsemerge.privacy.ledger import FILE_NAME, Ledger
from sparsemerge.privacy.step_size import STABLE_STEP_SIZE
from sparsemerge.training.step_size import RateController

PRIVATE_RUN = {"privacy.epsilon": 8}


@pytest.fixture(scope="module")
def adapter_directory(base_directory, tmp_path_factory):
    directory = tmp_path_factory.mktemp("private")
    tokenizer = AutoTokenizer.from_pretrained(base_directory)
    sparsemerge.save_initial_adapter(create_model(base_directory), tokenizer, directory, sequence_length=32)
    return directory


@pytest.fixture
def train_privately(base_directory):
    """Returns a function that trains until the run finishes, or until `stop_round` starts."""

    def train_rounds(directory, stop_round=None, run_step=None, **options):
        model = create_model(base_directory)
        optimizer = torch.optim.AdamW(model.parameters())
        contracts = torch.randint(50, (40, 3, 1, 16))
        privacy = sparsemerge.PrivateTraining(
            optimizer, contracts, lambda tokens: model(tokens, labels=tokens).loss, batch_size=2, **options
        )
        with sparsemerge.Member(directory) as member:
            for current_round in member.iterate_rounds(model, privacy=privacy):
                if current_round.number == stop_round:
                    break
                for _ in current_round.iterate_steps():
                    run_step(optimizer) if run_step else privacy.run_step(current_round.learning_rate)

    return train_rounds


def test_command_spends_its_budget_across_a_crash_and_then_leaves(consortium, adapter_directory, contracts_directory):
    consortium.enroll_member("firm")
    consortium.create_run(adapter_directory, rounds=15, **PRIVATE_RUN)
    trainer = consortium.start_trainer("firm", contracts_directory, "--epsilon=3")
    wait_until(lambda: trainer.poll() is not None or consortium.get_run()["version"] >= 1)
    trainer.kill()
    trainer.wait()
    trainer = consortium.start_trainer("firm", contracts_directory, "--follow", "--precision=float32")
    wait_until(lambda: trainer.poll() is not None or "waiting for the next run" in consortium.read_log("firm"))
    model = peft.AutoPeftModelForCausalLM.from_pretrained(consortium.directory / "firm" / "adapter")
    tokens = torch.tensor(json.loads((adapter_directory / "sparsemerge.json").read_text())["probe_tokens"])
    assert consortium.get_run()["losses"][-1]["loss"] == pytest.approx(model(tokens, labels=tokens).loss.item(), 1e-4)

    consortium.create_run(adapter_directory, rounds=2)
    assert trainer.wait(TIMEOUT_SECONDS) == 1
    assert "the privacy budget is used up" in consortium.read_log("firm")
    status = consortium.run_command("member", "status", "--directory=firm")
    assert 2.99 < status["privacy"]["spent_epsilon"] <= 3 and not status["accepted_sequence"]
    consortium.start_process("audit", consortium.binary, "audit").wait()
    assert "privacy budget is used up" in consortium.read_log("audit")


def test_ledger_precedes_each_release_and_its_loss_stops_training(
    consortium, adapter_directory, train_privately, monkeypatch
):
    directory, recorded_rounds, token_counts = consortium.enroll_member("firm"), [], []
    path, backup_directory = directory / FILE_NAME, directory.with_name("backup")
    submit_delta = AgentClient.submit_delta

    def record_submission(client, task, *arguments):
        recorded_rounds.append((task.round, Ledger.read_file(directory).runs[task.run_id].last_round))
        submit_delta(client, task, *arguments)

    monkeypatch.setattr(RateController, "add_tokens", lambda controller, count: token_counts.append(count))
    monkeypatch.setattr(AgentClient, "submit_delta", record_submission)
    consortium.create_run(adapter_directory, rounds=9, **PRIVATE_RUN)
    train_privately(directory, stop_round=2)
    shutil.copytree(directory, backup_directory)
    train_privately(directory, stop_round=3)
    newest_ledger = path.read_bytes()
    for damage_ledger in (path.unlink, lambda: shutil.copy(backup_directory / FILE_NAME, path)):
        damage_ledger()
        with pytest.raises(sparsemerge.SparsemergeError, match="lost or rolled back"):
            train_privately(directory, epsilon=20)
    path.write_bytes(newest_ledger)
    train_privately(directory, stop_round=4)

    for _ in ("in the same run", "in a later run"):
        shutil.rmtree(directory)
        shutil.copytree(backup_directory, directory)
        with pytest.raises(sparsemerge.SparsemergeError, match="lost or rolled back"):
            train_privately(directory)
        consortium.run_command("run", "stop")
        consortium.create_run(adapter_directory, rounds=9, **PRIVATE_RUN)
    assert consortium.run_command("member", "status", "--directory=firm")["privacy"]["is_lost"]
    assert recorded_rounds == [(1, 1), (2, 2), (3, 3)]
    assert not any(token_counts), "the size of a sampled batch must not reach step-size control"


def test_steps_without_privacy_are_refused(consortium, adapter_directory, base_directory, train_privately, monkeypatch):
    def train_without_privacy():
        with sparsemerge.Member(directory) as member:
            for _ in member.iterate_rounds(create_model(base_directory)):
                pass

    directory = consortium.enroll_member("firm")
    consortium.create_run(adapter_directory, rounds=9)
    with sparsemerge.Member(directory) as member:
        list(itertools.islice(member.iterate_rounds(create_model(base_directory)), 2))
    with pytest.raises(sparsemerge.SparsemergeError, match="residual"):
        train_privately(directory, epsilon=5)
    consortium.run_command("run", "stop")

    consortium.create_run(adapter_directory, rounds=9)
    train_privately(directory, stop_round=2, epsilon=5)
    with pytest.raises(sparsemerge.SparsemergeError, match="step is not private"):
        train_privately(directory, run_step=lambda optimizer: optimizer.step())
    with pytest.raises(sparsemerge.SparsemergeError, match="0 calls of PrivateTraining"):
        train_privately(directory, run_step=lambda optimizer: None)
    with pytest.raises(sparsemerge.SparsemergeError, match="ledger requires differential privacy"):
        train_without_privacy()
    monkeypatch.setattr("sparsemerge.member.check_training_without_privacy", lambda run, status: None)
    with pytest.raises(sparsemerge.SparsemergeError, match="has no entry for the delta"):
        train_without_privacy()
    assert consortium.get_run()["version"] == 1


def test_hugging_face_trainer_refuses_a_private_run(consortium, adapter_directory, base_directory, tmp_path):
    directory = consortium.enroll_member("firm")
    consortium.create_run(adapter_directory, rounds=1, **PRIVATE_RUN)
    trainer = Trainer(create_model(base_directory), TrainingArguments(str(tmp_path), use_cpu=True, report_to="none"))
    with pytest.raises(sparsemerge.SparsemergeError, match="the run requires differential privacy"):
        sparsemerge.train(trainer, member_directory=directory)


def test_ledger_of_release_0_2_0_limits_the_next_run(consortium, adapter_directory, train_privately):
    directory = consortium.enroll_member("firm")
    shutil.copy(Path(__file__).parent / "testdata" / "privacy-ledger-0.2.0.json", directory / FILE_NAME)
    stored = json.loads((directory / FILE_NAME).read_text())
    status = consortium.run_command("member", "status", "--directory=firm")["privacy"]
    assert status["spent_epsilon"] == stored["spent_epsilon"] and not status["is_lost"]
    assert Ledger.read_file(directory).compute_spent_epsilon() == pytest.approx(stored["spent_epsilon"])

    consortium.create_run(adapter_directory, rounds=2, **{"privacy.epsilon": 50})
    train_privately(directory)
    current = json.loads((directory / FILE_NAME).read_text())
    assert current["spent_epsilon"] == pytest.approx(stored["epsilon"])
    assert current["sequence"] == stored["sequence"] + 2
    assert {run_id: current["runs"][run_id] for run_id in stored["runs"]} == stored["runs"]


@pytest.mark.parametrize("batch_size", [320, 640])
def test_step_along_the_gradient_does_not_grow_with_the_batch(
    consortium, adapter_directory, base_directory, batch_size
):
    directory = consortium.enroll_member("firm")
    consortium.create_run(adapter_directory, rounds=1, **PRIVATE_RUN)
    model = create_model(base_directory)
    parameter = torch.zeros(2000**2, requires_grad=True)  # Unlike in the tiny adapter, noise dominates its gradient.
    privacy = sparsemerge.PrivateTraining(
        torch.optim.AdamW([parameter]), [[None]] * batch_size, lambda _: parameter.sum(), batch_size=batch_size
    )
    with sparsemerge.Member(directory) as member:
        rounds = member.iterate_rounds(model, privacy=privacy)
        privacy.run_step(next(rounds).learning_rate)
    assert -parameter.sum().item() / 2000 == pytest.approx(STABLE_STEP_SIZE / 32**0.5, rel=0.1)
