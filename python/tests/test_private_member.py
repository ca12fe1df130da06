"""Private members on a real cluster."""

import itertools
import json
import shutil
import sys
import threading
import types
from pathlib import Path

import numpy
import peft
import pytest
import torch
from consortium import TIMEOUT_SECONDS, wait_until
from tiny_models import create_model
from transformers import AutoTokenizer, Trainer, TrainingArguments

import sparsemerge
from sparsemerge.agent.client import AgentClient, ObsoleteTaskError, Run
from sparsemerge.agent.send_barrier import PENDING_SCAN_FILE_NAME
from sparsemerge.privacy.budget import Budget
from sparsemerge.privacy.ledger import FILE_NAME, Ledger, RunEntry, release_unknown_budget, store_own_budget
from sparsemerge.privacy.spending import BudgetAccount
from sparsemerge.privacy.step_size import STABLE_STEP_SIZE
from sparsemerge.privacy.withdrawal import DIGESTS_FILE_NAME, DISCARD_REQUEST_FILE_NAME, record_contracts
from sparsemerge.training.calibration_text import encode_packaged_text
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

    def train_rounds(directory, stop_round=None, run_step=None, experiment="", **options):
        model = create_model(base_directory)
        optimizer = torch.optim.AdamW(model.parameters())
        contracts = torch.randint(50, (40, 3, 1, 16))
        privacy = sparsemerge.PrivateTraining(
            optimizer, contracts, lambda tokens: model(tokens, labels=tokens).loss, batch_size=2, **options
        )
        with sparsemerge.Member(directory, experiment) as member:
            for current_round in member.iterate_rounds(model, privacy=privacy):
                if current_round.number == stop_round:
                    break
                for _ in current_round.iterate_steps():
                    run_step(optimizer) if run_step else privacy.run_step(current_round.learning_rate)

    return train_rounds


def test_command_spends_its_budget_across_a_crash_and_then_leaves(
    consortium, base_directory, adapter_directory, contracts_directory
):
    consortium.enroll_member("firm")
    consortium.create_run(adapter_directory, rounds=15, **PRIVATE_RUN)
    trainer = consortium.start_trainer("firm", contracts_directory, "--epsilon=3")
    wait_until(lambda: trainer.poll() is not None or consortium.get_run()["version"] >= 1)
    trainer.kill()
    trainer.wait()
    trainer = consortium.start_trainer("firm", contracts_directory, "--follow", "--precision=float32")
    wait_until(lambda: trainer.poll() is not None or "waiting for the next run" in consortium.read_log("firm"))
    model = peft.AutoPeftModelForCausalLM.from_pretrained(consortium.directory / "firm" / "adapter")
    tokens = encode_packaged_text(model, AutoTokenizer.from_pretrained(base_directory), sequence_length=32)
    points = consortium.get_run()["losses"]
    base_loss = points[-1]["loss"] - points[-1]["change"]  # That of version 0, whose report the crash can prevent.
    losses = {0: base_loss} | {point["version"]: point["loss"] for point in points}
    result_version = json.loads((consortium.directory / "firm" / "adapter" / "training.json").read_text())["version"]
    assert result_version == consortium.get_run()["result_version"]
    assert losses[result_version] == pytest.approx(model(tokens, labels=tokens).loss.item(), 1e-4)

    consortium.create_run(adapter_directory, rounds=2)
    assert trainer.wait(TIMEOUT_SECONDS) == 1
    assert "the privacy budget is used up" in consortium.read_log("firm")
    status = consortium.run_command("member", "status", "--directory=firm")
    assert 2.99 < status["privacy"]["spent_epsilon"] <= 3 and not status["accepted_sequence"]
    consortium.start_process("audit", consortium.binary, "audit").wait()
    assert "privacy budget is used up" in consortium.read_log("audit")
    joined = json.loads((consortium.directory / "firm" / "joined-run.json").read_text())
    assert joined["trained_run_id"] == consortium.get_run()["id"]  # The next start delivers that run's result.


def test_ledger_precedes_each_release_and_its_loss_stops_training(
    consortium, adapter_directory, train_privately, monkeypatch
):
    directory, recorded_rounds, token_counts = consortium.enroll_member("firm"), [], []
    path, backup_directory = directory / FILE_NAME, directory.with_name("backup")
    submit_delta = AgentClient.submit_delta

    def record_submission(client, task, **fields):
        recorded_rounds.append((task.round, Ledger.read_file(directory).runs[task.run_id].last_round))
        submit_delta(client, task, **fields)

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
    with pytest.raises(sparsemerge.SparsemergeError, match="pass --epsilon again"):  # That ledger lacks the budget.
        train_privately(directory)
    train_privately(directory, stop_round=4, epsilon=20)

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


def test_steps_without_privacy_are_refused(
    consortium, adapter_directory, base_directory, train_privately, monkeypatch, capfd
):
    def train_without_privacy():
        with sparsemerge.Member(directory) as member:
            for _ in member.iterate_rounds(create_model(base_directory)):
                pass

    directory = consortium.enroll_member("firm")
    consortium.create_run(adapter_directory, rounds=9)
    with sparsemerge.Member(directory) as member:
        list(itertools.islice(member.iterate_rounds(create_model(base_directory)), 2))
    train_privately(directory, stop_round=3, epsilon=5)
    assert "the residual is discarded" in capfd.readouterr().err
    with pytest.raises(sparsemerge.SparsemergeError, match="step is not private"):
        train_privately(directory, run_step=lambda optimizer: optimizer.step())
    with pytest.raises(sparsemerge.SparsemergeError, match="0 calls of PrivateTraining"):
        train_privately(directory, run_step=lambda optimizer: None)
    with pytest.raises(sparsemerge.SparsemergeError, match="ledger requires differential privacy"):
        train_without_privacy()
    monkeypatch.setattr("sparsemerge.member.check_training_without_privacy", lambda run, status: None)
    with pytest.raises(sparsemerge.SparsemergeError, match="has no entry for the delta"):
        train_without_privacy()
    assert consortium.get_run()["version"] == 2


def test_member_trains_after_the_update_of_a_thief_was_saved(consortium, adapter_directory, train_privately):
    directory = consortium.enroll_member("firm")
    consortium.create_run(adapter_directory, rounds=9, **PRIVATE_RUN)
    train_privately(directory, stop_round=2)
    train_privately(shutil.copytree(directory, directory.with_name("thief")), stop_round=3)
    (invitee,) = consortium.run_command("member", "invite", "firm", "--reinvite")
    consortium.run_command("member", "join", invitee["invitation"], "--directory=firm", "--ledger-is-complete")
    train_privately(directory, stop_round=4)
    assert consortium.get_run()["version"] == 3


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
    for run_id, expected in stored["runs"].items():
        assert Ledger.read_file(directory).runs[run_id] == RunEntry({6: expected.pop("divergence")}, 6, **expected)


@pytest.mark.parametrize("release", ["0.4.0", "0.5.0"])
def test_ledger_of_a_release_keeps_its_spending(consortium, release):
    directory = consortium.enroll_member("firm")
    shutil.copy(Path(__file__).parent / "testdata" / f"privacy-ledger-{release}.json", directory / FILE_NAME)
    stored = json.loads((directory / FILE_NAME).read_text())
    status = consortium.run_command("member", "status", "--directory=firm")["privacy"]
    assert status["spent_epsilon"] == stored["spent_epsilon"] and not status["is_lost"]
    ledger = Ledger.read_file(directory)
    assert (ledger.budget, ledger.budget_source, ledger.sequence) == (Budget(3, 1e-7), "member", 15)
    assert ledger.compute_spent_epsilon() == pytest.approx(stored["spent_epsilon"])
    for run_id, expected in stored["runs"].items():
        assert ledger.runs[run_id] == RunEntry(dict(expected.pop("divergences")), **expected)


def test_member_that_an_earlier_release_locked_out_can_rejoin(
    consortium, adapter_directory, base_directory, contracts_directory, train_privately
):
    directory = consortium.enroll_member("firm")
    shutil.copy(Path(__file__).parent / "testdata" / "privacy-ledger-0.2.0.json", directory / FILE_NAME)
    consortium.create_run(adapter_directory, rounds=1)
    train_privately(directory)
    consortium.create_run(adapter_directory, rounds=1)
    with pytest.raises(sparsemerge.SparsemergeError, match="pass --no-epsilon"):
        train_privately(directory)
    spent_epsilon = Ledger.read_file(directory).compute_spent_epsilon()

    start_trainer_without_pytorch(consortium, contracts_directory, "--no-epsilon")
    with sparsemerge.Member(directory) as member:
        list(member.iterate_rounds(create_model(base_directory)))
        status = member.get_status()
    assert (status["saved_count"], status["privacy"]["spent_epsilon"]) == (1, spent_epsilon)


def test_own_budget_cannot_be_released(tmp_path):
    store_own_budget(tmp_path, Budget(3))
    with pytest.raises(sparsemerge.SparsemergeError, match="has set --epsilon 3"):
        release_unknown_budget(tmp_path)


def start_trainer_without_pytorch(consortium, data_directory, *flags):
    """Runs sparsemerge-train until its import of PyTorch fails."""
    program = "import sys; sys.modules['torch'] = None; from sparsemerge.commands.train import main; main()"
    command = [sys.executable, "-c", program, "--data", data_directory, "--directory=firm", *flags]
    consortium.start_process("interrupted", *command).wait(TIMEOUT_SECONDS)
    assert "import of torch halted" in consortium.read_log("interrupted")


def test_epsilon_is_stored_before_pytorch_is_imported(consortium, adapter_directory, contracts_directory):
    consortium.enroll_member("firm")
    start_trainer_without_pytorch(consortium, contracts_directory, "--epsilon=3")
    consortium.create_run(adapter_directory, rounds=1)
    assert consortium.start_trainer("firm", contracts_directory).wait(TIMEOUT_SECONDS) == 5  # Its only voter abstains.
    assert 2.99 < consortium.run_command("member", "status", "--directory=firm")["privacy"]["spent_epsilon"] <= 3


def test_epsilon_is_stored_despite_a_rank_without_a_process_group(consortium, contracts_directory):
    directory, consortium.environment["RANK"] = consortium.enroll_member("firm"), "1"
    start_trainer_without_pytorch(consortium, contracts_directory, "--epsilon=3")
    assert Ledger.read_file(directory).budget.epsilon == 3


def test_trainer_that_precedes_the_join_exits_before_it_imports_pytorch(consortium, contracts_directory):
    program = "import sys; sys.modules['torch'] = None; from sparsemerge.commands.train import main; main()"
    command = [sys.executable, "-c", program, "--data", contracts_directory, "--directory=firm", "--epsilon=3"]
    assert consortium.start_process("early", *command).wait(TIMEOUT_SECONDS) == 1
    assert "member join" in consortium.read_log("early")


def test_waiting_trainer_does_not_raise_a_budget_that_was_lowered_since(
    consortium, adapter_directory, contracts_directory
):
    directory = consortium.enroll_member("firm")
    trainer = consortium.start_trainer("firm", contracts_directory, "--epsilon=8")
    wait_until(lambda: Ledger.read_file(directory))
    store_own_budget(directory, Budget(2))
    consortium.create_run(adapter_directory, rounds=1)
    assert trainer.wait(TIMEOUT_SECONDS) == 5  # Its only voter abstains.
    privacy = consortium.run_command("member", "status", "--directory=firm")["privacy"]
    assert 0 < privacy["spent_epsilon"] <= privacy["epsilon"] == 2


def test_private_training_states_its_budget_only_once(tmp_path):
    optimizer = torch.optim.AdamW([torch.nn.Parameter(torch.zeros(1))])
    privacy = sparsemerge.PrivateTraining(optimizer, [[0]], torch.tensor, epsilon=8)
    privacy.store_budget(tmp_path)
    assert Ledger.read_file(tmp_path).budget == Budget(8)
    store_own_budget(tmp_path, Budget(2))
    privacy.store_budget(tmp_path)
    assert Ledger.read_file(tmp_path).budget == Budget(2)


def test_private_pilot_does_not_limit_later_runs(consortium, adapter_directory, base_directory, train_privately):
    directory = consortium.enroll_member("firm")
    consortium.append_policy("firm", "[policy]", "maximum_epsilon = inf")
    for _ in range(2):
        consortium.create_run(adapter_directory, rounds=1, **PRIVATE_RUN)
        train_privately(directory)
        consortium.create_run(adapter_directory, rounds=1)
        with sparsemerge.Member(directory) as member:
            list(member.iterate_rounds(create_model(base_directory)))
            status = member.get_status()
        assert status["saved_count"] == 1
    assert 8 < status["privacy"]["spent_epsilon"] <= status["privacy"]["epsilon"] <= 16


def test_own_budget_lasts_through_a_run_of_short_rounds(consortium, adapter_directory, train_privately):
    directory = consortium.enroll_member("firm")
    consortium.create_run(adapter_directory, duration_seconds=3, local_steps=0)
    train_privately(directory, epsilon=4)
    ledger, run = Ledger.read_file(directory), consortium.get_run()
    assert ledger.runs[run["id"]].step_count == run["trained_round_count"]
    assert ledger.compute_spent_epsilon() <= 4


def test_empty_rounds_spend_nothing(consortium, adapter_directory, train_privately):
    def end_outage():
        wait_until(lambda: (ledger := Ledger.read_file(directory)) and ledger.sequence >= 4)
        consortium.run_command("run", "update", "--set=minimum_updates=1", "--set=deadline_seconds=60")

    directory = consortium.enroll_member("firm")
    consortium.enroll_member("absent firm")
    consortium.append_policy("firm", "[policy]", "minimum_updates = 1")
    settings = {"minimum_updates": 2, "minimum_members": 2, "deadline_seconds": 2, "training_seconds": 1}
    consortium.create_run(adapter_directory, rounds=2, quorum_percent=50, **settings, **PRIVATE_RUN)
    threading.Thread(target=end_outage, daemon=True).start()
    train_privately(directory)
    (entry,) = Ledger.read_file(directory).runs.values()
    assert entry.step_count == consortium.get_run()["trained_round_count"] == 2
    assert entry.last_round > 4


@pytest.mark.parametrize(
    ("outbox_round", "saved_round", "is_skipped"),
    [(3, 0, True), (0, 3, True), (0, 0, False)],
    ids=["sent", "saved", "discarded"],
)
def test_round_for_which_the_agent_has_resent_the_residual_spends_nothing(
    tmp_path, outbox_round, saved_round, is_skipped
):
    run = Run("run", "", privacy={"epsilon": 8, "delta": 1e-7})
    task = types.SimpleNamespace(round=1, progress=0, remaining_rounds=2, privacy=run.privacy)
    account = BudgetAccount(tmp_path, run)
    account.record_round(task, account.plan_round(task, 0.01, 1))
    status = {"privacy": None, "state_loss_count": 0, "is_delta_unsent": False}
    status |= {"outbox_round": outbox_round, "last_saved_round": saved_round}
    privacy = sparsemerge.PrivateTraining(torch.optim.SGD([torch.zeros(1, requires_grad=True)]), [], lambda _: None)
    privacy.start_run(types.SimpleNamespace(get_status=lambda: status), tmp_path, run, sequence_length=32)
    task.round = 3
    assert privacy.skip_repeated_round(task) == is_skipped


def test_withdrawn_contract_discards_the_residual_and_the_outbox(
    consortium, adapter_directory, contracts_directory, tmp_path
):
    def train_until_the_update_is_pending():
        trainer = consortium.start_trainer("firm", data_directory)
        wait_until(lambda: consortium.run_command("member", "status", "--directory=firm")["outbox_round"])
        trainer.kill()
        wait_until(lambda: not (tmp_path / "firm" / "agent.address").exists())

    data_directory = shutil.copytree(contracts_directory, tmp_path / "data")
    consortium.enroll_member("firm")
    consortium.enroll_member("absent firm")
    consortium.append_policy("firm", "[policy]", "minimum_updates = 1")
    settings = {"minimum_updates": 2, "minimum_members": 2, "deadline_seconds": 5, "training_seconds": 1}
    consortium.create_run(adapter_directory, rounds=1, quorum_percent=50, **settings)
    train_until_the_update_is_pending()
    min(data_directory.rglob("*.txt")).unlink()
    assert consortium.start_trainer("firm", data_directory, "--scan-only").wait(TIMEOUT_SECONDS) == 0
    start_trainer_without_pytorch(consortium, data_directory)  # It exits before it starts the agent.
    assert (tmp_path / "firm" / PENDING_SCAN_FILE_NAME).exists()
    consortium.start_process("agent", consortium.binary, "member", "agent", "--directory=firm", "--exit-with-stdin")
    wait_until(lambda: consortium.run_command("member", "status", "--directory=firm")["agent_running"])
    task = types.SimpleNamespace(run_id=consortium.get_run()["id"], version=0, is_preview=False)
    with pytest.raises(ObsoleteTaskError, match="has not finished its scan"):  # The same barrier stops the outbox.
        AgentClient(tmp_path / "firm").report_evaluation(task, 1.0, 1.0)
    wait_until(lambda: not consortium.run_command("member", "status", "--directory=firm")["outbox_round"])

    consortium.run_command("run", "update", "--set=minimum_updates=1", "--set=deadline_seconds=60")
    assert consortium.start_trainer("firm", data_directory).wait(TIMEOUT_SECONDS) == 5  # Half of the voters are absent.
    assert consortium.read_log("agent").count("the residual is discarded") == 1


@pytest.mark.parametrize("is_discarded", [False, True])
def test_discarded_residual_is_not_sent(consortium, adapter_directory, base_directory, is_discarded):
    directory, model = consortium.enroll_member("firm"), create_model(base_directory)
    consortium.create_run(adapter_directory, rounds=2)
    with sparsemerge.Member(directory) as member, torch.no_grad():
        for _ in itertools.islice(member.iterate_rounds(model), 2):
            for parameter in filter(lambda parameter: parameter.requires_grad, model.parameters()):
                parameter += 0.01 * torch.randn_like(parameter)
    with sparsemerge.Member(directory) as member:
        if is_discarded:
            member.discard_residual()
        list(member.iterate_rounds(model))
        update = AgentClient(directory).get_update()
    assert (update["round"], not update["values"]) == (2, is_discarded)


@pytest.mark.parametrize(("digests", "is_discarded"), [([2, 1], False), ([1, 2, 3], False), ([1, 3], True)])
def test_only_a_missing_contract_requests_a_discard(tmp_path, digests, is_discarded):
    record_contracts(tmp_path, numpy.array([1, 2]))
    (tmp_path / DISCARD_REQUEST_FILE_NAME).unlink()
    record_contracts(tmp_path, numpy.array(digests))
    assert (tmp_path / DISCARD_REQUEST_FILE_NAME).exists() == is_discarded


@pytest.mark.parametrize("content", [None, b"", b"damaged"])
def test_lost_digests_request_a_discard(tmp_path, content):
    if content is not None:
        (tmp_path / DIGESTS_FILE_NAME).write_bytes(content)
    record_contracts(tmp_path, numpy.array([1, 2]))
    assert (tmp_path / DISCARD_REQUEST_FILE_NAME).exists()
    assert not record_contracts(tmp_path, numpy.array([1, 2]))


SAMPLING_PROGRAM = """
import sys, torch, sparsemerge
from tiny_models import create_model

def compute_loss(index):
    with open(f"sampled-{torch.distributed.get_rank()}", "a") as file:
        print(index, file=file)
    return model(torch.tensor([[1, 2]]), labels=torch.tensor([[1, 2]])).loss

torch.distributed.init_process_group("gloo")
model = create_model(sys.argv[1])
contracts = [[index] for index in range(9)]
privacy = sparsemerge.PrivateTraining(torch.optim.SGD(model.parameters()), contracts, compute_loss, batch_size=20)
with sparsemerge.Member("firm") as member:
    for current_round in member.iterate_rounds(model, privacy=privacy):
        for _ in current_round.iterate_steps():
            privacy.run_step(current_round.learning_rate)
torch.distributed.destroy_process_group()
"""


def test_processes_together_sample_a_contract_at_most_once(consortium, adapter_directory, base_directory, tmp_path):
    consortium.enroll_member("firm")
    consortium.create_run(adapter_directory, rounds=1, **PRIVATE_RUN)
    shutil.copy(Path(__file__).with_name("tiny_models.py"), tmp_path)
    (tmp_path / "program.py").write_text(SAMPLING_PROGRAM)
    launcher = ["torchrun", "--standalone", "--local-addr=127.0.0.1", "--nproc-per-node=2"]
    assert consortium.start_process("firm", *launcher, "program.py", base_directory).wait(TIMEOUT_SECONDS) == 0
    samples = [(tmp_path / f"sampled-{rank}").read_text().split() for rank in range(2)]
    assert sorted(map(int, itertools.chain(*samples))) == list(range(9))


@pytest.mark.parametrize("batch_size", [320, 640])
def test_step_along_the_gradient_does_not_grow_with_the_batch(
    consortium, adapter_directory, base_directory, batch_size, monkeypatch
):
    monkeypatch.setattr("sparsemerge.privacy.step_size.FULL_RATE_MEMBER_COUNT", 1)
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


def test_two_runs_share_one_budget_and_spend_it_in_turn(consortium, adapter_directory, base_directory, train_privately):
    directory = consortium.enroll_member("firm")
    consortium.create_run(adapter_directory, rounds=4)
    consortium.create_run(adapter_directory, "--experiment=trial", rounds=2)
    model = create_model(base_directory)
    privacy = sparsemerge.PrivateTraining(
        torch.optim.AdamW(model.parameters()),
        torch.randint(50, (40, 3, 1, 16)),
        lambda tokens: model(tokens, labels=tokens).loss,
        batch_size=2,
        epsilon=3,
    )
    with sparsemerge.Member(directory) as member:
        for current_round in member.iterate_rounds(model, privacy=privacy):
            if current_round.number == 2:
                with pytest.raises(sparsemerge.SparsemergeError, match="another run is spending the privacy budget"):
                    train_privately(directory, experiment="trial")
                break
            for _ in current_round.iterate_steps():
                privacy.run_step(current_round.learning_rate)

    train_privately(directory, experiment="trial")
    with pytest.raises(sparsemerge.SparsemergeError, match="budget"):
        train_privately(directory)
    ledger = Ledger.read_file(directory)
    assert [entry.step_count > 0 for entry in ledger.runs.values()] == [True, True]
    assert ledger.compute_spent_epsilon() == pytest.approx(3, abs=1e-3)
    assert ledger.compute_spent_epsilon() <= 3


def test_idle_member_does_not_keep_an_experiment_from_the_budget(
    consortium, base_directory, adapter_directory, train_privately
):
    directory, model = consortium.enroll_member("firm"), create_model(base_directory)
    consortium.create_run(adapter_directory, rounds=2, **PRIVATE_RUN)
    privacy = sparsemerge.PrivateTraining(
        torch.optim.AdamW(model.parameters()),
        torch.randint(50, (40, 3, 1, 16)),
        lambda tokens: model(tokens, labels=tokens).loss,
        batch_size=2,
    )
    with sparsemerge.Member(directory) as member:
        for current_round in member.iterate_rounds(model, privacy=privacy):
            for _ in current_round.iterate_steps():
                privacy.run_step(current_round.learning_rate)
        consortium.create_run(adapter_directory, "--experiment=trial", rounds=2, **PRIVATE_RUN)
        train_privately(directory, experiment="trial")
    assert consortium.run_command("member", "status", "--directory=firm", "--run=trial")["saved_count"] == 2
