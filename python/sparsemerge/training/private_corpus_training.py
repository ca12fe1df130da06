"""Private training on a member's corpus, for `sparsemerge-train`."""

import random
import time
from collections.abc import Sequence
from typing import Any

import torch

from sparsemerge.agent.client import Task
from sparsemerge.documents.corpus import Corpus
from sparsemerge.documents.corpus_scan import PASSAGE_LENGTH
from sparsemerge.errors import SparsemergeError
from sparsemerge.privacy.mechanism import GaussianMechanism
from sparsemerge.privacy.steps import choose_batches
from sparsemerge.training.examples import ExampleEncoder, Record, read_public_text
from sparsemerge.training.language_model import LanguageModelTrainer
from sparsemerge.training.private_training import PrivateTraining
from sparsemerge.training.processes import count_processes, run_on_main
from sparsemerge.training.settings import list_record_kinds

# The rest of the time is for the noise, the step-size control and batches above the expected size.
GRADIENT_TIME_FRACTION = 0.75
CALIBRATION_TIME_FRACTION = 0.02


class _PrivacyUnits(Sequence[list[int]]):
    """The passage keys of each privacy unit, which are read from the corpus when the unit is sampled."""

    def __init__(self, corpus: Corpus, objective: str, are_distinct: bool) -> None:
        if len(list_record_kinds(objective)) > 1:  # One contract could be a unit of each kind.
            raise SparsemergeError(
                f"differential privacy needs one kind of records, but the objective is {objective!r}"
            )
        self._corpus = corpus
        self._objective = objective
        self._group_keys = run_on_main(lambda: corpus.list_privacy_units(objective, are_distinct))  # It writes.

    def __len__(self) -> int:
        return len(self._group_keys)

    def __getitem__(self, index: Any) -> Any:
        return self._corpus.list_group_passages(self._objective, int(self._group_keys[index]))


class PrivateCorpusTraining(PrivateTraining):
    """Sizes its batches so that a round reads about as many examples as one without privacy.

    `examples_per_step` is the size of a step without privacy, over all processes.

    Attributes:
        token_count: The tokens that this process has read in the round. It must not leave the member.
    """

    def __init__(
        self,
        trainer: LanguageModelTrainer,
        encoder: ExampleEncoder,
        corpus: Corpus,
        objective: str,
        examples_per_step: int,
        are_distinct: bool,
    ) -> None:
        contracts = _PrivacyUnits(corpus, objective, are_distinct)
        super().__init__(trainer.optimizer, contracts, self._backpropagate_passage)
        self.token_count = 0
        self._corpus = corpus
        self._trainer = trainer
        self._encoder = encoder
        self._examples_per_step = examples_per_step

    def start_round(self, task: Task) -> None:
        super().start_round(task)
        self.token_count = 0

    def _backpropagate_passage(self, passage: int | Record) -> torch.Tensor | None:
        """Returns the loss of a record or a corpus key, and leaves its gradients in the parameters."""
        record = passage if isinstance(passage, dict) else self._corpus.get_record(passage)
        if not (example := self._encoder.encode_record(record, random.SystemRandom())):
            return None
        self.token_count += len(example.input_ids) - 1
        return self._trainer.accumulate_gradients([example], 1 / example.count_targets())

    def _get_gradients(self, loss: torch.Tensor) -> list[torch.Tensor]:
        return self._take_gradients()

    def _choose_batches(self, task: Task) -> tuple[int, int]:
        example_count = task.local_steps * self._examples_per_step
        if not task.local_steps:
            seconds = self._measure_example_seconds(CALIBRATION_TIME_FRACTION * task.training_seconds)
            example_count = max(1, int(GRADIENT_TIME_FRACTION * task.training_seconds / seconds * count_processes()))
        return choose_batches(task, self._sequence_length, example_count, len(self._contracts), self._plan_steps)

    def _measure_example_seconds(self, duration_seconds: float) -> float:
        """Uses public text, because the batch size must not depend on the contracts."""
        mechanism, record = GaussianMechanism(self._parameters), {"text": read_public_text()[:PASSAGE_LENGTH]}
        start_time, example_count = time.monotonic(), 0
        while example_count < 2 or time.monotonic() - start_time < duration_seconds:
            self._add_gradient(mechanism, record).item()  # Waits for the GPU.
            example_count += 1
        return (time.monotonic() - start_time) / example_count
