"""Replaces the spans of a contract that the firm withholds."""

import bisect
import dataclasses
import hashlib
import hmac
import itertools
import json
import re
from collections.abc import Callable, Iterable, Sequence
from typing import TYPE_CHECKING, Any, Protocol

from ahocorasick_rs import AhoCorasick, MatchKind

from sparsemerge.redaction.matching import Span, TermMatcher

if TYPE_CHECKING:
    from sparsemerge.documents.contracts import Contract

REDACTION_MARK = "[REDACTED]"
# Increase it when the same settings give another text, so that every file is read again.
RULES_VERSION = 4
# These values select a part of the chat template, or are types of JSON Schema. All other values are text.
STRUCTURAL_VALUES: dict[str, tuple[object, ...]] = {
    "role": ("system", "user", "assistant", "tool", "ipython"),
    "type": ("function", "text", "object", "array", "string", "number", "integer", "boolean", "null"),
    "weight": (0, 1),
}
# A template may render the values of these keys whole, so their own keys and STRUCTURAL_VALUES are text too.
DATA_KEYS = {"arguments", "documents", "chat_template_kwargs"}
# JSON in a JSON string has several backslashes. Two escapes form a character beyond U+FFFF.
JSON_ESCAPE = re.compile(
    r"(?<!\\)\\++(?:u[dD][89abAB][0-9a-fA-F]{2}\\++u[dD][c-fC-F][0-9a-fA-F]{2}|u[0-9a-fA-F]{4}|[nrt])"
)


@dataclasses.dataclass(frozen=True)
class Replacement:
    """A span, and the function that returns its substitute for a seed. Equal `entity` values get equal seeds."""

    span: Span
    entity: str = ""
    create_substitute: Callable[[int], str] | None = None


@dataclasses.dataclass
class SharedNames:
    """The `forms` of NamePseudonymizer in all files of one contract, and the Context.digest of each of those files."""

    forms: dict[str, tuple[str, bool]] = dataclasses.field(default_factory=dict)
    digests: set[bytes] = dataclasses.field(default_factory=set)


@dataclasses.dataclass(eq=False)
class Context:
    """The `texts` of the records of one contract in one file, and the `names` that NamePseudonymizer replaces."""

    texts: list[str] = dataclasses.field(default_factory=list)
    names: tuple[dict[str, tuple[str, bool]], TermMatcher] | None = None
    shared_names: SharedNames = dataclasses.field(default_factory=SharedNames)

    @property
    def digest(self) -> bytes:
        """Of `texts`."""
        return hashlib.sha256(json.dumps(self.texts).encode()).digest()


class Pseudonymizer(Protocol):
    """Finds one kind of entity. `revision` changes whenever its results can."""

    revision: str
    uses_context: bool

    def find_replacements(self, text: str, context: Context) -> list[Replacement]:
        """Returns replacements for `text`, which is part of `context`, in any order. They may overlap."""


class Redactor:
    """Replaces `terms` with REDACTION_MARK, and what `pseudonymizers` find with random substitutes.

    Attributes:
        revision: Identifies the settings, and is empty if they change no text.
        uses_context: Whether the records of a contract must pass through attach_contexts.
    """

    def __init__(self, terms: Sequence[str] = (), pseudonymizers: Sequence[Pseudonymizer] = ()) -> None:
        self._matcher = TermMatcher(terms)
        self._pseudonymizers = pseudonymizers
        self.uses_context = any(item.uses_context for item in pseudonymizers)
        revisions = [item.revision for item in pseudonymizers]
        settings = json.dumps([RULES_VERSION, self._matcher.keys, self._matcher.word_counts, revisions])
        self.revision = hashlib.sha256(settings.encode()).hexdigest()[:16] if terms or pseudonymizers else ""

    def redact_contract(self, contract: "Contract", key: bytes | None = None) -> "Contract":
        """Returns `contract` with every trained field redacted.

        With the member's secret `key`, an entity has one substitute in all records of a `group`.
        """
        if not self.revision:
            return contract
        texts = list_texts(contract)
        text = "\n".join(texts)
        replacements = self._find_replacements(text, contract.context or Context(texts))
        group_key = hmac.digest(key, ascii(contract.group).encode(), "sha256") if key and contract.group else None
        substitutes = _create_substitutes(text, replacements, group_key)
        redacted_texts = _replace_spans(texts, replacements, substitutes)
        redacted_text = contract.text if redacted_texts == texts else _join_texts(contract, redacted_texts)
        pseudonyms = tuple(sorted(set(substitutes) - {REDACTION_MARK}))
        return dataclasses.replace(contract, text=redacted_text, substitutes=pseudonyms, context=None)

    def find_names(self, context: Context) -> SharedNames:
        """Returns those of `context`."""
        self._find_replacements("", context)
        return SharedNames(context.names[0] if context.names else {}, {context.digest})

    def redact_texts(self, texts: Sequence[str]) -> list[str]:
        """Redacts the consecutive parts of one contract. A term may continue in the next part."""
        replacements = self._find_replacements(text := "\n".join(texts), Context([text]))
        return _replace_spans(texts, replacements, _create_substitutes(text, replacements, None))

    def _find_replacements(self, text: str, context: Context) -> list[Replacement]:
        replacements = [Replacement(span) for span in self._matcher.find_spans(text) + self._find_escaped_spans(text)]
        replacements += [item for finder in self._pseudonymizers for item in finder.find_replacements(text, context)]
        return _merge_replacements(replacements)

    def _find_escaped_spans(self, text: str) -> list[Span]:
        """Finds the terms in a copy of `text` whose JSON escapes are decoded, wherever they occur."""
        # For each escape, its offset in the copy, and the number of characters that the copy lacks after it.
        offsets, shifts = list[int](), [0]

        def decode_escape(match: re.Match[str]) -> str:
            offsets.append(match.start() - shifts[-1])
            shifts.append(shifts[-1] + len(match[0]) - 1)
            return json.loads('"' + re.sub(r"\\+", r"\\", match[0]) + '"')

        decoded_text = JSON_ESCAPE.sub(decode_escape, text) if "\\" in text else text
        return [
            Span(*(offset + shifts[bisect.bisect_left(offsets, offset)] for offset in (span.start, span.end)))
            for span in (self._matcher.find_spans(decoded_text) if offsets else ())
        ]


def mask_substitutes(text: str, substitutes: Iterable[str]) -> str:
    """Replaces each of `substitutes` with REDACTION_MARK, because they differ between the drafts of one contract."""
    if not (patterns := list(substitutes)):
        return text
    pieces, position = [], 0
    for _, start, end in AhoCorasick(patterns, matchkind=MatchKind.LeftmostLongest).find_matches_as_indexes(text):
        if not (text[start - 1 : start].isdigit() or text[end : end + 1].isdigit()):
            pieces += [text[position:start], REDACTION_MARK]
            position = end
    return "".join([*pieces, text[position:]])


def list_texts(contract: "Contract") -> list[str]:
    """Returns the texts of its trained fields."""
    if contract.objective == "text":
        return [contract.text]
    texts = []

    def collect_text(text: str) -> str:
        texts.append(text)
        return text

    _map_texts(json.loads(contract.text), collect_text)
    return texts


def _join_texts(contract: "Contract", texts: list[str]) -> str:
    """Returns the `text` that `contract` has with `texts` in place of the result of list_texts."""
    if contract.objective == "text":
        return texts[0]
    results = iter(texts)
    return json.dumps(_map_texts(json.loads(contract.text), lambda _: next(results)), ensure_ascii=False)


def _replace_spans(texts: Sequence[str], replacements: list[Replacement], substitutes: list[str]) -> list[str]:
    """The spans refer to `texts` joined by line breaks."""
    text = "\n".join(texts)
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


def _create_substitutes(text: str, replacements: list[Replacement], group_key: bytes | None) -> list[str]:
    """The seeds depend on the secret `group_key`, or else only on the text that remains.

    So a substitute cannot confirm a guess of its original.
    """
    if not any(item.create_substitute for item in replacements):
        return [REDACTION_MARK] * len(replacements)
    offsets = [0, *itertools.chain.from_iterable((item.span.start, item.span.end) for item in replacements), len(text)]
    remainder = "\0".join(text[start:end] for start, end in zip(offsets[::2], offsets[1::2], strict=True))
    first_seed = int.from_bytes(hashlib.sha256(remainder.encode(errors="surrogatepass")).digest()[:8])
    seeds: dict[str, int] = {}
    if group_key:
        entities = {item.entity for item in replacements}
        seeds = {entity: int.from_bytes(hmac.digest(group_key, entity.encode(), "sha256")[:8]) for entity in entities}
    return [
        item.create_substitute(seeds.setdefault(item.entity, first_seed + len(seeds)))
        if item.create_substitute
        else REDACTION_MARK
        for item in replacements
    ]


def _map_texts(value: Any, convert: Callable[[str], str], is_data: bool = False, has_text_keys: bool = False) -> Any:
    """Applies `convert` to each text of a record. Below DATA_KEYS, that includes the keys and the numbers."""
    match value:
        case dict() if is_data:
            return {convert(key): _map_texts(item, convert, is_data) for key, item in value.items()}
        case dict():
            return {
                convert(key) if has_text_keys else key: item
                if item in STRUCTURAL_VALUES.get(key, ())
                else _map_texts(item, convert, key in DATA_KEYS, key == "properties")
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
    """Returns None unless `text` is JSON with escape sequences and without a repeated key."""

    def create_object(pairs: list[tuple[str, object]]) -> dict[str, object]:
        if len(value := dict(pairs)) < len(pairs):
            raise ValueError("a key is repeated")
        return value

    try:
        return json.loads(text, object_pairs_hook=create_object) if "\\" in text else None
    except (ValueError, RecursionError):
        return None
