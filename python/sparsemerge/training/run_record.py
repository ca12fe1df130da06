"""training.json: how much a member has trained in a run, across restarts."""

import dataclasses
import hashlib
import json
from collections.abc import Iterator
from pathlib import Path

from sparsemerge.durable import overwrite_json
from sparsemerge.errors import SparsemergeError
from sparsemerge.run_directory import EXPERIMENTS_NAME
from sparsemerge.training.processes import get_rank

FILE_NAME = "training.json"
FORMAT_VERSION = 2


@dataclasses.dataclass
class RunRecord:
    """The file may be lost, so it is not fsynced.

    Attributes:
        epoch: With `batch_index`, the position in a Trainer's data. It continues in the next run.
        start_epoch: With `start_batch_index`, that position at the run's start.
        batch_size: The rows of all processes in one such batch, or 0 if unknown, as before format 2.
        pass_count: Over the built-in trainer's corpus, which can change. Releases before 0.5.0 did not store it.
        earlier_step_count: With `earlier_training_seconds`, the member's training in the runs that led to version 0.
    """

    run_id: str
    version: int = 0
    step_count: int = 0
    training_seconds: float = 0
    passage_count: float = 0
    epoch: int = 0
    batch_index: int = 0
    start_epoch: int = 0
    start_batch_index: int = 0
    batch_size: int = 0
    pass_count: float | None = None
    earlier_step_count: int = 0
    earlier_training_seconds: float = 0
    format_version: int = FORMAT_VERSION

    @classmethod
    def read_file(cls, directory: Path) -> "RunRecord | None":
        """Returns the directory's record, or None if it is absent or truncated."""
        try:
            fields = json.loads((directory / FILE_NAME).read_bytes())
        except (FileNotFoundError, ValueError):
            return None
        if fields.pop("format_version", None) not in (1, FORMAT_VERSION):
            raise SparsemergeError(f"{directory / FILE_NAME} is of a newer release; upgrade, or delete the file")
        return cls(**fields)

    @classmethod
    def resume_run(cls, directory: Path, run_id: str) -> "RunRecord":
        """Returns the directory's record if it is of `run_id`, and otherwise a new one at the same position."""
        record = cls.read_file(directory) or cls(run_id)
        if record.run_id == run_id:
            return record
        epoch, batch_index = record.epoch, record.batch_index
        return cls(
            run_id,
            epoch=epoch,
            batch_index=batch_index,
            start_epoch=epoch,
            start_batch_index=batch_index,
            batch_size=record.batch_size,
        )

    @property
    def total_step_count(self) -> int:
        """The steps in this run and in those that it continues."""
        return self.earlier_step_count + self.step_count

    @property
    def total_training_seconds(self) -> float:
        """The duration of those steps."""
        return self.earlier_training_seconds + self.training_seconds

    def inherit_training(self, member_directory: Path, source_run_digest: str | None) -> None:
        """Takes the earlier training from the member's records of the run whose id has that SHA-256."""
        for _, record in iterate_member_records(member_directory) if source_run_digest else ():
            if hashlib.sha256(record.run_id.encode()).hexdigest() == source_run_digest:
                self.earlier_step_count = max(self.earlier_step_count, record.total_step_count)
                self.earlier_training_seconds = max(self.earlier_training_seconds, record.total_training_seconds)

    def set_batch_size(self, batch_size: int) -> None:
        """Converts the positions to batches of `batch_size` rows. It rounds down, so that no row is skipped."""
        previous_size, self.batch_size = self.batch_size or batch_size, batch_size
        self.batch_index = self.batch_index * previous_size // batch_size
        self.start_batch_index = self.start_batch_index * previous_size // batch_size

    def count_completed_epochs(self) -> int:
        """Returns the complete passes over a Trainer's data in this run."""
        return self.epoch - self.start_epoch - (self.batch_index < self.start_batch_index)

    def add_passages(self, passage_count: float, epoch_length: float) -> float:
        """Counts a round's passages as a share of `epoch_length`, which is per process. Returns `pass_count`."""
        earlier_count = self.passage_count / epoch_length if self.pass_count is None else self.pass_count
        self.passage_count += passage_count
        self.pass_count = earlier_count + passage_count / epoch_length
        return self.pass_count

    def write_file(self, directory: Path) -> None:
        """Replaces the directory's record. Only the main process writes."""
        if get_rank() == 0:
            overwrite_json(directory / FILE_NAME, vars(self))


def iterate_member_records(member_directory: Path) -> Iterator[tuple[Path, RunRecord]]:
    """Yields each record with its directory. Production precedes the experiments, and newer results older ones."""
    for run_directory in (member_directory, *sorted(member_directory.glob(f"{EXPERIMENTS_NAME}/*/"))):
        archived_directories = sorted(run_directory.glob("adapters/*/"), reverse=True)
        for directory in (run_directory, run_directory / "adapter", *archived_directories):
            if record := RunRecord.read_file(directory):
                yield directory, record
