"""The first start after an upgrade from a release without joined-run.json."""

import json
from pathlib import Path
from unittest.mock import Mock

import pytest

from sparsemerge.agent.client import Run
from sparsemerge.commands import run_selection


@pytest.mark.parametrize("resumes", [False, True])
def test_resume_stays_with_the_earlier_run(tmp_path: Path, monkeypatch: pytest.MonkeyPatch, resumes: bool) -> None:
    monkeypatch.setattr(run_selection, "run_in_background", Mock())
    monkeypatch.setattr(run_selection, "deliver_result", Mock(return_value={"version": 1}))
    (tmp_path / "adapter").mkdir()
    for directory in (tmp_path, tmp_path / "adapter"):
        (directory / "training.json").write_text(json.dumps({"run_id": "first", "format_version": 1}))
    connection, later_run = Mock(client=Mock(run_directory=tmp_path)), Run("later", "")
    for _ in range(2):
        assert run_selection.RunSelection(connection, False, resumes).join_run(later_run) != resumes
    (tmp_path / "joined-run.json").unlink()
    assert run_selection.RunSelection(connection, False, resumes).join_run(later_run)
