"""Compares saved adapters with their base model, and reports a member's scores to the cluster."""

import dataclasses
import json
import subprocess
from collections.abc import Sequence
from pathlib import Path

from sparsemerge.agent.binary import find_binary
from sparsemerge.errors import SparsemergeError
from sparsemerge.run_directory import EXPERIMENTS_NAME, get_run_directory
from sparsemerge.tasks.scoring import TaskComparison, TaskEvaluator
from sparsemerge.tasks.task_file import METRICS, Task
from sparsemerge.training.language_model import ModelOptions
from sparsemerge.training.result_directory import ADAPTER_NAME
from sparsemerge.training.run_record import RunRecord, iterate_member_records
from sparsemerge.training.saved_adapter import load_saved_trainer, read_plain_values


def find_member_adapter(member_directory: Path, run: str) -> Path:
    """Returns the directory of the member's result of `run`: an experiment, an id's prefix, or "" for production."""
    if not run or run in (path.name for path in member_directory.glob(f"{EXPERIMENTS_NAME}/*/")):
        return get_run_directory(member_directory, run) / ADAPTER_NAME
    directories: dict[str, Path] = {}
    for directory, record in iterate_member_records(member_directory):
        if record.run_id.startswith(run) and (directory / "adapter_model.safetensors").is_file():
            directories.setdefault(record.run_id, directory)
    if len(directories) != 1:
        raise SparsemergeError(
            f"--run {run!r} is no experiment of {member_directory}, and begins the ids of {len(directories)} runs "
            "whose result it has, expected 1; omit --run for the production run"
        )
    return directories.popitem()[1]


def compare_adapter(directory: Path, tasks: Sequence[Task], options: ModelOptions) -> list[TaskComparison]:
    """Returns the scores of the adapter in `directory`, and of its own base model."""
    if not (directory / "adapter_model.safetensors").is_file():
        raise SparsemergeError(f"{directory} has no adapter_model.safetensors; write one with `sparsemerge export`")
    trainer, tokenizer, settings, layout = load_saved_trainer(directory, options)
    layout.load_values(read_plain_values(directory, layout))
    return TaskEvaluator(tasks, trainer.model, tokenizer, settings.objective).compare_adapter()


def format_comparisons(directory: Path, tasks: Sequence[Task], comparisons: Sequence[TaskComparison]) -> str:
    """Returns a table whose changes have twice their standard error."""
    rows = [("TASK", "METRIC", "EXAMPLES", "BASE MODEL", "ADAPTER", "CHANGE")]
    for task, item in zip(tasks, comparisons, strict=True):
        change = f"{item.score - item.base_score:+.3f}"
        change += "" if item.standard_error is None else f" ± {2 * item.standard_error:.3f}"
        scores = f"{item.base_score:.3f}", f"{item.score:.3f}"
        rows.append((task.name, METRICS[task.type], str(len(task.examples)), *scores, change))
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return "\n".join([f"{directory}:", *("  ".join(map(str.ljust, row, widths)).rstrip() for row in rows)])


def list_scores(comparisons: Sequence[TaskComparison]) -> list[dict[str, object]]:
    """Returns all that the cluster and its operator learn."""
    return [{"task": item.task, "base_score": item.base_score, "score": item.score} for item in comparisons]


def report_scores(member_directory: Path, record: RunRecord, comparisons: Sequence[TaskComparison]) -> int:
    """Sends the scores of the version in `record`, and returns the exit code of the command that does so."""
    command = [find_binary(), "member", "report-scores", f"--directory={member_directory}", f"--run={record.run_id}"]
    report = {"version": record.version, "scores": list_scores(comparisons)}
    return subprocess.run(command, input=json.dumps(report).encode(), check=False).returncode


def encode_comparisons(directory: Path, comparisons: Sequence[TaskComparison]) -> str:
    """Returns one line of JSON."""
    return json.dumps({"adapter": str(directory), "tasks": [dataclasses.asdict(item) for item in comparisons]})
