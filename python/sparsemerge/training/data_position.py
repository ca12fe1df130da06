"""Repeats a Trainer's batches without end, and resumes them after a restart."""

import itertools
from collections.abc import Callable, Iterator
from typing import Any

import torch
from accelerate import skip_first_batches
from transformers.trainer_utils import has_length

from sparsemerge.errors import SparsemergeError
from sparsemerge.training.run_record import RunRecord


class RepeatingLoader:
    """A data loader whose iteration continues at `record.epoch` and `record.batch_index`, and advances them.

    It has the length of `loader`. Without one it never ends, because the Trainer does not notice such an end.
    """

    def __init__(self, loader: Any, record: RunRecord, check_first_batch: Callable[[Any], None]) -> None:
        self._loader = loader
        self._record = record
        batches = self._iterate_batches()
        check_first_batch(first_batch := next(batches))
        self._batches = itertools.chain([first_batch], batches)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._loader, name)

    def __len__(self) -> int:
        return len(self._loader)

    def __iter__(self) -> Iterator[Any]:
        return itertools.islice(self._batches, len(self) if has_length(self) else None)

    def set_epoch(self, epoch: int) -> None:
        """Ignores the Trainer's epoch, which is 0 after each restart."""

    def _iterate_batches(self) -> Iterator[Any]:
        record = self._record
        while True:
            loader = skip_first_batches(self._loader, record.batch_index) if record.batch_index else self._loader
            for item in (self._loader, loader):
                if hasattr(item, "set_epoch"):
                    item.set_epoch(record.epoch)
            batches = _iterate_loader(loader)
            # A sampler without its own seed draws the epoch's order from the global generator, at the first batch.
            with torch.random.fork_rng(devices=[]):
                torch.default_generator.manual_seed((torch.initial_seed() + record.epoch) % 2**64)
                first_batches = list(itertools.islice(batches, 1))
            for batch in itertools.chain(first_batches, batches):
                record.batch_index += 1
                yield batch
            if not record.batch_index:
                raise SparsemergeError(
                    f"train_dataset yields no batch in epoch {record.epoch}; its __iter__ must start again each time"
                )
            record.epoch, record.batch_index = record.epoch + 1, 0


def _iterate_loader(loader: Any) -> Iterator[Any]:
    """Without any batch, as after a restart at the end of an epoch, Accelerate's loaders yield None or raise."""
    try:
        yield from (batch for batch in loader if batch is not None)
    except ValueError as error:
        if not str(error).startswith("Batch does not contain any data"):
            raise
