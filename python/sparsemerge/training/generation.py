"""Lets a causal language model answer a batch of prompts."""

from collections.abc import Sequence
from typing import Any

import torch
from transformers import PreTrainedTokenizerBase

from sparsemerge.training.predictions import disable_dropout

# These replace a model's own settings, such as a repetition penalty. A penalty_alpha would select contrastive search.
GREEDY_OPTIONS = {
    "do_sample": False,
    "num_beams": 1,
    "penalty_alpha": 0.0,
    "repetition_penalty": 1.0,
    "no_repeat_ngram_size": 0,
    "min_length": 0,
    "min_new_tokens": 0,
    "use_cache": True,
}


def list_end_tokens(model: Any, tokenizer: PreTrainedTokenizerBase) -> list[int]:
    """Returns the tokens that end an answer."""
    tokens = model.generation_config.eos_token_id
    tokens = [*(tokens if isinstance(tokens, list) else [tokens]), tokenizer.eos_token_id]
    return [token for token in tokens if token is not None]


def generate_answers(
    model: Any, prompts: Sequence[list[int]], end_tokens: list[int], token_limit: int, **options: Any
) -> list[list[int]]:
    """Returns each answer up to and including its end token, or its first `token_limit` tokens.

    `options` are those of `model.generate`, whose rows are padded on the left.
    """
    width, padding_token = max(map(len, prompts)), end_tokens[0] if end_tokens else 0
    options = GREEDY_OPTIONS | ({"eos_token_id": end_tokens} if end_tokens else {}) | options
    tokens = torch.tensor([[-1] * (width - len(prompt)) + prompt for prompt in prompts], device=model.device)
    with disable_dropout(model):
        sequences = model.generate(
            input_ids=tokens.where(tokens >= 0, padding_token),
            attention_mask=(tokens >= 0).long(),
            max_new_tokens=token_limit,
            pad_token_id=padding_token,
            **options,
        )
    return [
        answer[: next((index + 1 for index, token in enumerate(answer) if token in end_tokens), None)]
        for answer in sequences[:, width:].tolist()
    ]
