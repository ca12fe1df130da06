"""Turns text, prompt-and-completion and chat records into token sequences with labels."""

import dataclasses
import importlib.resources
import logging
import random
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import jinja2
import torch
from transformers import PreTrainedTokenizerBase

from sparsemerge.errors import SparsemergeError

logger = logging.getLogger(__name__)

IGNORED_LABEL = -100
MAXIMUM_CONSECUTIVE_SKIPS = 1000

Record = dict[str, Any]


@dataclasses.dataclass(frozen=True)
class Example:
    """One sequence. As in transformers, `labels[i]` is `input_ids[i]` if that token is predicted, or IGNORED_LABEL."""

    input_ids: list[int]
    labels: list[int]

    def count_targets(self) -> int:
        """Returns the number of predicted tokens. The first token has no context and never is one."""
        return len(self.labels) - 1 - self.labels[1:].count(IGNORED_LABEL)


def collate_examples(examples: Sequence[Example], length: int) -> tuple[torch.Tensor, torch.Tensor]:
    """Returns the inputs and their next-token targets, padded to `length` on the right, where no mask is needed."""
    inputs = [item.input_ids[:-1] + item.input_ids[-1:] * (length + 1 - len(item.input_ids)) for item in examples]
    targets = [item.labels[1:] + [IGNORED_LABEL] * (length + 1 - len(item.labels)) for item in examples]
    return torch.tensor(inputs), torch.tensor(targets)


def get_prefix(tokenizer: PreTrainedTokenizerBase) -> list[int]:
    """Returns the special tokens, such as BOS, that the tokenizer puts before a text."""
    encoding = tokenizer("text", return_special_tokens_mask=True)
    return encoding["input_ids"][: encoding["special_tokens_mask"].index(0)]


def read_public_text() -> str:
    """Returns the text that is part of this package."""
    return importlib.resources.files(__package__).joinpath("public_text.txt").read_text(encoding="utf-8")


def encode_public_text(tokenizer: PreTrainedTokenizerBase, length: int, token_count: int = 512) -> torch.Tensor:
    """Returns about `token_count` tokens of the package's own text, as sequences of at most `length` tokens."""
    prefix = get_prefix(tokenizer)
    tokens = tokenizer(read_public_text(), add_special_tokens=False, verbose=False)["input_ids"][:token_count]
    width = min(length - len(prefix), len(tokens))
    return torch.tensor([prefix + tokens[start : start + width] for start in range(0, len(tokens) - width + 1, width)])


class ExampleEncoder:
    """Encodes records as examples of at most `sequence_length` inputs and one more token as the last target."""

    def __init__(self, tokenizer: PreTrainedTokenizerBase, sequence_length: int) -> None:
        self.tokenizer = tokenizer
        self.prefix = get_prefix(tokenizer)
        self._token_limit = sequence_length + 1
        self._logged_problems: set[str] = set()

    def encode_record(self, record: Record, generator: random.Random) -> Example | None:
        """Returns the example of one record, or None if it has nothing to predict.

        Of a record that is too long, it is a random window that contains predicted tokens.
        """
        if "messages" in record:
            example = self._encode_chat(record["messages"], generator)
        elif "completion" in record:
            prompt = self.prefix + self._encode_text(record["prompt"])
            tokens = self.prefix + self._encode_text(record["prompt"] + record["completion"])
            if self.tokenizer.eos_token_id is not None:
                tokens.append(self.tokenizer.eos_token_id)
            example = self._select_window(tokens, [_find_response(prompt, tokens)], generator)
        else:
            example = self._select_text_window(self._encode_text(record["text"] + "\n"), generator)
        return example if example and example.count_targets() else None

    def iterate_examples(self, records: Iterable[Record], generator: random.Random) -> Iterator[Example]:
        """Yields one example per record, except that texts are joined until they fill a sequence."""
        tokens: list[int] = []
        skip_count = 0
        for record in records:
            if "text" in record:
                tokens += self._encode_text(record["text"] + "\n")
                if len(self.prefix) + len(tokens) >= self._token_limit:
                    yield self._select_text_window(tokens, generator)
                    tokens = []
            elif example := self.encode_record(record, generator):
                skip_count = 0
                yield example
            elif (skip_count := skip_count + 1) == MAXIMUM_CONSECUTIVE_SKIPS:
                raise SparsemergeError(f"{skip_count} consecutive records have no usable response; check --data")

    def _encode_text(self, text: str) -> list[int]:
        # The spelling of a special token in a contract is text.
        return self.tokenizer(text, add_special_tokens=False, split_special_tokens=True, verbose=False)["input_ids"]

    def _encode_messages(self, messages: list[Record], add_generation_prompt: bool = False) -> list[int]:
        text = self.tokenizer.apply_chat_template(messages, tokenize=False, add_generation_prompt=add_generation_prompt)
        return self.tokenizer(text, add_special_tokens=False, split_special_tokens=False, verbose=False)["input_ids"]

    def _encode_chat(self, messages: list[Record], generator: random.Random) -> Example | None:
        try:
            turns = [
                (self._encode_messages(messages[:index], True), self._encode_messages(messages[: index + 1]))
                for index, message in enumerate(messages)
                if index and message["role"] == "assistant"
            ]
        except jinja2.TemplateError as error:
            if str(error) not in self._logged_problems:
                self._logged_problems.add(str(error))
                logger.warning("skipping chat records that the tokenizer's chat template refuses: %s", error)
            return None
        if not turns:
            return None
        # Some templates render a response differently once further turns follow it.
        if any(turns[-1][1][: len(tokens)] != tokens for _, tokens in turns):
            turns = [generator.choice(turns)]
        return self._select_window(turns[-1][1], [_find_response(*turn) for turn in turns], generator)

    def _select_text_window(self, tokens: list[int], generator: random.Random) -> Example:
        width = self._token_limit - len(self.prefix)
        start = generator.randint(0, max(0, len(tokens) - width))
        window = tokens[start : start + width]
        return Example(self.prefix + window, [IGNORED_LABEL] * len(self.prefix) + window)

    def _select_window(self, tokens: list[int], responses: list[range], generator: random.Random) -> Example | None:
        target_indices = [index for response in responses for index in response]
        if not target_indices:
            return None
        labels = [IGNORED_LABEL] * len(tokens)
        for index in target_indices:
            labels[index] = tokens[index]
        # A chat template writes the BOS token itself, also for tokenizers that add none.
        prefix_length = max(_count_common_tokens(self.prefix, tokens), int(tokens[0] == self.tokenizer.bos_token_id))
        width = self._token_limit - prefix_length
        start = max(prefix_length, min(generator.choice(target_indices) - width // 2, len(tokens) - width))
        return Example(*(values[:prefix_length] + values[start : start + width] for values in (tokens, labels)))


def _find_response(prompt: list[int], tokens: list[int]) -> range:
    """Returns the indices of `tokens` after `prompt`. A token that spans the boundary belongs to the response."""
    return range(_count_common_tokens(prompt, tokens), len(tokens))


def _count_common_tokens(first: list[int], second: list[int]) -> int:
    count = min(len(first), len(second))
    return next((index for index in range(count) if first[index] != second[index]), count)
