"""Renders the responses of a conversation, each after the prompt that the chat template gives it at inference."""

import dataclasses
import functools
import inspect
import json
import re
from collections.abc import Callable
from typing import Any

import jinja2
from transformers import PreTrainedTokenizerBase

Message = dict[str, Any]

# A private-use character, which locates a message's content in the template's output.
MARKER = "\U0010fffd"
# Such as "<think>", which a response must close.
OPENING_TAG_PATTERN = re.compile(r"<\w+>\s*\Z")
# Besides its own errors, a template raises those of Python's operators.
TEMPLATE_ERRORS = (jinja2.TemplateError, TypeError, ValueError)
NO_REASONING = {"enable_thinking": False, "thinking": False}
# The fields of a record and of a message whose omission changes what a response means.
ESSENTIAL_FIELDS = ("tools", "documents", "tool_calls", "reasoning_content", "reasoning", "thinking")


@dataclasses.dataclass(frozen=True)
class Turn:
    """The tokens of a conversation up to the end of one response, which begins at the index `response_start`."""

    tokens: list[int]
    response_start: int

    @classmethod
    def from_prompt(cls, prompt: list[int], tokens: list[int]) -> "Turn":
        """Returns the turn whose `tokens` begin with the prompt's text. A token that spans its end is a target."""
        return cls(tokens, _count_common_tokens(prompt, tokens))


class ChatRenderer:
    """Passes whole records to a tokenizer's chat template. Its methods raise TEMPLATE_ERRORS."""

    def __init__(self, tokenizer: PreTrainedTokenizerBase) -> None:
        self._tokenizer = tokenizer
        parameter_names = inspect.signature(tokenizer.apply_chat_template).parameters.keys() - {"tools", "documents"}
        self._reserved_names = {"messages", *parameter_names, *tokenizer.special_tokens_map}

    def encode_prompt(self, text: str) -> list[int]:
        """Returns the tokens after which the model responds to the user's message `text`, without reasoning."""
        return self._encode_text(self._render_messages(NO_REASONING, [{"role": "user", "content": text}], True))

    def encode_response(self, text: str) -> list[int]:
        """Returns the tokens of the response `text` after such a prompt, with the end of its turn."""
        render = functools.partial(self._render_messages, NO_REASONING)
        turn = self._encode_turn(render, [{"role": "user", "content": "?"}], {"role": "assistant", "content": text})
        return turn.tokens[turn.response_start :]

    def encode_turns(self, record: dict[str, Any]) -> list[Turn]:
        """Returns the trained responses. Other fields than "messages" are the template's variables."""
        messages, template = record["messages"], self._get_template(record)
        fields = record | record.get("chat_template_kwargs", {})
        variables = {name: fields[name] for name in fields.keys() - self._reserved_names if name in template}
        indices = [
            index
            for index, message in enumerate(messages)
            if index and message["role"] == "assistant" and message.get("weight", 1)
            if message["content"].strip() or "tool_calls" in template
        ]
        render = functools.partial(self._render_messages, variables)
        try:
            return [self._encode_turn(render, messages[:index], messages[index]) for index in indices]
        except TypeError:  # Some templates, such as that of DeepSeek-V3, concatenate a tool call's arguments.
            messages = list(map(_serialize_arguments, messages))
            return [self._encode_turn(render, messages[:index], messages[index]) for index in indices]

    def list_ignored_fields(self, record: dict[str, Any]) -> list[str]:
        """Returns the record's ESSENTIAL_FIELDS that the template never mentions."""
        names, template = set(record).union(*record["messages"]), self._get_template(record)
        return [name for name in ESSENTIAL_FIELDS if name in names and not re.search(rf"\b{name}\b", template)]

    def _get_template(self, record: dict[str, Any]) -> str:
        return self._tokenizer.get_chat_template(tools=record.get("tools"))

    def _encode_turn(self, render: Callable[..., str], context: list[Message], response: Message) -> Turn:
        prompt, text = render(context, True), render([*context, response], False)
        if text.startswith(prompt):
            return Turn.from_prompt(self._encode_text(prompt), self._encode_text(text))
        # The template renders the context differently once a response follows, so only the part after it is compared.
        context = [*context[:-1], context[-1] | {"content": context[-1]["content"] + MARKER}]
        _, has_marker, header = render(context, True).rpartition(MARKER)
        _, has_same_marker, tail = render([*context, response], False).rpartition(MARKER)
        if not (has_marker and has_same_marker):
            raise ValueError(f"it omits the {context[-1]['role']!r} message before a response")
        turn = Turn.from_prompt(self._encode_text(header), self._encode_text(tail))
        response_tokens = turn.tokens[turn.response_start :]
        prompt_tokens = self._encode_text(prompt)
        if OPENING_TAG_PATTERN.search(header) and not tail.startswith(header):  # The response would not close it.
            del prompt_tokens[len(prompt_tokens) - len(self._encode_text(header)) + turn.response_start :]
        return Turn(prompt_tokens + response_tokens, len(prompt_tokens))

    def _render_messages(self, variables: dict[str, Any], messages: list[Message], is_prompt: bool) -> str:
        if self._needs_content_parts:
            messages = [item | {"content": [{"type": "text", "text": item["content"]}]} for item in messages]
        return self._apply_template(messages, add_generation_prompt=is_prompt, **variables)

    @functools.cached_property
    def _needs_content_parts(self) -> bool:
        """Whether the template reads content only as a list of parts, as those of some multimodal models do."""
        results = []
        for content in (MARKER, [{"type": "text", "text": MARKER}]):
            try:
                results.append(MARKER in self._apply_template([{"role": "user", "content": content}]))
            except TEMPLATE_ERRORS:
                results.append(False)
        return results == [False, True]

    def _apply_template(self, messages: list[Message], **options: Any) -> str:
        return str(self._tokenizer.apply_chat_template(messages, tokenize=False, **options))

    def _encode_text(self, text: str) -> list[int]:
        return self._tokenizer(text, add_special_tokens=False, split_special_tokens=False, verbose=False)["input_ids"]


def _serialize_arguments(message: Message) -> Message:
    copy = json.loads(json.dumps(message))
    for call in copy.get("tool_calls", []):
        function = call.get("function", call)
        if not isinstance(arguments := function.get("arguments", ""), str):
            function["arguments"] = json.dumps(arguments, ensure_ascii=False)
    return copy


def _count_common_tokens(first: list[int], second: list[int]) -> int:
    count = min(len(first), len(second))
    return next((index for index in range(count) if first[index] != second[index]), count)
