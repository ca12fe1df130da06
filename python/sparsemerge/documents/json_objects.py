"""Decodes JSON without losing the earlier values of a repeated key."""

import json
from collections.abc import Iterable
from typing import Any


class RepeatedKeyObject(dict[str, Any]):
    """Has the last value of each key, like the result of json.loads, and all values in `pairs`."""

    pairs: list[tuple[str, Any]]


def _create_object(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    if len(value := dict(pairs)) == len(pairs):
        return value
    result = RepeatedKeyObject(value)
    result.pairs = pairs
    return result


JSON_DECODER = json.JSONDecoder(object_pairs_hook=_create_object)


def list_pairs(value: dict[str, Any]) -> Iterable[tuple[str, Any]]:
    """Is dict.items with each occurrence of a repeated key."""
    return value.pairs if isinstance(value, RepeatedKeyObject) else value.items()
