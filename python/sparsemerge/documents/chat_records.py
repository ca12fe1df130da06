"""Converts the common forms of a conversation to the one that chat templates read, and keeps all other fields."""

import contextlib
import json
from collections.abc import Iterator
from typing import Any

from sparsemerge.documents.json_objects import list_pairs

ROLE_SYNONYMS = {
    "human": "user",
    "developer": "system",
    **dict.fromkeys(["gpt", "model", "ai", "bot", "function_call"], "assistant"),
    **dict.fromkeys(["function", "observation"], "tool"),
}
KNOWN_ROLES = {*ROLE_SYNONYMS, *ROLE_SYNONYMS.values()}
WEIGHT_FIELDS = ("weight", "train", "loss")
# The fields that describe a record, or that select or contain its form.
CONSUMED_RECORD_FIELDS = {
    *("id", "type", "label", "contract", "path", "text", "prompt", "completion"),
    *("messages", "conversations", "conversation", "system", "functions"),
}
CONSUMED_MESSAGE_FIELDS = {"role", "from", "content", "value", "function_call", *WEIGHT_FIELDS}
# Records that differ only in other fields are copies.
IDENTIFYING_FIELDS = ("messages", "tools", "documents", "chat_template_kwargs")


def encode_chat(messages: list[dict[str, Any]], record: dict[str, Any]) -> str:
    """Returns the JSON form of `messages` with the other fields of `record`."""
    if not any(message["role"] == "assistant" and message.get("weight", 1) for message in messages[1:]):
        raise ValueError('no message after the first has the role "assistant", content and a "weight" other than 0')
    fields = _select_fields(record, CONSUMED_RECORD_FIELDS)
    if functions := _decode_json(record.get("functions")):
        fields.setdefault("tools", [{"type": "function", "function": item} for item in _get_list(functions)])
    for name in fields.keys() & IDENTIFYING_FIELDS:
        if value := _decode_json(fields.pop(name)):
            fields[name] = value
    if not isinstance(fields.get("chat_template_kwargs", {}), dict):
        raise ValueError('"chat_template_kwargs" is not a JSON object')
    return json.dumps({"messages": messages, **dict(sorted(fields.items()))}, ensure_ascii=False, default=str)


def remove_metadata(text: str) -> str:
    """Returns a result of encode_chat with only its IDENTIFYING_FIELDS."""
    record = json.loads(text)
    return json.dumps({name: record[name] for name in IDENTIFYING_FIELDS if name in record}, ensure_ascii=False)


def iterate_message_fields(name: str, value: object) -> Iterator[tuple[str, Any]]:
    """Yields all but the text, the known roles and the weights of the messages in the trained field `name`."""
    if isinstance(value, list):
        for item in value:
            yield from iterate_message_fields(name, item)
    for key, item in list_pairs(value) if isinstance(value, dict) else ():
        is_known_role = key in ("role", "from") and str(item).strip().lower() in KNOWN_ROLES
        if key in ("content", "value", "text"):
            yield from iterate_message_fields(f"{name}.{key}", item)
        elif not (is_known_role or key in WEIGHT_FIELDS or (key, item) == ("type", "text")):
            yield f"{name}.{key}", item


def parse_messages(value: object, role: str = "user", is_trained: bool = True) -> list[dict[str, Any]]:
    """Returns the messages, with "weight": 0 for an untrained response. A string is one message of `role`."""
    items = value if isinstance(value, list) else [{"role": role, "content": value}]
    return [_parse_message(item, f"messages[{index}]", is_trained) for index, item in enumerate(items)]


def _parse_message(item: Any, location: str, is_trained: bool) -> dict[str, Any]:
    match item:
        case {"role": str(role)} | {"from": str(role)} if item.keys() & {
            *("content", "value", "tool_calls", "function_call")
        }:
            role, content = role.strip().lower(), _join_text_parts(item.get("content", item.get("value")), location)
        case _:
            raise ValueError(f'{location} needs "role" and "content", or "from" and "value"')
    weights: list[Any] = [item[name] for name in WEIGHT_FIELDS if item.get(name) is not None]
    if any(weight not in (0, 1, "0", "1") for weight in weights):
        raise ValueError(f"{location} has the weight {weights}, expected 0 or 1")
    fields = _select_fields(item, CONSUMED_MESSAGE_FIELDS)
    calls = fields.pop("tool_calls", None) or item.get("function_call")
    if role == "function_call":
        calls, content = content, ""
    message: dict[str, Any] = {"role": ROLE_SYNONYMS.get(role, role), "content": content}
    if calls := _decode_json(calls):
        message["tool_calls"] = [_parse_tool_call(call, location) for call in _get_list(calls)]
    message |= fields
    if message["role"] == "assistant" and not (is_trained and all(map(int, weights)) and (content.strip() or calls)):
        message["weight"] = 0
    return message


def _parse_tool_call(call: Any, location: str) -> dict[str, Any]:
    """Decodes arguments that are a JSON string, as inference servers do before they apply a template."""
    match call:
        case {"function": dict(function)}:
            pass
        case {"name": str()}:
            function = {name: value for name, value in call.items() if name not in ("id", "type")}
            call = {**call, "type": "function"}  # Templates read either the call's own fields or its "function".
        case _:
            raise ValueError(f'a tool call of {location} has neither "function" nor "name"')
    arguments = {"arguments": _decode_json(function.get("arguments") or {})}
    return call | {"function": function | arguments} | (arguments if "arguments" in call else {})


def _select_fields(fields: dict[str, Any], consumed_names: set[str]) -> dict[str, Any]:
    """Omits the placeholders that a table's export has for absent fields, because templates test for a field's name."""
    return {name: value for name, value in fields.items() if name not in consumed_names and value not in (None, "", [])}


def _decode_json(value: Any) -> Any:
    with contextlib.suppress(json.JSONDecodeError):
        return json.loads(value) if isinstance(value, str) else value
    return value


def _get_list(value: Any) -> list[Any]:
    return value if isinstance(value, list) else [value]


def _join_text_parts(content: object, location: str) -> str:
    match content:
        case str(text) | {"text": str(text)}:
            return text
        case None:
            return ""
        case list(parts):
            return "\n".join(_join_text_parts(part, location) for part in parts)
    raise ValueError(f"the content of {location} is neither a string nor a list of text parts")
