"""The step counts on which `sparsemerge-adapt` bases its comparison."""

import sys
from pathlib import Path

import pytest

from sparsemerge.commands.adapt import run_adaptation
from sparsemerge.errors import SparsemergeError
from sparsemerge.training.result_directory import install_adapter
from sparsemerge.training.run_record import RunRecord


def test_repeated_delivery_keeps_the_step_count(tmp_path: Path) -> None:
    expected = RunRecord("run", 2, step_count=92, training_seconds=3)
    for record in (expected, RunRecord("run", 2)):
        (tmp_path / "adapter.new").mkdir()
        install_adapter(tmp_path, record)
    assert RunRecord.read_file(tmp_path / "adapter") == expected


def test_comparison_is_refused_without_a_step_count(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (tmp_path / "adapter").mkdir()
    RunRecord("run", 2).write_file(tmp_path / "adapter")
    monkeypatch.setattr(sys, "argv", ["sparsemerge-adapt", f"--data={tmp_path / 'data'}", f"--directory={tmp_path}"])
    with pytest.raises(SparsemergeError, match="--skip-alone"):
        run_adaptation()
