"""Keeps a pattern in effect below a directory that matched its beginning, after that directory has moved.

The *remainder* of `Litigation/*.pdf` in the directory `Litigation` is `*.pdf`. It is stored with its identity.
"""

import functools
import re
from collections.abc import Iterable, Mapping

from sparsemerge.documents.exclusions import Exclusion, compile_wildcards, list_spellings
from sparsemerge.documents.fingerprints import compute_remainder_identity

REMAINDER_START = re.compile(r"(?<=/)|(?=\*)")
Remainders = frozenset[tuple[Exclusion, str]]


class RemainderMatcher:
    """Follows one walk, which gives it each directory before its entries. `forms` are those of PathMatcher."""

    def __init__(self, forms: Mapping[Exclusion, set[str]]) -> None:
        self._forms = forms
        self._initial = [
            (exclusion, form)
            for exclusion in forms
            for form in forms[exclusion]
            if not forms[exclusion].issuperset(remainder for _, remainder in _split_form(form))
        ]
        prefixes = {prefix for _, form in self._initial for prefix, _ in _split_form(form)}
        self._any_prefix = compile_wildcards(prefixes)
        self._remainders: dict[str, Remainders] = {}  # By the real path of a directory.

    def get_remainders(self, directory: str) -> Remainders:
        """Returns what applies to the entries of `directory`."""
        return self._remainders.get(directory, frozenset())

    def match_path(self, path: str) -> set[Exclusion]:
        """Returns the exclusions of which the last component of `path` matches a remainder."""
        parent, _, name = path.rpartition("/")
        return {exclusion for exclusion, remainder in self.get_remainders(parent) if _match_name(remainder, name)}

    def enter_directory(self, path: str, real_path: str, is_below_root: bool) -> None:
        """Derives the remainders of `real_path` from `path`, which is the same or a link to it."""
        parent, _, name = path.rpartition("/")
        begins_form = is_below_root and any(map(self._any_prefix.match, list_spellings(name)))
        self._add_remainders(
            real_path,
            (
                (exclusion, remainder)
                for exclusion, form in [*self.get_remainders(parent), *(self._initial if begins_form else ())]
                for prefix, remainder in _split_form(form)
                if remainder not in self._forms[exclusion] and _match_name(prefix, name)
            ),
        )

    def load_remainders(self, directory: str, identity: int, covers: Mapping[int, Iterable[Exclusion]]) -> None:
        """Adds those that an earlier scan has stored. `covers` has the exclusions by each of their identities."""
        for exclusion in covers.get(compute_remainder_identity(identity, ""), ()):
            suffixes = {
                form[match.end() :] for form in self._forms[exclusion] for match in REMAINDER_START.finditer(form)
            }
            stored = (item for item in suffixes if compute_remainder_identity(identity, item) in exclusion.identities)
            self._add_remainders(directory, ((exclusion, remainder) for remainder in stored))

    def store_remainders(self, directory: str, identity: int, covers: set[Exclusion]) -> None:
        """Adds them to their exclusions, except to `covers`. The empty one is an index for load_remainders."""
        for exclusion, remainder in self.get_remainders(directory):
            if exclusion not in covers:
                exclusion.identities.update(compute_remainder_identity(identity, item) for item in ("", remainder))

    def _add_remainders(self, directory: str, remainders: Iterable[tuple[Exclusion, str]]) -> None:
        if merged := self.get_remainders(directory).union(remainders):
            self._remainders[directory] = merged


@functools.cache
def _split_form(form: str) -> list[tuple[str, str]]:
    """Returns each pattern that a directory's name can match, with its remainder. A * also matches separators."""
    first, _, rest = form.partition("/")
    splits = [(first[: match.end()], form[match.start() :]) for match in re.finditer(r"\*", first)]
    return [*splits, (first, rest)] if rest else splits


@functools.cache
def _compile_name(pattern: str) -> re.Pattern[str]:
    return compile_wildcards([pattern])


def _match_name(pattern: str, name: str) -> bool:
    return any(map(_compile_name(pattern).match, list_spellings(name)))
