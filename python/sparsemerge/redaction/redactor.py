"""Replaces the spans of a contract that the firm withholds."""

import dataclasses
import hashlib
import itertools
import json
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, Any, Protocol

from sparsemerge.redaction.matching import Span, TermMatcher

if TYPE_CHECKING:
    from sparsemerge.documents.contracts import Contract

REDACTION_MARK = "[REDACTED]"
# Increase it when the same settings give another text, so that every file is read again.
RULES_VERSION = 2
# The values of these keys select a part of the chat template.
STRUCTURAL_KEYS = {"role", "type", "weight"}
# A template may render the values of these keys whole, so their own keys and STRUCTURAL_KEYS are text too.
DATA_KEYS = {"arguments", "documents", "chat_template_kwargs"}


@dataclasses.dataclass(frozen=True)
class Replacement:
    """A span, and the function that returns its substitute for a seed. Equal `entity` values get equal seeds."""

    span: Span
    entity: str = ""
    create_substitute: Callable[[int], str] | None = None


class Pseudonymizer(Protocol):
    """Finds one kind of entity. `revision` changes whenever its results can."""

    revision: str

    def find_replacements(self, text: str) -> list[Replacement]:
        """Returns replacements in any order. They may overlap."""


class Redactor:
    """Replaces `terms` with REDACTION_MARK, and what `pseudonymizers` find with random substitutes.

    Attributes:
        revision: Identifies the settings, and is empty if they change no text.
    """

    def __init__(self, terms: Sequence[str] = (), pseudonymizers: Sequence[Pseudonymizer] = ()) -> None:
        self._matcher = TermMatcher(terms)
        self._pseudonymizers = pseudonymizers
        settings = json.dumps([RULES_VERSION, self._matcher.keys, [item.revision for item in pseudonymizers]])
        self.revision = hashlib.sha256(settings.encode()).hexdigest()[:16] if terms or pseudonymizers else ""

    def redact_contract(self, contract: "Contract") -> "Contract":
        """Returns `contract` with every trained field redacted. The result depends only on its text."""
        if not self.revision:
            return contract
        if contract.objective == "text":
            return dataclasses.replace(contract, text=self.redact_texts([contract.text])[0])
        record, texts = json.loads(contract.text), list[str]()

        def collect_text(text: str) -> str:
            texts.append(text)
            return text

        _map_texts(record, collect_text)
        if (redacted_texts := self.redact_texts(texts)) == texts:
            return contract
        results = iter(redacted_texts)
        redacted_record = _map_texts(record, lambda _: next(results))
        return dataclasses.replace(contract, text=json.dumps(redacted_record, ensure_ascii=False))

    def redact_texts(self, texts: Sequence[str]) -> list[str]:
        """Redacts the consecutive parts of one contract. A term may continue in the next part."""
        text = "\n".join(texts)
        replacements = [Replacement(span) for span in self._matcher.find_spans(text)]
        replacements += [item for finder in self._pseudonymizers for item in finder.find_replacements(text)]
        replacements = _merge_replacements(replacements)
        substitutes = _create_substitutes(text, replacements)
        results, index, start = [], 0, 0
        for part in texts:
            pieces, end, position = [], start + len(part), start
            while index < len(replacements) and (span := replacements[index].span).start < end:
                pieces += [text[position : span.start], substitutes[index]]
                if (position := span.end) > end:
                    break
                index += 1
            results.append("".join([*pieces, text[position:end]]))
            start = end + 1
        return results


def _merge_replacements(replacements: list[Replacement]) -> list[Replacement]:
    """Extends the first and longest of overlapping spans over the others, so that no part of any remains."""
    merged: list[Replacement] = []
    for item in sorted(replacements, key=lambda item: (item.span.start, -item.span.end, item.entity)):
        if merged and item.span.start < (last := merged[-1]).span.end:
            # A substitute can equal a listed term by chance, so such a term always gets REDACTION_MARK.
            span = Span(last.span.start, max(last.span.end, item.span.end))
            merged[-1] = dataclasses.replace(last if item.create_substitute else item, span=span)
        else:
            merged.append(item)
    return merged


def _create_substitutes(text: str, replacements: list[Replacement]) -> list[str]:
    """The seeds depend only on the text that remains, so a substitute cannot confirm a guess of its original."""
    if not any(item.create_substitute for item in replacements):
        return [REDACTION_MARK] * len(replacements)
    offsets = [0, *itertools.chain.from_iterable((item.span.start, item.span.end) for item in replacements), len(text)]
    remainder = "\0".join(text[start:end] for start, end in zip(offsets[::2], offsets[1::2], strict=True))
    first_seed = int.from_bytes(hashlib.sha256(remainder.encode(errors="surrogatepass")).digest()[:8])
    seeds: dict[str, int] = {}
    return [
        item.create_substitute(seeds.setdefault(item.entity, first_seed + len(seeds)))
        if item.create_substitute
        else REDACTION_MARK
        for item in replacements
    ]


def _map_texts(value: Any, convert: Callable[[str], str], is_data: bool = False) -> Any:
    """Applies `convert` to each text of a record. Below DATA_KEYS, that includes the keys and the numbers."""
    match value:
        case dict() if is_data:
            return {convert(key): _map_texts(item, convert, is_data) for key, item in value.items()}
        case dict():
            return {
                key: item if key in STRUCTURAL_KEYS else _map_texts(item, convert, key in DATA_KEYS)
                for key, item in value.items()
            }
        case list():
            return [_map_texts(item, convert, is_data) for item in value]
        case str() if isinstance(nested := _parse_json(value), dict | list):  # Its escapes could hide a term.
            converted = _map_texts(nested, convert, is_data=True)
            return value if converted == nested else json.dumps(converted, ensure_ascii=False)
        case str():
            return convert(value)
        case int() | float() if not isinstance(value, bool):
            return value if (converted := convert(str(value))) == str(value) else converted
    return value


def _parse_json(text: str) -> object:
    """Returns None unless `text` is JSON with escape sequences."""
    try:
        return json.loads(text) if "\\" in text else None
    except (ValueError, RecursionError):
        return None
