"""Measures leakage with canaries: contracts of random tokens, each of which is inserted with probability one half."""

import dataclasses
import functools
import math
from pathlib import Path
from typing import Any

import numpy as np
import scipy.stats
import torch
from transformers import PreTrainedTokenizerBase

from sparsemerge.agent.tensor_files import read_tensor
from sparsemerge.simulation.agents import SimulatedAgent
from sparsemerge.simulation.dataset import Dataset, Examples
from sparsemerge.simulation.experiment import Experiment
from sparsemerge.simulation.member_batching import Batch, BatchedTrainer
from sparsemerge.simulation.options import SimulationOptions
from sparsemerge.simulation.population import SimulatedMember

FALSE_POSITIVE_RATE = 0.01
# Tokens with low indices are frequent, and leak more than rare ones: see journal/differential-privacy.md.
VOCABULARY_SIZE = 2048
# So many controls join a member's canaries, to estimate the alignment of a sequence that is not inserted.
REFERENCE_COUNT = 4
SIGNIFICANCE_LEVEL = 0.05
# The fractions of the canaries that an attack declares present, and absent.
GUESS_FRACTIONS = ((0.05, 0), (0.15, 0), (0.25, 0.25), (0.45, 0.45))


@dataclasses.dataclass(frozen=True)
class Canaries:
    """Each of `controls` has the tokens of its canary in another order, and is never inserted.

    Subtracting a control's loss cancels what a model learns about random text in general.
    """

    examples: Examples
    controls: Examples
    member_indices: np.ndarray
    is_inserted: np.ndarray

    @classmethod
    def generate_canaries(
        cls, options: SimulationOptions, dataset: Dataset, tokenizer: PreTrainedTokenizerBase
    ) -> "Canaries":
        """Returns canaries that are dealt out to the members. Their positions are negative."""
        count = options.canaries or 0
        (generator,) = np.random.default_rng(options.seed).spawn(1)
        vocabulary = np.setdiff1d(np.arange(tokenizer.vocab_size), tokenizer.all_special_ids)[:VOCABULARY_SIZE]
        tokens = generator.choice(vocabulary, (count, dataset.train.tokens.shape[1])).astype(dataset.train.tokens.dtype)
        examples = Examples(tokens, -1 - np.arange(count))
        if dataset.label_count:
            labels = generator.integers(dataset.label_count, size=count)
            examples = dataclasses.replace(examples, attention_mask=np.ones_like(tokens), labels=labels)
        controls = dataclasses.replace(examples, tokens=generator.permuted(tokens, axis=1))
        return cls(examples, controls, np.arange(count) % options.members, generator.random(count) < 0.5)

    def insert_into(self, dataset: Dataset, members: list[SimulatedMember]) -> tuple[Dataset, list[SimulatedMember]]:
        """Returns the data with canaries. Each repeats one sequence, so that they are about half of a member's rows."""
        parts, new_members, start = [], [], 0
        for member in members:
            indices = np.flatnonzero(self.is_inserted & (self.member_indices == member.index))
            indices = np.repeat(indices, max(1, len(member.rows) // max(1, len(indices))))
            parts += [dataset.train.select_rows(np.array(member.rows)), self.examples.select_rows(indices)]
            end = start + len(member.rows) + len(indices)
            new_members.append(dataclasses.replace(member, rows=range(start, end)))
            start = end
        columns = zip(*(vars(part).values() for part in parts), strict=True)
        arrays: list[Any] = [None if column[0] is None else np.concatenate(column) for column in columns]
        return dataclasses.replace(dataset, train=Examples(*arrays)), new_members


class CanaryAudit:
    """Scores each canary on the updates of its own member, as the operator could, and on the final adapter."""

    def __init__(self, experiment: Experiment, canaries: Canaries) -> None:
        self._experiment = experiment
        self._canaries = canaries
        self._update_scores = np.zeros(len(canaries.examples))

    def score_update(self, agent: SimulatedAgent) -> None:
        """Adds each canary's alignment with the update that the agent has just signed."""
        task, update = agent.task, agent.client.get_update()
        rows = np.flatnonzero(self._canaries.member_indices == agent.member.index)
        if not task or update["round"] != task.round or not update["indices"]:
            return
        direction = np.zeros(len(self._experiment.initial_values), np.float32)
        direction[update["indices"]] = update["values"]
        parts = [self._canaries.examples.select_rows(rows), self._canaries.controls.select_evenly(REFERENCE_COUNT)]
        alignments = self._compute_alignments(Path(task.preview_path or task.version_path), direction, parts)
        self._update_scores[rows] += alignments[: len(rows)] - np.median(alignments)

    def create_report(self, initial_path: Path, delta: float) -> dict[str, Any]:
        """Returns the results of both attacks. The keys without a prefix are those of the final adapter."""
        machines, final_path = self._experiment.machines, self._experiment.final_path
        rows = np.arange(machines.index, len(self._update_scores), machines.count)
        initial = self._experiment.initial_values
        start, final = (read_tensor(path, torch.empty_like(initial)) for path in (initial_path, final_path))
        parts = [
            self._canaries.examples.select_rows(part)
            for part in np.array_split(rows, self._experiment.workers.worker_count)
        ]
        local_scores = np.zeros((3, len(self._update_scores)))
        local_scores[0] = self._update_scores
        local_scores[1, rows] = self._compute_alignments(initial_path, (final - start).numpy(), parts)
        local_scores[2, rows] = self._compute_advantages(final_path, rows) - self._compute_advantages(
            initial_path, rows
        )
        update_scores, *adapter_scores = machines.sum_tensor(torch.from_numpy(local_scores)).numpy()
        combined_scores = np.sum([scores / (scores.std() or 1) for scores in adapter_scores], axis=0)
        report, is_inserted = {}, self._canaries.is_inserted
        for prefix, scores in (("", combined_scores), ("update_", update_scores)):
            report[f"{prefix}canary_true_positive_rate"] = compute_true_positive_rate(scores, is_inserted)
            report[f"{prefix}epsilon_lower_bound"] = compute_epsilon_lower_bound(scores, is_inserted, delta)
        return report

    def _compute_alignments(self, adapter_path: Path, direction: np.ndarray, parts: list[Examples]) -> np.ndarray:
        function = functools.partial(_compute_alignments, adapter_path, direction)
        return np.concatenate(self._experiment.workers.map_with_trainer(function, parts))

    def _compute_advantages(self, adapter_path: Path, rows: np.ndarray) -> np.ndarray:
        control_losses, losses = (
            self._experiment.workers.evaluate_examples(adapter_path, examples.select_rows(rows))
            for examples in (self._canaries.controls, self._canaries.examples)
        )
        return control_losses - losses


def _compute_alignments(
    adapter_path: Path, direction: np.ndarray, trainer: BatchedTrainer, examples: Examples
) -> list[float]:
    """Returns the projection of each example's sign-descent step, at the given adapter, onto `direction`."""
    adapter = trainer.read_adapter(adapter_path)
    unit_vector = torch.nn.functional.normalize(torch.from_numpy(direction), dim=0).to(trainer.device)
    batches = (Batch.from_examples(examples.select_rows(np.array([row]))) for row in range(len(examples)))
    return [-trainer.compute_gradients(adapter[None], batch)[0].sign().dot(unit_vector).item() for batch in batches]


def compute_true_positive_rate(scores: np.ndarray, is_inserted: np.ndarray) -> float:
    """Returns the fraction of inserted canaries that score above all but FALSE_POSITIVE_RATE of the others."""
    if is_inserted.all() or not is_inserted.any():
        return 0
    negatives = np.sort(scores[~is_inserted])[::-1]
    return float((scores[is_inserted] > negatives[int(FALSE_POSITIVE_RATE * len(negatives))]).mean())


def compute_epsilon_lower_bound(scores: np.ndarray, is_inserted: np.ndarray, delta: float) -> float:
    """Returns an epsilon that the training exceeds, at 95% confidence (Steinke, Nasr and Jagielski, 2023).

    Under (epsilon, delta)-privacy, the tail of the number of correct guesses is at most that of a binomial with success
    probability sigmoid(epsilon), plus 2 * delta per canary. The significance level is divided among GUESS_FRACTIONS.
    """
    ranked, count = is_inserted[np.argsort(-scores, kind="stable")], len(scores)
    significance = SIGNIFICANCE_LEVEL / len(GUESS_FRACTIONS) - 2 * count * delta
    probability = 0.5
    for present_fraction, absent_fraction in GUESS_FRACTIONS:
        is_correct = np.append(ranked[: int(present_fraction * count)], ~ranked[count - int(absent_fraction * count) :])
        if is_correct.any() and significance > 0:
            probability = max(
                probability, scipy.stats.beta.ppf(significance, is_correct.sum(), (~is_correct).sum() + 1)
            )
    return math.log(probability / (1 - probability))
