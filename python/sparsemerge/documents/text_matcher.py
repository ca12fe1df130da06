"""Compares contracts with excluded texts."""

import collections
import functools
from collections.abc import Iterable

from sparsemerge.documents.exclusion_store import ExcludedText
from sparsemerge.documents.fingerprints import Fingerprints
from sparsemerge.documents.identities import compute_hash
from sparsemerge.documents.overlap import OverlapIndex
from sparsemerge.documents.storage import format_location


class TextMatcher:
    """Has one group of `texts` for each excluded contract.

    Attributes:
        revision: Changes with the texts, and is "" without any.
    """

    def __init__(self, texts: Iterable[ExcludedText]) -> None:
        groups = collections.defaultdict(list)
        for text in texts:
            groups[text.exclusion.generation, text.group_key].append(text)
        self.groups = list(groups.values())
        keys = sorted((key, sum(int(text.fingerprints[0]) for text in group)) for key, group in groups.items())
        self.revision = str(compute_hash(keys)) if keys else ""

    @functools.cached_property
    def index(self) -> OverlapIndex:
        """Has one text for each of `groups`."""
        return OverlapIndex([[text.fingerprints for text in group] for group in self.groups])

    def list_checksums(self) -> list[int]:
        """Returns the digests of the texts without a sample, which include the results of hash_checksum."""
        return [int(text.fingerprints[0]) for group in self.groups for text in group if not text.has_sample]

    def describe_overlap(self, fingerprints: Fingerprints) -> str | None:
        """Returns the detail of a Problem if the contract overlaps a text."""
        if not (self.groups and (overlaps := self.index.find_overlaps(fingerprints))):
            return None
        text = self.groups[overlaps[0]][0]
        return f"it has text of {format_location(text.location)!r}, which {text.exclusion} covers"
