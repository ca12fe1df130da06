"""Gives each record the text of all records of its "contract" in the same file, in which its names are defined."""

import collections
import dataclasses
from collections.abc import Callable, Iterator

from sparsemerge.documents.contracts import Contract
from sparsemerge.documents.extraction import Problem
from sparsemerge.redaction.redactor import Context, list_texts


def attach_contexts(read_file: Callable[[], Iterator[Contract | Problem]]) -> Iterator[Contract | Problem]:
    """Yields the results of `read_file` in order. If a record has a `group`, it reads the file twice.

    A record waits in memory until the last one of its group is read.
    """
    remaining_counts: collections.Counter[str | None] | None = None
    contexts, pending = collections.defaultdict[str, Context](Context), collections.deque[Contract | Problem]()
    for item in read_file():
        if isinstance(item, Contract) and item.group:
            if remaining_counts is None:
                remaining_counts = collections.Counter(map(_get_group, read_file()))
            remaining_counts[item.group] -= 1
            # Further records, after a change of the file, have no context.
            if remaining_counts[item.group] >= 0:
                context = contexts[item.group] if remaining_counts[item.group] else contexts.pop(item.group, Context())
                context.texts += list_texts(item)
                item = dataclasses.replace(item, context=context)
        pending.append(item)
        while pending and _get_group(pending[0]) not in contexts:
            yield pending.popleft()
    yield from pending


def _get_group(item: Contract | Problem) -> str | None:
    return item.group if isinstance(item, Contract) else None
