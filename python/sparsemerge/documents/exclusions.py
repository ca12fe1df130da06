"""Matches paths against exclusion patterns, in which only * and ? are wildcards."""

import contextlib
import dataclasses
import fnmatch
import functools
import os
import re
import secrets
import urllib.parse
from collections.abc import Collection, Iterable, Sequence
from pathlib import Path

from sparsemerge.documents.access_thread import record_access
from sparsemerge.documents.extraction import MEMBER_PATH_FIELD, Fields
from sparsemerge.documents.spellings import (
    KEY_MARK,
    NUMBER,
    REPLACEMENT,
    flatten_fields,
    list_field_names,
    list_field_values,
    list_pattern_numbers,
    list_spellings,
    mask_non_ascii,
)
from sparsemerge.documents.storage import parse_location

# A line with this prefix applies to paths alone.
SKIP_PREFIX = "skip:"
# Most fields of a table repeat a few short values.
CACHED_FIELD_COUNT, MAXIMUM_CACHED_LENGTH = 1 << 14, 256


@dataclasses.dataclass(eq=False)
class Exclusion:
    """A line of exclusions.txt, and what earlier scans have learned about it.

    Attributes:
        roots: The real paths of --data under which it has matched. It also applies to paths relative to those.
        forms: Its spellings relative to --data at its first match, which may depend on the working directory.
        identities: The hashes of documents.identities for all that it has covered.
        directories: The path, by identity, of each directory through which it has matched. It applies after a move.
        migration_time: When it was migrated from release 0.5.0, in nanoseconds, or 0.
        generation: Differs after it was lifted or lost, and for each scan if it is not stored.
    """

    pattern: str
    roots: set[str] = dataclasses.field(default_factory=set)
    forms: set[str] = dataclasses.field(default_factory=set)
    identities: set[int] = dataclasses.field(default_factory=set)
    directories: dict[int, str] = dataclasses.field(default_factory=dict)
    migration_time: int = 0
    generation: int = dataclasses.field(default_factory=lambda: secrets.randbits(63))

    @property
    def is_skip(self) -> bool:
        """Whether it only omits the paths that it matches."""
        return self.pattern.startswith(SKIP_PREFIX)

    def __str__(self) -> str:
        return f"--{'skip' if self.is_skip else 'exclude'} {self.pattern.removeprefix(SKIP_PREFIX).strip()!r}"


def compile_patterns(patterns: Iterable[str]) -> re.Pattern[str]:
    """Returns an expression that matches any of the shell `patterns`, in any letter case."""
    return re.compile("|".join(map(fnmatch.translate, patterns)) or "(?!)", re.IGNORECASE)


def compile_wildcards(patterns: Iterable[str]) -> re.Pattern[str]:
    """Is compile_patterns with literal brackets."""
    return compile_patterns(pattern.replace("[", "[[]") for pattern in patterns)


def is_inside(path: str, directory: str) -> bool:
    """Reports whether the normalized absolute `path` is `directory` or below it."""
    return f"{path}/".startswith(directory.rstrip("/") + "/")


class PathMatcher:
    """Matches absolute paths against `exclusions`, for the data directory `root`, and below each of `parents`."""

    def __init__(self, root: Path, exclusions: Sequence[Exclusion], parents: Collection[str]) -> None:
        self._roots = {os.path.normpath(root.absolute()), real_root := os.path.realpath(root)}
        self._real_root, self._parents = real_root, parents
        self._earlier_roots = {earlier_root for exclusion in exclusions for earlier_root in exclusion.roots}
        self.forms = {exclusion: self._list_forms(exclusion) for exclusion in exclusions}
        self._expressions = {exclusion: _compile_forms(forms) for exclusion, forms in self.forms.items()}
        all_forms = set[str]().union(*self.forms.values())
        self._any_expression = _compile_forms(all_forms)
        prefixes = {form[: match.end()] for form in all_forms for match in re.finditer("[/*?]", form)}
        self._prefix_expressions = [_compile_forms([prefix]) for prefix in prefixes]
        self._field_expressions: dict[tuple[bool, bool], dict[Exclusion, re.Pattern[str]]] = {}
        self._match_short_field = functools.lru_cache(CACHED_FIELD_COUNT)(self._match_field)
        self._may_match_number = functools.lru_cache(CACHED_FIELD_COUNT)(self._has_numeric_form)

    def match_path(self, path: str, uses_current_root: bool = True) -> set[Exclusion]:
        """Returns the exclusions that match the end of `path`, from a component below one of their roots on."""
        if not any(map(self._any_expression.match, self._list_texts(path, self._earlier_roots, uses_current_root))):
            return set()
        return {
            exclusion
            for exclusion, expression in self._expressions.items()
            if any(map(expression.match, self._list_texts(path, exclusion.roots, uses_current_root)))
        }

    def match_fields(self, fields: Fields) -> set[Exclusion]:
        """Returns the exclusions that match a value, as a whole or as a path. `NAME=VALUE` matches only that field.

        Those of --skip match only the path of a container's member.
        """
        matches = set[Exclusion]()
        for name, value in flatten_fields(fields) if self.forms else ():
            if not self._may_match_number(name) and NUMBER.fullmatch(value):  # An embedding has hundreds per row.
                continue
            matches |= (self._match_short_field if len(value) <= MAXIMUM_CACHED_LENGTH else self._match_field)(
                name, value
            )
        return matches

    def _has_numeric_form(self, name: str) -> bool:
        """Reports whether all letters of some pattern occur in `name` or in the exponent of a number."""
        letters = {"e", *"".join(list_field_names(name))}
        forms = set[str]().union(*self.forms.values())
        return any(all(item in letters for item in form if item.isalpha()) for form in forms)

    def _match_field(self, name: str, value: str) -> set[Exclusion]:
        is_key, name = name.endswith(KEY_MARK), name.removesuffix(KEY_MARK)
        if is_member := name == MEMBER_PATH_FIELD:
            texts, pairs = self._list_texts(value, self._earlier_roots), set[str]()
        else:
            texts = list_field_values(value)
            pairs = {f"{key}={text}" for key in list_field_names(name) for text in texts}
        matches = set[Exclusion]()
        for is_masked in {False, REPLACEMENT in value}:
            if is_masked:
                texts, pairs = texts | set(map(mask_non_ascii, texts)), pairs | set(map(mask_non_ascii, pairs))
            for item, expression in self._compile_field_patterns(is_member, is_masked).items():
                # Most keys are a schema, such as "drafted_by", which a pattern for a directory must not match.
                if is_key and "=" not in item.pattern and (value[:1].islower() or {"*", "?"} & set(item.pattern)):
                    continue
                if any(map(expression.match, texts | pairs if "=" in item.pattern else texts)):
                    matches.add(item)
        return matches

    def _compile_field_patterns(self, is_member: bool, is_masked: bool) -> dict[Exclusion, re.Pattern[str]]:
        if (expressions := self._field_expressions.get((is_member, is_masked))) is None:
            expressions = {}
            for exclusion, forms in self.forms.items():
                forms = forms | {re.sub(" *= *", "=", form, count=1) for form in forms}
                forms = forms if is_member else forms.union(*map(list_pattern_numbers, forms))
                forms = set(map(mask_non_ascii, forms)) if is_masked else forms
                if is_member or not exclusion.is_skip:
                    expressions[exclusion] = _compile_forms(form + end for form in forms for end in ("", "/*"))
            self._field_expressions[is_member, is_masked] = expressions
        return expressions

    def list_partial_matches(self, directory: str) -> tuple[bool, ...]:
        """Returns equal values for two paths of one directory only if the same entries match below both."""
        texts = [f"{text}/" for text in self._list_texts(directory, self._earlier_roots)]
        return tuple(any(map(expression.match, texts)) for expression in self._prefix_expressions)

    def record_match(self, exclusion: Exclusion) -> None:
        """Makes `exclusion` independent of later changes of the data path and the working directory."""
        if not exclusion.roots:
            exclusion.forms = {form for form in self.forms[exclusion] if not form.startswith("../")}
        exclusion.roots.update([self._real_root], self._parents)

    def _list_texts(self, path: str, earlier_roots: Iterable[str], uses_current_root: bool = True) -> set[str]:
        roots = {root for root in (*earlier_roots, *self._parents) if path != root and is_inside(path, root)}
        roots.update([self._real_root] if uses_current_root else [])
        texts = {_get_relative_path(path, root) for root in roots}
        if "%" in path:  # As in the directories of a partitioned data set, and in downloaded files.
            texts |= {urllib.parse.unquote(text, errors="surrogateescape") for text in texts}
        return {spelling for text in texts for spelling in list_spellings(text)}

    def _list_forms(self, exclusion: Exclusion) -> set[str]:
        """The pattern may be relative to the root or to the working directory, or absolute."""
        normalized = os.path.normpath(
            parse_location(exclusion.pattern.removeprefix(SKIP_PREFIX).strip().replace("\\", "/"))
        )
        forms = {normalized, normalized.lstrip("/"), *exclusion.forms}
        record_access(normalized)
        with contextlib.suppress(FileNotFoundError):  # The working directory was deleted.
            forms.add(os.path.relpath(os.path.realpath(normalized), self._real_root))
            forms.update(os.path.relpath(normalized, root) for root in (*self._roots, *self._parents))
        forms |= {form.replace("**/", "") for form in forms}
        return {spelling for form in forms for spelling in list_spellings(form)}


def _compile_forms(forms: Iterable[str]) -> re.Pattern[str]:
    return compile_wildcards(prefix + form for form in forms for prefix in ("", "*/"))


def _get_relative_path(path: str, root: str) -> str:
    return path[len(root) + 1 :] if path.startswith(f"{root}/") else os.path.relpath(path, root)
