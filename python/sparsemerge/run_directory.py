"""Where the files of a run are. Those of the production run are in the member directory itself.

Only the identity, the policy, the exclusions, the approvals, the evaluation set and the privacy ledger are shared.
"""

import re
from pathlib import Path

from sparsemerge.durable import sync_path
from sparsemerge.errors import SparsemergeError

EXPERIMENTS_NAME = "experiments"


def is_member_directory(directory: Path) -> bool:
    """Returns whether `sparsemerge member join` has created `directory`."""
    return (directory / "member.toml").exists()


def get_run_directory(member_directory: Path, experiment: str) -> Path:
    """Returns the directory of `experiment`, or of the production run if that is empty."""
    if not experiment:
        return member_directory
    if not re.fullmatch(r"[a-z0-9][a-z0-9_-]*", experiment):
        raise SparsemergeError(f"the experiment's name is {experiment!r}, expected lowercase letters, digits, - or _")
    return member_directory / EXPERIMENTS_NAME / experiment


def create_run_directory(member_directory: Path, experiment: str) -> Path:
    """Is get_run_directory for a trainer. The agent serves an experiment only once its directory exists."""
    directory = get_run_directory(member_directory, experiment)
    if experiment and is_member_directory(member_directory):
        directory.parent.mkdir(0o700, exist_ok=True)
        directory.mkdir(0o700, exist_ok=True)
        sync_path(directory.parent)
        sync_path(member_directory)
    return directory


def find_member_directory(run_directory: Path) -> Path:
    """Is the inverse of get_run_directory."""
    is_experiment = run_directory.parent.name == EXPERIMENTS_NAME and not is_member_directory(run_directory)
    return run_directory.parent.parent if is_experiment else run_directory
