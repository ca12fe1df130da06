"""Turns text, prompt-and-completion and chat records into token sequences with labels."""

import dataclasses
import functools
import importlib.resources
import logging
import random
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import torch
from transformers import PreTrainedTokenizerBase

from sparsemerge.errors import SparsemergeError
from sparsemerge.training.chat_rendering import TEMPLATE_ERRORS, ChatRenderer, Turn

logger = logging.getLogger(__name__)

IGNORED_LABEL = -100
MAXIMUM_CONSECUTIVE_SKIPS = 1000
# English contracts have about 4.5 characters per token.
ENCODED_CHARACTERS_PER_TOKEN = 8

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


def encode_text(tokenizer: PreTrainedTokenizerBase, text: str) -> list[int]:
    """Adds no special token. The spelling of one in a contract is text."""
    return tokenizer(text, add_special_tokens=False, split_special_tokens=True, verbose=False)["input_ids"]


def read_public_text() -> str:
    """Returns the text that is part of this package."""
    return importlib.resources.files(__package__).joinpath("public_text.txt").read_text(encoding="utf-8")


def encode_public_text(tokenizer: PreTrainedTokenizerBase, length: int, token_count: int = 512) -> torch.Tensor:
    """Returns about `token_count` tokens of the package's own text, as sequences of at most `length` tokens."""
    prefix = get_prefix(tokenizer)
    tokens = encode_text(tokenizer, read_public_text())[:token_count]
    width = min(length - len(prefix), len(tokens))
    return torch.tensor([prefix + tokens[start : start + width] for start in range(0, len(tokens) - width + 1, width)])


class ExampleEncoder:
    """Encodes records as examples of at most `sequence_length` inputs and one more token as the last target."""

    def __init__(self, tokenizer: PreTrainedTokenizerBase, sequence_length: int) -> None:
        self._encode_text = functools.partial(encode_text, tokenizer)
        self.prefix = get_prefix(tokenizer)
        self._renderer = ChatRenderer(tokenizer)
        self._token_limit = sequence_length + 1
        self._text_limit = self._token_limit - len(self.prefix)
        self._eos = [] if tokenizer.eos_token_id is None else [tokenizer.eos_token_id]
        self.passage_count = 0.0  # The records that were encoded. A window counts as its share of a text.
        self._logged_problems: set[str] = set()

    def encode_record(self, record: Record, generator: random.Random) -> Example | None:
        """Returns the example of one record, or None with a warning if it has nothing to predict.

        A long text gives a random window. Any other record loses its end, so that a response keeps its whole prompt.
        """
        if "text" in record:
            example = self._create_text_example(self._encode_passage(record, self._text_limit, generator))
            return example if example.count_targets() else None
        try:
            turns = self._encode_turns(record, generator)
        except TEMPLATE_ERRORS as error:
            self._log_problem(record, f"are skipped, because the tokenizer's chat template refuses them: {error}")
            return None
        tokens = turns[-1].tokens[: self._token_limit] if turns else []
        labels = [IGNORED_LABEL] * len(tokens)
        for turn in turns:
            labels[turn.response_start : len(turn.tokens)] = tokens[turn.response_start : len(turn.tokens)]
        example, limit = Example(tokens, labels), f"the run's sequence_length of {self._token_limit - 1} tokens"
        if example.count_targets() <= 0:
            self._log_problem(record, f"are skipped, because no response starts within {limit}; shorten the prompts")
            return None
        if len(turns[-1].tokens) > self._token_limit:
            self._log_problem(record, f"lose the part of their responses that exceeds {limit}")
        return example

    def iterate_examples(self, records: Iterable[Record], generator: random.Random) -> Iterator[Example]:
        """Yields one example per record, except that texts fill whole sequences, with a separator after each."""
        tokens: list[int] = []
        skip_count, limit = 0, self._text_limit
        for record in records:
            if "text" in record:
                # The window of a long text ends where a sequence ends. A short text continues in the next sequence.
                tokens += self._encode_passage(record, limit + -len(tokens) % limit, generator)
                while len(tokens) >= limit:
                    yield self._create_text_example(tokens[:limit])
                    del tokens[:limit]
                continue
            self.passage_count += 1  # The length of a pass includes the skipped records.
            if example := self.encode_record(record, generator):
                skip_count = 0
                yield example
            elif (skip_count := skip_count + 1) == MAXIMUM_CONSECUTIVE_SKIPS:
                raise SparsemergeError(f"{skip_count} consecutive records have no usable response; see the warnings")

    def _log_problem(self, record: Record, problem: str) -> None:
        if (message := f"records of {record.get('path', '--data')!r} {problem}") not in self._logged_problems:
            self._logged_problems.add(message)
            logger.warning("%s", message)

    def _encode_turns(self, record: Record, generator: random.Random) -> list[Turn]:
        """Returns the trained responses, each of which has the tokens of the earlier ones as a prefix."""
        if "completion" in record:
            prompt, text = map(self._encode_text, (record["prompt"], record["prompt"] + record["completion"]))
            return [Turn.from_prompt(self.prefix + prompt, self.prefix + text + self._eos)]
        # The corpus adds "path" for messages. A template must not train on it.
        turns = self._renderer.encode_turns({name: value for name, value in record.items() if name != "path"})
        if names := self._renderer.list_ignored_fields(record):
            self._log_problem(record, f"lose {names}, because the tokenizer's chat template has no such field")
        # Some templates render a response differently once further turns follow it.
        if any(turns[-1].tokens[: len(turn.tokens)] != turn.tokens for turn in turns):
            return [generator.choice([turn for turn in turns if turn.response_start < self._token_limit] or turns)]
        return turns

    def _encode_passage(self, record: Record, token_limit: int, generator: random.Random) -> list[int]:
        """Returns a window of the text and its separator: EOS, or an empty line if the tokenizer has none.

        The window is random unless the record has a `window_position` in [0, 1). Only the text near that is encoded.
        """
        text, position = record["text"], record.get("window_position")
        length = len(text) if position is None else min(len(text), token_limit * ENCODED_CHARACTERS_PER_TOKEN)
        offset = int((position or 0) * (len(text) - length + 1))
        tokens = self._encode_text(text[offset : offset + length])
        if offset + length == len(text) or len(tokens) < token_limit:
            tokens += self._eos or self._encode_text("\n\n")
        start_count = max(0, len(tokens) - token_limit) + 1
        start = generator.randrange(start_count) if position is None else int(position * start_count)
        self.passage_count += min(1, token_limit / len(tokens)) * (length / len(text) if text else 1)
        return tokens[start : start + token_limit]

    def _create_text_example(self, tokens: list[int]) -> Example:
        return Example(self.prefix + tokens, [IGNORED_LABEL] * len(self.prefix) + tokens)
