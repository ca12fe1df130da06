"""Recognizes an excluded directory that has moved to another file system, where its inodes have changed.

Its known files are withheld by their text anyway. This also withholds those that no scan has read.
"""

import collections
from collections.abc import Iterable, Sequence
from pathlib import Path

from sparsemerge.documents import storage
from sparsemerge.documents.access_thread import record_access
from sparsemerge.documents.exclusion_store import ExcludedText
from sparsemerge.documents.exclusions import Exclusion
from sparsemerge.documents.identities import compute_hash, compute_path_identity
from sparsemerge.documents.listing import Entry


class MoveDetector:
    """Collects the files of one walk that have the name of one of `texts`, and are in a directory that is new."""

    def __init__(self, exclusions: Sequence[Exclusion], texts: Iterable[ExcludedText]) -> None:
        self._exclusions = [exclusion for exclusion in exclusions if not exclusion.is_skip]
        self._texts_by_name, self._old_directories = collections.defaultdict(list), set[str]()
        for text in texts:
            directory, _, name = text.location.rpartition("/")
            self._texts_by_name[name].append(text)
            self._old_directories.add(directory)
        self._directory_keys, self._entries, self._covered_names = set[int](), list[Entry](), set[str]()

    def record_entry(self, entry: Entry) -> None:
        """Takes each entry of the walk."""
        if entry.is_directory:
            self._directory_keys.add(compute_hash("directory", entry.real_path))
        elif entry.path.name not in self._texts_by_name or entry.problem or not entry.parent:
            return
        elif not entry.covers:
            self._entries += [entry] * self._is_new_directory(entry.parent)
        elif entry.parent.real_path not in self._old_directories:  # Its directory has moved, and is still covered.
            self._covered_names.add(entry.path.name)

    def list_candidates(self) -> list[tuple[Entry, list[ExcludedText]]]:
        """Returns each collected file with the texts of its name whose directory no longer exists."""
        entries = [entry for entry in self._entries if entry.path.name not in self._covered_names]
        missing_texts = {
            name: [text for text in self._texts_by_name[name] if not _is_present(Path(text.location).parent)]
            for name in {entry.path.name for entry in entries}
        }
        return [(entry, texts) for entry in entries if (texts := missing_texts[entry.path.name])]

    def record_move(self, entry: Entry, text: ExcludedText) -> None:
        """Makes the exclusion of `text` treat the new directories above `entry` as it treated those above `text`."""
        directory = entry.parent
        for old_path in Path(text.location).parents:
            if not directory or not self._is_new_directory(directory) or _is_present(old_path):
                return
            text.exclusion.directories[directory.identity] = str(old_path)
            if compute_path_identity(str(old_path)) in text.exclusion.identities:
                text.exclusion.identities.add(directory.identity)
            directory = directory.parent if directory.path.name == old_path.name else None

    def record_directories(self) -> None:
        """Follows record_move. The directories of this walk are no longer new. One exclusion stores them for all."""
        for exclusion in self._exclusions[:1]:
            exclusion.identities |= self._directory_keys

    def _is_new_directory(self, directory: Entry) -> bool:
        key = compute_hash("directory", directory.real_path)
        return not any(key in exclusion.identities for exclusion in self._exclusions)


def _is_present(directory: Path) -> bool:
    record_access(str(directory))
    return storage.is_present(directory)
