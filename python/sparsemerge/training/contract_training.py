"""Trains the run's causal language model on a member's corpus. This is the loop of `sparsemerge-train`."""

import itertools
import logging
import random
from collections.abc import Iterable, Iterator

import torch
from peft import PeftModel
from transformers import PreTrainedTokenizerBase

from sparsemerge.documents.corpus import Corpus
from sparsemerge.errors import SparsemergeError
from sparsemerge.member import Member
from sparsemerge.training.hardware import choose_device, choose_dtype
from sparsemerge.training.layout import AdapterLayout
from sparsemerge.training.local_training import Batch, LocalTrainer, OptimizerState
from sparsemerge.training.models import load_model, load_tokenizer

logger = logging.getLogger(__name__)

EVALUATION_TOKEN_COUNT = 4096


def iterate_sequences(
    passages: Iterable[str], tokenizer: PreTrainedTokenizerBase, width: int, generator: random.Random
) -> Iterator[list[int]]:
    """Yields one random window of `width` tokens per passage. Passages with fewer tokens are joined."""
    tokens: list[int] = []
    for passage in passages:
        tokens += tokenizer(passage + "\n", add_special_tokens=False, verbose=False)["input_ids"]
        if len(tokens) >= width:
            start = generator.randint(0, len(tokens) - width)
            yield tokens[start : start + width]
            tokens = []


def train_on_corpus(member: Member, corpus: Corpus, base_model: str | None, batch_size: int | None) -> PeftModel:
    """Trains until the run finishes, and returns the model with the final version.

    `base_model` and `batch_size` override the operator's.
    """
    config, settings = member.get_adapter_config(), member.get_trainer_settings()
    if config.task_type != "CAUSAL_LM":
        raise SparsemergeError(f"the run's task_type is {config.task_type}, expected CAUSAL_LM; use sparsemerge.train")
    base_model, batch_size = base_model or config.base_model_name_or_path, batch_size or settings.batch_size
    device = choose_device()
    logger.info("loading %s on %s", base_model, device)
    tokenizer = load_tokenizer(base_model)
    model = load_model(base_model, config, dtype=choose_dtype(device)).to(device)
    layout = AdapterLayout(model)
    trainer = LocalTrainer(model, layout)
    state = OptimizerState.from_vector(torch.zeros(2 * layout.parameter_count + 1, device=device))

    width, generator = settings.sequence_length + 1, random.Random()
    training_keys = corpus.list_passages(is_held_out=False)
    passages = map(corpus.get_passage, iter(lambda: generator.choice(training_keys), None))
    sequences = iterate_sequences(passages, tokenizer, width, generator)
    held_out = _sample_held_out_sequences(corpus, tokenizer, width)
    if not held_out:
        logger.warning("there are too few contracts to hold any out, so this member does not evaluate versions")

    def evaluate() -> float:
        adapter = layout.get_values().to(device)
        batches = torch.tensor(held_out).split(batch_size)
        return torch.cat([trainer.evaluate_batch(adapter, Batch(tokens)) for tokens in batches]).mean().item()

    for current_round in member.iterate_rounds(model, tokenizer, evaluate if held_out else None):
        adapters = layout.get_values().to(device).unsqueeze(0)
        for _ in current_round.iterate_steps():
            batch = Batch(torch.tensor([next(sequences) for _ in range(batch_size)]))
            trainer.run_step(adapters, [state], batch, current_round.learning_rate)
        layout.load_values(adapters[0])
    return model


def _sample_held_out_sequences(corpus: Corpus, tokenizer: PreTrainedTokenizerBase, width: int) -> list[list[int]]:
    """Returns the same sequences after a restart, so that the losses of all versions are comparable."""
    passages = map(corpus.get_passage, corpus.list_passages(is_held_out=True))
    sequences = iterate_sequences(passages, tokenizer, width, random.Random(0))
    return list(itertools.islice(sequences, max(1, EVALUATION_TOKEN_COUNT // width)))
