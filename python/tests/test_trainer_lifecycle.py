"""Which runs `sparsemerge-train` joins, which results it delivers, and what it sends after a withdrawal."""

import json
import shutil

import filelock
import pytest
import safetensors.torch
import torch
from consortium import TIMEOUT_SECONDS, wait_until
from tiny_models import create_model
from transformers import AutoTokenizer

import sparsemerge
from sparsemerge.training.passage_order import PositionCheckpoint

# Calls `interrupt` instead of a function, which is `original`.
PATCHING_PROGRAM = """
import os, pathlib, subprocess, time
import sparsemerge.{module} as module
from sparsemerge.commands.train import main

original = module.{function}
{interrupt}
module.{function} = interrupt
main()
"""


@pytest.fixture(scope="module")
def adapter_directory(base_directory, tmp_path_factory):
    directory = tmp_path_factory.mktemp("initial")
    tokenizer = AutoTokenizer.from_pretrained(base_directory)
    sparsemerge.save_initial_adapter(create_model(base_directory), tokenizer, directory, sequence_length=32)
    return directory


def start_patched_trainer(consortium, data_directory, module, function, interrupt, *flags):
    program = PATCHING_PROGRAM.format(module=module, function=function, interrupt=interrupt)
    command = ["python", "-c", program, "--data", data_directory, "--directory=firm", *flags]
    return consortium.start_process("firm", *command)


def get_status(consortium):
    return consortium.run_command("member", "status", "--directory=firm")


def wait_for_trainer(trainer, condition):
    wait_until(lambda: trainer.poll() is not None or condition())
    assert trainer.poll() is None


def read_label(directory):
    record = json.loads((directory / "training.json").read_text())
    return record["run_id"], record["version"]


def check_result(directory, export_directory):
    assert read_label(directory) == read_label(export_directory)
    paths = (path / "adapter_model.safetensors" for path in (directory, export_directory))
    torch.testing.assert_close(*map(safetensors.torch.load_file, paths))


def test_restart_delivers_the_replaced_run_and_only_a_new_start_joins_the_next(
    consortium, adapter_directory, contracts_directory
):
    directory = consortium.enroll_member("firm")
    consortium.create_run(adapter_directory, rounds=2)
    target, crash = ("training.shared_agent", "SharedAgent.wait_for_result"), "def interrupt(*arguments): os._exit(9)"
    assert start_patched_trainer(consortium, contracts_directory, *target, crash).wait(TIMEOUT_SECONDS) == 9
    export_directory = consortium.export_adapter()
    consortium.create_run(adapter_directory, rounds=2)

    for flags in ([], ["--resume"]):
        assert consortium.start_trainer("firm", contracts_directory, *flags).wait(TIMEOUT_SECONDS) == 0
        assert consortium.get_run()["version"] == 0
        check_result(directory / "adapter", export_directory)
    assert consortium.start_trainer("firm", contracts_directory).wait(TIMEOUT_SECONDS) == 0
    assert read_label(directory / "adapter") == (consortium.get_run()["id"], 2)
    (archived_directory,) = (directory / "adapters").iterdir()
    check_result(archived_directory, export_directory)


def test_restart_delivers_the_result_if_the_next_run_omits_the_member(
    consortium, adapter_directory, contracts_directory
):
    directory = consortium.enroll_member("firm")
    consortium.create_run(adapter_directory, rounds=2)
    target, crash = ("training.shared_agent", "SharedAgent.wait_for_result"), "def interrupt(*arguments): os._exit(9)"
    assert start_patched_trainer(consortium, contracts_directory, *target, crash).wait(TIMEOUT_SECONDS) == 9
    export_directory = consortium.export_adapter()
    consortium.enroll_member("other")
    consortium.run_command("run", "continue", "--members=other")

    assert consortium.start_trainer("firm", contracts_directory).wait(TIMEOUT_SECONDS) == 0
    check_result(directory / "adapter", export_directory)


def test_restart_keeps_the_adapter_if_the_replaced_run_is_undecided(consortium, adapter_directory, contracts_directory):
    directory = consortium.enroll_member("firm")
    consortium.create_run(adapter_directory, rounds=1)
    assert consortium.start_trainer("firm", contracts_directory).wait(TIMEOUT_SECONDS) == 0
    export_directory = consortium.export_adapter()
    consortium.create_run(adapter_directory, rounds=10_000)
    drop_reports = "def interrupt(*arguments): pass"
    target = ("agent.client", "AgentClient.report_evaluation")
    trainer = start_patched_trainer(consortium, contracts_directory, *target, drop_reports)
    wait_for_trainer(trainer, lambda: consortium.get_run()["version"] >= 2)
    trainer.kill()
    consortium.run_command("run", "stop")
    consortium.create_run(adapter_directory, rounds=2)

    for _ in range(2):  # A supervisor restarts after this exit code.
        assert consortium.start_trainer("firm", contracts_directory).wait(TIMEOUT_SECONDS) == 5
    assert "ask for an export" in consortium.read_log("firm")
    assert consortium.get_run()["version"] == 0
    check_result(directory / "adapter", export_directory)


def test_undecided_result_replaces_no_adapter(consortium, adapter_directory, contracts_directory):
    directory = consortium.enroll_member("firm")
    consortium.create_run(adapter_directory, rounds=1)
    assert consortium.start_trainer("firm", contracts_directory).wait(TIMEOUT_SECONDS) == 0
    export_directory = consortium.export_adapter()
    consortium.run_command("run", "continue", "--rounds=2")
    drop_reports = "def interrupt(*arguments): pass"
    target = ("agent.client", "AgentClient.report_evaluation")
    assert start_patched_trainer(consortium, contracts_directory, *target, drop_reports).wait(TIMEOUT_SECONDS) == 5
    assert "its result is undecided; start this trainer again" in consortium.read_log("firm")
    assert "downloading the run's result" not in consortium.read_log("firm")
    check_result(directory / "adapter", export_directory)

    assert consortium.start_trainer("firm", contracts_directory).wait(TIMEOUT_SECONDS) == 0
    assert read_label(directory / "adapter") == (consortium.get_run()["id"], consortium.get_run()["result_version"])


def test_restart_after_an_undecided_result_joins_no_other_run(consortium, adapter_directory, contracts_directory):
    directory = consortium.enroll_member("firm")
    consortium.create_run(adapter_directory, rounds=1)
    target, drop_reports = ("agent.client", "AgentClient.report_evaluation"), "def interrupt(*arguments): pass"
    assert start_patched_trainer(consortium, contracts_directory, *target, drop_reports).wait(TIMEOUT_SECONDS) == 5
    consortium.run_command("run", "continue", "--last")
    assert consortium.start_trainer("firm", contracts_directory).wait(TIMEOUT_SECONDS) == 5
    assert consortium.get_run()["version"] == 0

    (directory / "joined-run.json").unlink()
    assert consortium.start_trainer("firm", contracts_directory).wait(TIMEOUT_SECONDS) == 0
    assert read_label(directory / "adapter")[0] == consortium.get_run()["id"]


def test_start_without_the_joined_run_keeps_a_result_newer_than_the_last_training(
    consortium, adapter_directory, contracts_directory
):
    directory = consortium.enroll_member("firm")
    consortium.create_run(adapter_directory, rounds=1)
    assert consortium.start_trainer("firm", contracts_directory).wait(TIMEOUT_SECONDS) == 0
    consortium.create_run(adapter_directory, rounds=1)
    consortium.run_command("run", "stop")
    assert consortium.start_trainer("firm", contracts_directory).wait(TIMEOUT_SECONDS) == 0
    expected_label = read_label(directory / "adapter")
    assert expected_label[0] == consortium.get_run()["id"]

    consortium.create_run(adapter_directory, rounds=10_000)
    (directory / "joined-run.json").unlink()
    trainer = consortium.start_trainer("firm", contracts_directory)
    wait_for_trainer(trainer, lambda: consortium.get_run()["version"] >= 1)
    assert read_label(directory / "adapter") == expected_label


def test_lost_result_is_restored_during_the_next_run(consortium, adapter_directory, contracts_directory):
    directory = consortium.enroll_member("firm")
    consortium.create_run(adapter_directory, rounds=1)
    assert consortium.start_trainer("firm", contracts_directory).wait(TIMEOUT_SECONDS) == 0
    export_directory = consortium.export_adapter()
    consortium.create_run(adapter_directory, rounds=10_000)
    trainer = consortium.start_trainer("firm", contracts_directory)
    wait_for_trainer(trainer, lambda: consortium.get_run()["version"] >= 1)
    trainer.kill()
    trainer.wait()
    shutil.rmtree(directory / "adapter")
    previous_version = consortium.get_run()["version"]
    trainer = consortium.start_trainer("firm", contracts_directory)
    wait_for_trainer(trainer, lambda: consortium.get_run()["version"] >= previous_version + 3)
    check_result(directory / "adapter", export_directory)


def test_withdrawal_does_not_move_the_trainer_to_the_next_run(consortium, adapter_directory, contracts_directory):
    directory = consortium.enroll_member("firm")
    consortium.create_run(adapter_directory, rounds=2)
    first_run_id = consortium.get_run()["id"]
    interrupt = f"""
def interrupt(agent, run_id, *options):
    module.SharedAgent.wait_for_result = original
    subprocess.run(["{consortium.binary}", "run", "continue"], check=True)
    while agent.get_status()["run_id"] == run_id:
        time.sleep(0.1)
    from sparsemerge.errors import ContractWithdrawnError
    raise ContractWithdrawnError
"""
    target = ("training.shared_agent", "SharedAgent.wait_for_result")
    assert start_patched_trainer(consortium, contracts_directory, *target, interrupt).wait(TIMEOUT_SECONDS) == 0
    assert consortium.get_run()["version"] == 0
    assert read_label(directory / "adapter") == (first_run_id, 2)


def test_private_run_that_is_replaced_during_the_scan_is_refused_at_every_start(
    consortium, adapter_directory, contracts_directory
):
    directory = consortium.enroll_member("firm")
    consortium.create_run(adapter_directory, **{"privacy.epsilon": 8})
    with filelock.FileLock(directory / "corpus.lock"):  # The scan waits, as it does for sparsemerge-adapt.
        trainer = consortium.start_trainer("firm", contracts_directory)
        wait_for_trainer(trainer, lambda: "to release the corpus" in consortium.read_log("firm"))
        wait_for_trainer(trainer, (directory / "joined-run.json").exists)
        next_run = consortium.run_command("run", "continue", "--rounds=2", "--set=privacy.epsilon=0")
        wait_until(lambda: get_status(consortium)["run_id"] == next_run["id"])
    assert trainer.wait(TIMEOUT_SECONDS) == 1
    assert consortium.start_trainer("firm", contracts_directory).wait(TIMEOUT_SECONDS) == 1
    assert consortium.read_log("firm").count("privacy settings differ") == 2
    assert consortium.get_run()["version"] == 0


def test_waiting_trainer_notices_removed_contracts(consortium, adapter_directory, contracts_directory, tmp_path):
    data_directory = shutil.copytree(contracts_directory, tmp_path / "data")
    directory = consortium.enroll_member("firm")
    consortium.create_run(adapter_directory, rounds=10_000)
    trainer = consortium.start_trainer("firm", data_directory)
    wait_for_trainer(trainer, lambda: consortium.get_run()["version"] >= 2)
    consortium.run_command("run", "pause")
    wait_for_trainer(trainer, lambda: get_status(consortium)["round"] == 0)
    min(data_directory.rglob("*.txt")).unlink()
    wait_for_trainer(trainer, (directory / "discard-residual").exists)

    shutil.rmtree(data_directory)
    assert trainer.wait(TIMEOUT_SECONDS) == 1
    assert (directory / "scan-pending").exists()


def test_previous_model_is_freed_before_the_next_is_loaded(
    consortium, adapter_directory, contracts_directory, tmp_path
):
    data_directory = shutil.copytree(contracts_directory, tmp_path / "data")
    consortium.enroll_member("firm")
    consortium.create_run(adapter_directory, rounds=10_000, local_steps=0, training_seconds=1)
    interrupt = """
import weakref
weights = weakref.WeakValueDictionary()
def interrupt(*arguments):
    print(f"live model count: {len(weights)}", flush=True)
    trainer, tokenizer = original(*arguments)
    weights[object()] = trainer.model.get_input_embeddings().weight
    return trainer, tokenizer
"""
    target = ("training.contract_training", "load_trainer")
    trainer = start_patched_trainer(consortium, data_directory, *target, interrupt, "--follow")
    wait_for_trainer(trainer, lambda: consortium.get_run()["version"] >= 2)
    consortium.run_command("run", "pause")  # The requests for the next task and version then stay open.
    wait_for_trainer(trainer, lambda: get_status(consortium)["round"] == 0)
    min(data_directory.rglob("*.txt")).unlink()  # The model is kept, and those requests outlast its first rounds.
    wait_for_trainer(trainer, lambda: "unsent training is discarded" in consortium.read_log("firm"))
    consortium.run_command("run", "stop")
    wait_for_trainer(trainer, lambda: "waiting for the next run" in consortium.read_log("firm"))
    consortium.run_command("run", "continue")
    wait_for_trainer(trainer, lambda: consortium.read_log("firm").count("live model count") == 2)
    assert consortium.read_log("firm").count("live model count: 0") == 2


def test_withdrawal_closes_rounds_that_are_still_referenced(
    consortium, adapter_directory, contracts_directory, tmp_path
):
    data_directory = shutil.copytree(contracts_directory, tmp_path / "data")
    consortium.enroll_member("firm")
    consortium.create_run(adapter_directory, rounds=10_000, local_steps=0, training_seconds=1)
    # From Python 3.12 on, a stored traceback keeps such a reference.
    interrupt = """
generators = []
def interrupt(*arguments, **keywords):
    print(f"open generator count: {sum(item.gi_frame is not None for item in generators)}", flush=True)
    generators.append(original(*arguments, **keywords))
    return generators[-1]
"""
    trainer = start_patched_trainer(consortium, data_directory, "member", "Member.iterate_rounds", interrupt)
    wait_for_trainer(trainer, lambda: consortium.get_run()["version"] >= 2)
    min(data_directory.rglob("*.txt")).unlink()
    wait_for_trainer(trainer, lambda: consortium.read_log("firm").count("open generator count") == 2)
    assert consortium.read_log("firm").count("open generator count: 0") == 2


def test_withdrawal_after_a_delta_does_not_stall_the_round(consortium, adapter_directory, contracts_directory):
    consortium.enroll_member("firm")
    consortium.create_run(adapter_directory, rounds=10, deadline_seconds=3600)
    interrupt = """
from sparsemerge.agent.send_barrier import SendBarrier
from sparsemerge.privacy.withdrawal import request_discard

def interrupt(client, *arguments, **fields):
    module.AgentClient.submit_delta = original
    (barrier := SendBarrier(client.member_directory)).acquire()
    original(client, *arguments, **fields)
    while not client.get_status()["outbox_round"]:
        time.sleep(0.05)
    request_discard(client.member_directory)
    barrier.release()
"""
    target = ("agent.client", "AgentClient.submit_delta")
    trainer = start_patched_trainer(consortium, contracts_directory, *target, interrupt)
    wait_for_trainer(trainer, lambda: consortium.get_run()["version"])
    assert consortium.read_log("firm").count("the residual is discarded") == 1


def test_separate_agent_sends_nothing_between_a_killed_trainer_and_its_restart(
    consortium, adapter_directory, contracts_directory
):
    directory = consortium.enroll_member("firm")
    consortium.start_process("agent", consortium.binary, "member", "agent", "--directory=firm")
    wait_until(lambda: get_status(consortium)["agent_running"])
    consortium.create_run(adapter_directory, rounds=2, deadline_seconds=3600)
    # The lock delays the upload until the process ends, and leaves no file that requests a scan.
    interrupt = """
from sparsemerge.agent.send_barrier import SendBarrier

def interrupt(client, *arguments, **fields):
    SendBarrier(client.member_directory).acquire()
    original(client, *arguments, **fields)
    while not client.get_status()["outbox_round"]:
        time.sleep(0.05)
    os.kill(os.getpid(), 9)
"""
    target = ("agent.client", "AgentClient.submit_delta")
    assert start_patched_trainer(consortium, contracts_directory, *target, interrupt).wait(TIMEOUT_SECONDS) == -9
    wait_until(lambda: get_status(consortium)["readiness"] == "idle")  # An agent that may upload its outbox is ready.
    status = get_status(consortium)
    assert (status["outbox_round"], status["saved_count"]) == (1, 0)

    assert consortium.start_trainer("firm", contracts_directory).wait(TIMEOUT_SECONDS) == 0
    assert read_label(directory / "adapter")[0] == consortium.get_run()["id"]
    assert get_status(consortium)["saved_count"] == 2
    assert "the residual is discarded" not in consortium.read_log("agent")


def test_task_request_that_outlasts_the_locks_of_its_trainer_discards_nothing(
    consortium, adapter_directory, contracts_directory
):
    directory = consortium.enroll_member("firm")
    consortium.create_run(adapter_directory, rounds=2)
    # The copy has no lock, like the file of a trainer that has exited.
    interrupt = """
import shutil

def interrupt(client, *arguments):
    path = client.member_directory / "trained-contracts.v1.npy"
    os.replace(shutil.copy(path, f"{path}.copy"), path)
    if original(client, *arguments):
        os.kill(os.getpid(), 9)
"""
    target = ("agent.client", "AgentClient.get_task")
    assert start_patched_trainer(consortium, contracts_directory, *target, interrupt).wait(TIMEOUT_SECONDS) == -9
    assert (directory / "trained-contracts.v1.npy").exists()  # A discard request replaces it.


def test_last_loss_does_not_cover_a_contract_that_is_removed_during_its_evaluation(
    consortium, adapter_directory, contracts_directory, tmp_path
):
    data_directory = shutil.copytree(contracts_directory, tmp_path / "data")
    consortium.enroll_member("firm")
    consortium.create_run(adapter_directory, rounds=2)
    interrupt = """
def interrupt(evaluator, version, is_final=False, is_preview=False):
    if is_final:
        module.VersionEvaluator.evaluate_version = original
        min(pathlib.Path("data").rglob("*.txt")).unlink()
        evaluator._evaluate = lambda: 1000.0
    original(evaluator, version, is_final, is_preview)
"""
    target = ("training.version_evaluation", "VersionEvaluator.evaluate_version")
    assert start_patched_trainer(consortium, data_directory, *target, interrupt).wait(TIMEOUT_SECONDS) == 0
    last_point = consortium.get_run()["losses"][-1]
    assert last_point["version"] == 2
    assert last_point["loss"] < 100


def test_private_trainer_that_dies_after_charging_the_last_round_finishes_the_run(
    consortium, adapter_directory, contracts_directory
):
    consortium.enroll_member("firm")
    consortium.create_run(adapter_directory, rounds=2, **{"privacy.epsilon": 8})
    interrupt = """
def interrupt(account, task, plan):
    original(account, task, plan)
    if task.round == 2:
        os._exit(9)
"""
    target = ("privacy.spending", "BudgetAccount.record_round")
    assert start_patched_trainer(consortium, contracts_directory, *target, interrupt).wait(TIMEOUT_SECONDS) == 9
    assert consortium.start_trainer("firm", contracts_directory).wait(TIMEOUT_SECONDS) == 0
    assert consortium.get_run()["state"] == "finished"


@pytest.mark.parametrize(("accepted_sequence", "expected"), [(1, b"round 1"), (2, b"round 2")])
def test_restart_continues_after_the_last_accepted_round(tmp_path, accepted_sequence, expected):
    path = tmp_path / "text.position"
    checkpoint = PositionCheckpoint(path)
    checkpoint.restore_position({"run_id": "run", "accepted_sequence": 0})
    for sequence in range(2):
        path.write_text(f"round {sequence + 1}")
        checkpoint.record_round({"run_id": "run", "accepted_sequence": sequence})
    for _ in range(2):
        path.write_text("unfinished round")
        PositionCheckpoint(path).restore_position({"run_id": "run", "accepted_sequence": accepted_sequence})
        assert path.read_bytes() == expected
