"""Records which version of a file was read for its excluded texts, and under which exclusions."""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

from sparsemerge.documents.exclusions import Exclusion

# Increase it when a reader yields other texts or fields: exclusions and corpora then read their files again.
READER_VERSION = 4


class ReadingSettings(NamedTuple):
    """The generations of the exclusions whose texts a reading has stored, and of the skips that it has obeyed.

    If the file has records with a "contract" value, `group_digests` has the digest of the values that were excluded.
    """

    exclusions: frozenset[int]
    skips: frozenset[int]
    group_digests: frozenset[int] = frozenset()

    def includes(self, other: "ReadingSettings") -> bool:
        """Reports whether a reading with `other` would store no further text."""
        return self.exclusions >= other.exclusions and self.skips <= other.skips


Readings = dict[int, ReadingSettings]  # By the result of identities.compute_version.


def create_settings(exclusions: Iterable[Exclusion], skips: Sequence[Exclusion] = ()) -> ReadingSettings:
    """Returns the settings with the current generations."""
    return ReadingSettings(*(frozenset(item.generation for item in items) for items in (exclusions, skips)))
