"""Trains the run's causal language model on a member's corpus. This is the loop of `sparsemerge-train`."""

import contextlib
import dataclasses
import functools
import itertools
import json
import logging
import random
import shutil
from collections.abc import Callable, Iterator
from pathlib import Path

import torch
from peft import PeftModel
from safetensors.torch import save_file
from torch.utils.tensorboard import SummaryWriter

from sparsemerge.agent.client import Run
from sparsemerge.documents.corpus import Corpus
from sparsemerge.errors import ContractWithdrawnError, RunReplacedBeforeTrainingError, SparsemergeError
from sparsemerge.member import Member
from sparsemerge.privacy.requirement import is_privacy_required
from sparsemerge.training import coordinate_map
from sparsemerge.training.examples import Example, ExampleEncoder, Record
from sparsemerge.training.language_model import ModelOptions, load_trainer
from sparsemerge.training.passage_order import (
    PositionCheckpoint,
    estimate_passage_count,
    iterate_passage_keys,
    list_passages,
)
from sparsemerge.training.processes import count_processes, get_rank, run_on_main
from sparsemerge.training.result_directory import STAGING_NAME, install_adapter
from sparsemerge.training.run_record import RunRecord
from sparsemerge.training.settings import RECORD_KINDS, TrainerSettings, list_record_kinds
from sparsemerge.training.shared_agent import ContractMonitor
from sparsemerge.training.trainer_cache import TrainerCache

logger = logging.getLogger(__name__)

# A slow machine evaluates fewer versions, not fewer tokens, because its vote counts as much as any other.
EVALUATION_TOKEN_COUNT = 4096
# A member may train on a small sample of the contracts that it declared, but not on a negligible one.
MAXIMUM_DECLARED_RATIO = 50
# Curves have a point for every round below this one, and at most half as many for all later rounds together.
DENSE_CURVE_LENGTH = 4096
# Each pass moves a passage's window by this share of it. The golden ratio keeps any number of windows far apart.
WINDOW_STRIDE = 0.618034


def train_on_corpus(
    member: Member,
    run: Run,
    corpus: Corpus,
    monitor: ContractMonitor | None,
    record_training: Callable[[], None],
    options: ModelOptions,
    batch_size: int | None = None,
    accumulation_steps: int = 1,
    has_own_budget: bool = False,
    are_distinct: bool = False,
    trainer_cache: TrainerCache | None = None,
) -> None:
    """Trains until `run` finishes, and saves its result in the run's directory unless that is undecided.

    A step takes `accumulation_steps` batches in each process. `batch_size` overrides the operator's.
    `has_own_budget` requires privacy, within the budget in the ledger. Corpus.list_privacy_units describes
    `are_distinct`. The main process has the `monitor`, and calls `record_training` before the first step.
    """
    config, settings = member.get_adapter_config(), member.get_trainer_settings()
    source_run_digest = json.loads(Path(member.get_run().specification_path).read_bytes()).get("source_run_digest")
    if member.get_run().run_id != run.run_id:  # These may be of the replacement.
        raise RunReplacedBeforeTrainingError
    objective, batch_size = settings.objective or "text", batch_size or settings.batch_size
    _check_corpus(corpus, objective, run.contract_count)
    load = functools.partial(load_trainer, config, dataclasses.replace(settings, batch_size=batch_size), options)
    trainer, tokenizer = trainer_cache.get_trainer(load) if trainer_cache else load()
    encoder = ExampleEncoder(tokenizer, settings.sequence_length)
    position_path = corpus.path.parent / f"{objective}.position"
    checkpoint = PositionCheckpoint(position_path)
    run_on_main(functools.partial(checkpoint.restore_position, member.get_status()))
    examples = iterate_training_examples(corpus, encoder, objective, position_path.name)
    is_private = bool(has_own_budget or run.privacy or member.get_status()["privacy"])  # Also in an earlier run.
    held_out = sample_held_out_examples(corpus, encoder, objective, EVALUATION_TOKEN_COUNT, is_private)
    if not held_out:
        logger.warning("there are too few contracts to hold any out, so this member does not evaluate versions")

    def compute_held_out_loss() -> float:
        return trainer.compute_mean_loss(held_out[get_rank() :: count_processes()])

    privacy = None
    if has_own_budget or is_privacy_required(run, member.get_status()):
        from sparsemerge.training.private_corpus_training import (
            PrivateCorpusTraining,  # Only a private member needs Opacus.
        )

        examples_per_step = batch_size * accumulation_steps * count_processes()
        privacy = PrivateCorpusTraining(trainer, encoder, corpus, objective, examples_per_step, are_distinct)
        next(examples)  # Raises if no record is usable, before steps of pure noise spend the budget.
    record = RunRecord.resume_run(member.run_directory, run.run_id)
    record.inherit_training(member.directory, source_run_digest)
    encoder.passage_count, epoch_length = record.passage_count, estimate_passage_count(corpus, objective)
    evaluate = compute_held_out_loss if held_out else None
    with contextlib.closing(_Curves(member, run.run_id)) as curves:
        rounds = member.iterate_rounds(
            trainer.model,
            tokenizer,
            evaluate,
            objective=objective,
            privacy=privacy,
            run=run,
            monitor=monitor,
            rewinds_data=True,
            last_if_undecided=True,
        )
        try:
            for round_index, current_round in enumerate(rounds):
                if not round_index:
                    run_on_main(record_training)
                token_count, losses = 0, []
                for _ in current_round.iterate_steps():
                    if privacy:
                        losses.append(privacy.run_step(current_round.learning_rate))
                        token_count = privacy.token_count * count_processes()
                        continue
                    batch = list(itertools.islice(examples, batch_size * accumulation_steps))
                    losses.append(trainer.run_step(batch, current_round.learning_rate))
                    token_count += sum(len(example.input_ids) - 1 for example in batch) * count_processes()
                if current_round.sequence:
                    status = {"run_id": run.run_id, "accepted_sequence": current_round.sequence - 1}
                    run_on_main(functools.partial(checkpoint.record_round, status))
                passage_count = encoder.passage_count - record.passage_count
                current_round.epoch_count = record.add_passages(passage_count, epoch_length / count_processes())
                record.step_count += current_round.step_count
                record.training_seconds += current_round.training_seconds
                record.write_file(member.run_directory)
                curves.add_round(
                    current_round.number,
                    loss=torch.stack(losses).nanmean().item(),
                    learning_rate=current_round.learning_rate,
                    steps=current_round.step_count,
                    tokens_per_second=token_count / current_round.training_seconds,
                )
        except ContractWithdrawnError:
            rounds.close()  # The hooks of the cached model keep the generator reachable, so no collection closes it.
            raise
    run_on_main(lambda: _save_adapter(trainer.model, settings, record, member))


def iterate_training_examples(
    corpus: Corpus, encoder: ExampleEncoder, objective: str, position_name: str
) -> Iterator[Example]:
    """Yields examples of all passages in turn, from the position in the file `position_name` beside the corpus."""

    def iterate_records() -> Iterator[Record]:
        offset, previous_key = random.Random().random(), 0
        for key in iterate_passage_keys(corpus, objective, corpus.path.parent / position_name):
            offset, previous_key = offset + WINDOW_STRIDE * (key <= previous_key), key
            yield corpus.get_record(key) | {"window_position": (offset + random.Random(key).random()) % 1}

    return encoder.iterate_examples(iterate_records(), random.Random())


def sample_held_out_examples(
    corpus: Corpus, encoder: ExampleEncoder, objective: str, token_count: int, is_private: bool
) -> list[Example]:
    """Returns the same examples after a restart, so that the losses of all versions are comparable."""
    if is_private:
        run_on_main(corpus.update_units)
    keys = list_passages(corpus, True, objective, limit=token_count, is_private=is_private)
    return sample_examples(corpus, encoder, keys, token_count)


def sample_examples(corpus: Corpus, encoder: ExampleEncoder, keys: list[int], token_count: int) -> list[Example]:
    """Returns the first examples of the passages `keys`, with up to `token_count` tokens in all."""
    records = map(corpus.get_record, keys)
    examples: list[Example] = []
    for example in encoder.iterate_examples(records, random.Random(0)):
        token_count -= len(example.input_ids) - 1
        if examples and token_count < 0:
            break
        examples.append(example)
    return examples


def _check_corpus(corpus: Corpus, objective: str, declared_count: int) -> None:
    if not set(kinds := list_record_kinds(objective)) <= set(RECORD_KINDS):
        raise SparsemergeError(f"the run's objective {objective!r} needs a trainer that uses the Python API")
    unused = {name: count for name in RECORD_KINDS if (count := corpus.count_contracts(name))}
    if not (contract_count := sum(unused.pop(kind, 0) for kind in kinds)):
        raise SparsemergeError(f"the run's objective is {objective!r}, but --data has no such records; it has {unused}")
    if unused:
        logger.warning("the run's objective is %r, so these records are not used: %s", objective, unused)
    if declared_count > MAXIMUM_DECLARED_RATIO * contract_count:
        raise SparsemergeError(
            f"the operator has declared {declared_count} contracts, but this member can read only {contract_count}; "
            "check --data, or ask the operator to correct the member's contract count"
        )


class _Curves:
    """Writes the main process's curves for TensorBoard."""

    def __init__(self, member: Member, run_id: str) -> None:
        self._member = member
        self._writer = (
            None if get_rank() else SummaryWriter(member.run_directory / "tensorboard" / run_id, flush_secs=10)
        )
        self._written_versions: set[int] = set()

    def add_round(self, round_number: int, **values: float) -> None:
        if self._writer:
            for name, value in values.items():
                self._add_point(f"train/{name}", value, round_number)
            newest = itertools.takewhile(lambda item: item not in self._written_versions, reversed(self._member.losses))
            for version in sorted(newest):
                self._add_point("held_out/loss", self._member.losses[version], version)
                self._written_versions.add(version)

    def close(self) -> None:
        if self._writer:
            self.add_round(0)
            self._writer.close()

    def _add_point(self, name: str, value: float, number: int) -> None:
        """The interval between points quadruples whenever `number` doubles, which bounds the size of the file."""
        if self._writer and number % 4 ** (number // DENSE_CURVE_LENGTH).bit_length() == 0:
            self._writer.add_scalar(name, value, number)


def _save_adapter(model: PeftModel, settings: TrainerSettings, record: RunRecord, member: Member) -> None:
    if member.result_version is None:
        return
    staging_directory = member.run_directory / STAGING_NAME
    shutil.rmtree(staging_directory, ignore_errors=True)
    model.save_pretrained(staging_directory, save_embedding_layers=False)
    save_file(member.final_tensors, staging_directory / "adapter_model.safetensors", {"format": "pt"})
    settings.write_file(staging_directory)
    if member.coordinate_map:
        member.coordinate_map.write_file(staging_directory / coordinate_map.FILE_NAME)
    install_adapter(member.run_directory, dataclasses.replace(record, version=member.result_version))
