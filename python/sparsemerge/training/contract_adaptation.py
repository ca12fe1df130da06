"""Adapts a run's final version to a member's corpus, and compares it with the alternatives. It needs no cluster."""

import dataclasses
import itertools
import logging
import math
import random
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import torch
from tqdm import tqdm

from sparsemerge.documents.corpus import Corpus
from sparsemerge.errors import SparsemergeError
from sparsemerge.privacy import ledger
from sparsemerge.run_directory import find_member_directory
from sparsemerge.training.adaptation import STANDALONE_ADAM_BETAS, adapt_version, count_adaptation_steps, train_alone
from sparsemerge.training.adapter_creation import calibrate_model
from sparsemerge.training.base_model import use_base_model
from sparsemerge.training.contract_training import iterate_training_examples
from sparsemerge.training.coordinate_map import CoordinateMap
from sparsemerge.training.examples import Example, ExampleEncoder
from sparsemerge.training.language_model import LanguageModelTrainer, ModelOptions
from sparsemerge.training.layout import AdapterLayout
from sparsemerge.training.rehearsal import DAMAGE_LIMIT, Rehearsal
from sparsemerge.training.result_directory import write_model_card
from sparsemerge.training.run_record import RunRecord
from sparsemerge.training.saved_adapter import load_saved_trainer, read_coordinate_map, read_plain_values
from sparsemerge.training.settings import list_record_kinds

logger = logging.getLogger(__name__)

TIMED_STEP_COUNT = 4
# Bounds the memory for the keys from which the validation and test examples are drawn.
HELD_OUT_PASSAGE_LIMIT = 200_000


@dataclasses.dataclass
class CorpusLearner:
    """An adaptation.Learner whose adapters are plain PEFT weights, and whose optimizer has the run's coordinates."""

    trainer: LanguageModelTrainer
    layout: AdapterLayout
    coordinate_map: CoordinateMap
    training_examples: Iterator[Example]
    validation_examples: list[Example]
    batch_size: int
    is_damaged: Callable[[], bool] = lambda: False

    def train_adapter(self, start: torch.Tensor, learning_rates: list[float]) -> torch.Tensor:
        """Trains an offset from `start`. The map is linear, so this equals training the run's vector itself."""
        self.layout.load_values(start)
        entries = [
            (name, tensor, part.to(tensor.device), torch.zeros_like(tensor, dtype=torch.float32, requires_grad=True))
            for name, (tensor, part) in zip(self.layout.names, self.layout.split_values(start), strict=True)
            if tensor.requires_grad
        ]
        optimizer = torch.optim.AdamW(
            [offset for *_, offset in entries], betas=STANDALONE_ADAM_BETAS, weight_decay=0, fused=True
        )
        for learning_rate in tqdm(learning_rates, "training", unit="step", leave=False, disable=None):
            self.trainer.compute_gradients(list(itertools.islice(self.training_examples, self.batch_size)))
            for name, tensor, _, offset in entries:
                if tensor.grad is not None:
                    self.coordinate_map.map_tensor(name, offset).backward(tensor.grad.float())
                    tensor.grad = None
            self.coordinate_map.precondition_gradients({name: offset.grad for name, *_, offset in entries})
            optimizer.param_groups[0]["lr"] = learning_rate
            optimizer.step()
            optimizer.zero_grad()
            with torch.no_grad():
                for name, tensor, part, offset in entries:
                    tensor.copy_(part + self.coordinate_map.map_tensor(name, offset))
        return self.layout.get_values()

    def compute_validation_loss(self, values: torch.Tensor) -> float:
        self.layout.load_values(values)
        return math.inf if self.is_damaged() else self.trainer.compute_mean_loss(self.validation_examples)


def adapt_to_corpus(
    adapter_directory: Path,
    record: RunRecord,
    corpus: Corpus,
    output_directory: Path,
    options: ModelOptions,
    *,
    batch_size: int | None,
    evaluation_token_count: int,
    trains_alone: bool,
) -> dict[str, dict[str, Any]]:
    """Saves the adapted PEFT adapter. Returns, by model name, the step count and the loss of each test contract."""
    trainer, tokenizer, settings, layout = load_saved_trainer(adapter_directory, options, batch_size)
    objective, encoder = settings.objective or "text", ExampleEncoder(tokenizer, settings.sequence_length)
    is_private = (find_member_directory(adapter_directory.parent) / ledger.FILE_NAME).exists()
    held_out_halves = split_held_out_contracts(corpus, objective, is_private)
    example_count = max(1, evaluation_token_count // settings.sequence_length)
    validation, test = (_sample_examples(corpus, encoder, half, example_count) for half in held_out_halves)

    run_map = read_coordinate_map(adapter_directory, layout)
    training_examples = iterate_training_examples(corpus, encoder, objective, "adaptation.position")
    learner = CorpusLearner(
        trainer, layout, run_map, training_examples, list(itertools.chain(*validation)), settings.batch_size
    )
    initial, final = layout.get_values(), read_plain_values(adapter_directory, layout)
    rehearsal = Rehearsal(trainer.model, layout, settings)
    layout.load_values(final)
    damage_limit = max(DAMAGE_LIMIT, rehearsal.measure_damage())
    learner.is_damaged = lambda: rehearsal.measure_damage() > damage_limit

    def evaluate_adapter(values: torch.Tensor, step_count: int) -> dict[str, Any]:
        layout.load_values(values)
        return {"step_count": step_count, "contract_losses": [trainer.compute_mean_loss(examples) for examples in test]}

    def calibrate_learner(values: torch.Tensor) -> torch.Tensor:
        layout.load_values(values)
        calibration = calibrate_model(trainer.model, tokenizer, settings.sequence_length)
        assert calibration is not None  # A causal language model reads text.
        learner.coordinate_map = calibration.coordinate_map
        return calibration.plain_values

    step_seconds = _measure_step_seconds(learner, final)
    run_step_count = max(1, record.total_step_count, round(record.total_training_seconds / step_seconds))
    logger.info("adapting version %d to this member's contracts", record.version)
    if not run_map.tensor_maps:
        calibrate_learner(final)
    adaptation_step_count = count_adaptation_steps(run_step_count)
    adapted = adapt_version(learner, final, adaptation_step_count)
    with use_base_model(trainer.model):  # With init_lora_weights=False, `initial` changes the model's output.
        results = {"base": evaluate_adapter(initial, 0)}
    results["consortium"] = evaluate_adapter(final, record.total_step_count)
    results["adapted"] = evaluate_adapter(adapted, adaptation_step_count)
    trainer.model.save_pretrained(output_directory, save_embedding_layers=False)
    settings.write_file(output_directory)
    write_model_card(output_directory, "Confidential adaptation, without differential privacy, of version", record)
    logger.info("the adapted adapter is in %s", output_directory)
    if trains_alone:
        step_count = run_step_count + adaptation_step_count
        logger.info("training alone for comparison: %d steps at each of two rates", step_count)
        results["alone"] = evaluate_adapter(train_alone(learner, calibrate_learner(initial), step_count), step_count)
    return results


def split_held_out_contracts(
    corpus: Corpus, objective: str, is_private: bool
) -> tuple[list[list[int]], list[list[int]]]:
    """Returns the passage keys of each validation contract and of each test contract. No passage is in both."""
    kinds = list_record_kinds(objective)
    contracts = [
        unit for kind in kinds for unit in corpus.list_held_out_units(kind, HELD_OUT_PASSAGE_LIMIT, is_private)
    ]
    test_keys = set(itertools.chain(*contracts[1::2])).difference(*contracts[::2])
    test = [remaining for keys in contracts[1::2] if (remaining := [key for key in keys if key in test_keys])]
    if not test:
        raise SparsemergeError(
            f"--data has {len(contracts)} held-out {objective} contracts, but the comparison needs 2 with different "
            "text; about one contract in 20 is held out, so add contracts"
        )
    return contracts[::2], test


def _sample_examples(
    corpus: Corpus, encoder: ExampleEncoder, contracts: list[list[int]], example_count: int
) -> list[list[Example]]:
    """Returns up to `example_count` examples, in equal groups from as many contracts as possible."""
    generator, groups = random.Random(0), []
    contracts = generator.sample(contracts, min(example_count, len(contracts)))
    for keys in contracts:
        records = map(corpus.get_record, generator.sample(keys, min(len(keys), example_count // len(contracts))))
        if examples := [example for record in records if (example := encoder.encode_record(record, generator))]:
            groups.append(examples)
    if not groups:
        raise SparsemergeError(f"none of {len(contracts)} held-out contracts has a token to predict; check --data")
    return groups


def _measure_step_seconds(learner: CorpusLearner, values: torch.Tensor) -> float:
    learner.train_adapter(values, [0])  # The first step also generates kernels.
    start_time = time.monotonic()
    learner.train_adapter(values, [0] * TIMED_STEP_COUNT)
    return (time.monotonic() - start_time) / TIMED_STEP_COUNT
