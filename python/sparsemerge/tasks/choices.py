"""Restricts greedy decoding to the choices of a classification."""

from collections.abc import Sequence

import torch
from transformers import LogitsProcessor, PreTrainedTokenizerBase

# The text of each choice by its tokens. A choice can have several encodings.
Choices = dict[tuple[int, ...], str]


class ChoiceConstraint(LogitsProcessor):
    """Makes each row's answer begin with one of its `choices`. The answer is the longest choice that it completes.

    After a choice that begins a longer one, every token is allowed: a model can end an answer in many ways.
    """

    def __init__(
        self, choices: Sequence[Choices], tokenizer: PreTrainedTokenizerBase, prompt_width: int, end_token: int
    ) -> None:
        self._choices, self._tokenizer = choices, tokenizer
        self._prompt_width, self._end_token = prompt_width, end_token

    def __call__(self, input_ids: torch.Tensor, scores: torch.Tensor) -> torch.Tensor:
        is_allowed = torch.zeros_like(scores, dtype=torch.bool)
        for row, answer in enumerate(input_ids[:, self._prompt_width :].tolist()):
            is_allowed[row, self._list_allowed_tokens(row, tuple(answer)) or slice(None)] = True
        # An allowed token must win also if the model's generation_config suppresses it.
        return scores.clamp(min=torch.finfo(scores.dtype).min).masked_fill(~is_allowed, -torch.inf)

    def find_choice(self, row: int, answer: Sequence[int]) -> str:
        """Returns the longest choice with which `answer` begins, or "" if it has not completed one."""
        choices = self._choices[row]
        completed = [text for tokens, text in choices.items() if tuple(answer[: len(tokens)]) == tokens]
        return max(completed + self._list_spelled_choices(row, self._decode_answer(answer)), key=len, default="")

    def _list_allowed_tokens(self, row: int, answer: tuple[int, ...]) -> list[int] | None:
        """Returns None if every token is allowed."""
        choices, length, text = self._choices[row], len(answer), self._decode_answer(answer)
        next_tokens = {tokens[length] for tokens in choices if len(tokens) > length and tokens[:length] == answer}
        has_longer_choice = next_tokens or any(item != text and item.startswith(text) for item in choices.values())
        if has_longer_choice and self._list_spelled_choices(row, text):
            return None
        return sorted(next_tokens) or [self._end_token]

    def _list_spelled_choices(self, row: int, text: str) -> list[str]:
        """Returns the choices that are the first whole words of `text`, in whichever tokens."""
        choices = filter(text.startswith, self._choices[row].values())
        return [choice for choice in choices if not text[len(choice) : len(choice) + 1].isalnum()]

    def _decode_answer(self, answer: Sequence[int]) -> str:
        return str(self._tokenizer.decode(list(answer), clean_up_tokenization_spaces=False)).lstrip()
