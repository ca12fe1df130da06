"""The public tokens on which a coordinate map is calibrated."""

import math
from typing import Any

import torch
from transformers import LogitsProcessorList, PreTrainedTokenizerBase

from sparsemerge.errors import SparsemergeError
from sparsemerge.training.examples import encode_public_text, encode_text, get_prefix
from sparsemerge.training.generation import generate_answers
from sparsemerge.training.predictions import sample_classes
from sparsemerge.training.probes import PROBE_LENGTH
from sparsemerge.training.progress_log import ProgressLog

CALIBRATION_LENGTH, PACKAGED_TOKEN_COUNT = 128, 4096
# The share of a sampled sequence that is the package's own text, which keeps the model on the subject of contracts.
PROMPT_SHARE = 0.25
# Each position of a batch reads all weights. The key-value cache of more sequences would outgrow the second moments.
SEQUENCES_PER_BATCH = 64


def encode_packaged_text(model: Any, tokenizer: PreTrainedTokenizerBase, sequence_length: int) -> torch.Tensor:
    """Returns the package's own text as tokens [sequence, position]."""
    return encode_public_text(tokenizer, _choose_length(model, sequence_length), PACKAGED_TOKEN_COUNT)


def create_calibration_tokens(
    model: Any, tokenizer: PreTrainedTokenizerBase, sequence_length: int, token_count: int, text: str | None
) -> torch.Tensor:
    """Returns about `token_count` tokens of `text` or, without it, of text that a language model writes."""
    length = _choose_length(model, sequence_length)
    sequence_count = math.ceil(token_count / length)
    if text is not None:
        return _select_sequences(tokenizer, text, sequence_count, length)
    tokens = encode_packaged_text(model, tokenizer, sequence_length)
    if sequence_count <= len(tokens) or not model.can_generate() or model.config.is_encoder_decoder:
        return tokens
    prompt_length = len(get_prefix(tokenizer)) + math.ceil(PROMPT_SHARE * length)
    prompts = encode_public_text(tokenizer, prompt_length, PACKAGED_TOKEN_COUNT)
    return _sample_sequences(model, prompts[torch.linspace(0, len(prompts) - 1, sequence_count).long()], length)


def _choose_length(model: Any, sequence_length: int) -> int:
    # A model without a language-modeling head makes one prediction per sequence, so it needs more sequences.
    return min(sequence_length, PROBE_LENGTH if model.get_output_embeddings() is None else CALIBRATION_LENGTH)


def _select_sequences(tokenizer: PreTrainedTokenizerBase, text: str, count: int, length: int) -> torch.Tensor:
    """Returns `count` evenly spaced sequences of `text`."""
    prefix, tokens = get_prefix(tokenizer), encode_text(tokenizer, text)
    if len(tokens) < count * length:
        raise SparsemergeError(
            f"the public text has {len(tokens)} tokens, expected at least {count * length}; add text, or omit it"
        )
    starts = (index * len(tokens) // count for index in range(count))
    return torch.tensor([prefix + tokens[start : start + length - len(prefix)] for start in starts])


def _sample_sequences(model: Any, prompts: torch.Tensor, length: int) -> torch.Tensor:
    """Samples from the model's own distribution, whatever its generation_config.json prefers."""
    batches, count = prompts.split(SEQUENCES_PER_BATCH), max(1, length - prompts.shape[1])
    progress = ProgressLog("phase 1 of 3, sampling text", len(batches) * count)

    def sample_tokens(_: torch.Tensor, logits: torch.Tensor) -> torch.Tensor:
        """Makes the greedy search select a sampled token."""
        progress.finish_step()
        return logits.scatter_(1, sample_classes(logits)[:, None], torch.finfo(logits.dtype).max)

    options = {"logits_processor": LogitsProcessorList([sample_tokens]), "min_new_tokens": count}
    answers = [answer for item in batches for answer in generate_answers(model, item.tolist(), [], count, **options)]
    return torch.cat([prompts, torch.tensor(answers)], 1)
