"""A result that the cluster refuses, and the durability of one that it delivers."""

import os
import tempfile
from pathlib import Path

import pytest
from huggingface_hub import ModelCard
from member_runs import start_run
from tiny_models import create_model

import sparsemerge
from sparsemerge.agent.client import ObsoleteTaskError
from sparsemerge.errors import SparsemergeError
from sparsemerge.training.result_directory import install_adapter
from sparsemerge.training.run_record import RunRecord
from sparsemerge.training.shared_agent import SharedAgent


def test_permanently_refused_result_ends_the_loop_with_its_cause(consortium, base_directory, monkeypatch):
    model = create_model(base_directory)
    member_directory = start_run(consortium, model, base_directory, rounds=2)
    consortium.run_command("run", "stop")
    requested_runs = []

    def refuse_result(agent, run_id, *options):
        requested_runs.append(run_id)
        assert len(requested_runs) < 10, "the request is repeated without end"
        raise ObsoleteTaskError("version 0 is gone")

    monkeypatch.setattr(SharedAgent, "wait_for_result", refuse_result)
    with sparsemerge.Member(member_directory) as member, pytest.raises(SparsemergeError, match="version 0 is gone"):
        list(member.iterate_rounds(model))


def test_adapter_is_synced_before_its_rename_and_the_renames_afterwards(tmp_path, monkeypatch):
    events = []
    rename_path = Path.rename
    for name, version in (("adapter", 1), ("adapter.new", 2)):
        (tmp_path / name).mkdir()
        (tmp_path / name / "weights").write_text(name)
        RunRecord("run", version).write_file(tmp_path / name)

    def record_sync(descriptor):
        status = os.fstat(descriptor)
        path = next(path for path in (tmp_path, *tmp_path.rglob("*")) if os.path.samestat(path.stat(), status))
        events.append(str(path.relative_to(tmp_path)))

    def record_rename(path, target):
        events.append(f"rename {path.name}")
        return rename_path(path, target)

    monkeypatch.setattr(os, "fsync", record_sync)
    monkeypatch.setattr(Path, "rename", record_rename)
    install_adapter(tmp_path, RunRecord("run", 2))
    assert sorted(events[:4]) == [f"adapter.new{name}" for name in ("", "/README.md", "/training.json", "/weights")]
    assert events[4:] == ["rename adapter", "adapters", "rename adapter.new", "."]


def test_model_card_replaces_the_template_of_peft(tmp_path, base_directory):
    create_model(base_directory).save_pretrained(tmp_path / "adapter.new")
    install_adapter(tmp_path, RunRecord("3f9a", 7))
    card = ModelCard.load(tmp_path / "adapter/README.md")
    assert card.data.library_name == "peft"
    assert "Version 7 of the sparsemerge run 3f9a" in card.text and "More Information Needed" not in card.text


def test_restored_copy_of_an_archived_adapter_is_archived_again(tmp_path):
    for index in range(4):
        for name in ("adapter", "adapter.new"):
            (tmp_path / name).mkdir(exist_ok=True)
            (tmp_path / name / "weights").write_text(f"{name} {index}")
        RunRecord("restored", 1).write_file(tmp_path / "adapter")
        os.utime(tmp_path / "adapter", (0, 0))
        install_adapter(tmp_path, RunRecord("run", index))
        assert (tmp_path / "adapter/weights").read_text() == f"adapter.new {index}"
    archived_texts = [path.read_text() for path in sorted(tmp_path.glob("adapters/*/weights"))]
    assert archived_texts == [f"adapter {index}" for index in range(4)]


def test_repeated_delivery_keeps_the_files_that_a_user_has_added(tmp_path):
    for name, file_names in (("adapter", ["weights", "adapter.gguf"]), ("adapter.new", ["weights"])):
        (tmp_path / name).mkdir()
        for file_name in file_names:
            (tmp_path / name / file_name).write_text(name)
    RunRecord("run", 2).write_file(tmp_path / "adapter")
    install_adapter(tmp_path, RunRecord("run", 2))
    assert [path.name for path in tmp_path.iterdir()] == ["adapter"]
    assert (tmp_path / "adapter/weights").read_text() == "adapter.new"
    assert (tmp_path / "adapter/adapter.gguf").exists()


@pytest.mark.skipif(not os.access("/dev/shm", os.W_OK), reason="needs a second file system")
def test_repeated_delivery_follows_a_link_to_another_file_system(tmp_path):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as target_directory:
        (tmp_path / "adapter").symlink_to(target_directory)
        RunRecord("run", 2).write_file(tmp_path / "adapter")
        (tmp_path / "adapter.new").mkdir()
        (tmp_path / "adapter.new/weights").write_text("delivered")
        install_adapter(tmp_path, RunRecord("run", 2))
        assert (tmp_path / "adapter/weights").read_text() == "delivered"
