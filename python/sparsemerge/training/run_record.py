"""training.json: how much a member has trained in a run, across restarts."""

import dataclasses
import json
from pathlib import Path

from sparsemerge.errors import SparsemergeError
from sparsemerge.training.processes import get_rank

FILE_NAME = "training.json"
FORMAT_VERSION = 1


@dataclasses.dataclass
class RunRecord:
    """`epoch` and `batch_index` are the position in a Trainer's data. The file may be lost, so it is not fsynced."""

    run_id: str
    version: int = 0
    step_count: int = 0
    training_seconds: float = 0
    passage_count: float = 0
    epoch: int = 0
    batch_index: int = 0
    format_version: int = FORMAT_VERSION

    @classmethod
    def read_file(cls, directory: Path) -> "RunRecord | None":
        """Returns the directory's record, or None if it is absent or truncated."""
        try:
            fields = json.loads((directory / FILE_NAME).read_bytes())
        except (FileNotFoundError, ValueError):
            return None
        if fields.get("format_version") != FORMAT_VERSION:
            raise SparsemergeError(f"{directory / FILE_NAME} is of a newer release; upgrade, or delete the file")
        return cls(**fields)

    @classmethod
    def resume_run(cls, directory: Path, run_id: str) -> "RunRecord":
        """Returns the directory's record if it is of `run_id`, and otherwise a new one."""
        record = cls.read_file(directory)
        return record if record and record.run_id == run_id else cls(run_id)

    def write_file(self, directory: Path) -> None:
        """Replaces the directory's record. Only the main process writes."""
        if get_rank() == 0:
            path = directory / f"{FILE_NAME}.new"
            path.touch(0o600)
            path.write_text(json.dumps(dataclasses.asdict(self)))
            path.replace(directory / FILE_NAME)
