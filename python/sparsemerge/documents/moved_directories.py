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
from sparsemerge.documents.text_matcher import TextMatcher

# This many files of known directories are read for each name, to recognize a standard document.
KNOWN_FILE_COUNT = 4


class MoveDetector:
    """Collects the files of one walk that have the name of one of `texts`, and are in a directory that is new."""

    def __init__(self, exclusions: Sequence[Exclusion], texts: Iterable[ExcludedText]) -> None:
        self._exclusions = [exclusion for exclusion in exclusions if not exclusion.is_skip]
        self._texts_by_name, self._old_directories = collections.defaultdict(list), collections.defaultdict(set)
        for text in texts:
            directory, _, name = text.location.rpartition("/")
            self._texts_by_name[name].append(text)
            self._old_directories[directory].add(name)
        self._directory_keys, self._entries, self._covered_names = set[int](), list[Entry](), set[str]()
        # By the new and the old directory, the copies and their originals.
        self._copies = collections.defaultdict[tuple[str, str], list[tuple[Entry, ExcludedText]]](list)
        self._file_counts = collections.Counter[str]()  # By directory.
        self._known_entries = collections.defaultdict[str, list[Entry]](list)  # By name.
        self._standard_locations = set[str]()  # Of the texts that a known directory has too.

    def record_entry(self, entry: Entry) -> None:
        """Takes each entry of the walk."""
        self._file_counts.update([entry.parent.real_path] if entry.parent and not entry.is_directory else [])
        if entry.is_directory:
            self._directory_keys.add(compute_hash("directory", entry.real_path))
        elif entry.path.name not in self._texts_by_name or entry.problem or not entry.parent:
            return
        elif not entry.covers:
            if self._is_new_directory(entry.parent):
                self._entries.append(entry)
            elif len(known_entries := self._known_entries[entry.path.name]) < KNOWN_FILE_COUNT:
                known_entries.append(entry)
        elif entry.parent.real_path not in self._old_directories:  # Its directory has moved, and is still covered.
            self._covered_names.add(entry.path.name)

    def list_candidates(self) -> list[Entry]:
        """Returns the collected files, which may be copies of the texts of their name."""
        entries = [entry for entry in self._entries if entry.path.name not in self._covered_names]
        return entries + [item for name in {entry.path.name for entry in entries} for item in self._known_entries[name]]

    def create_matcher(self, name: str) -> TextMatcher:
        """Has the texts of the files with `name`."""
        return TextMatcher(self._texts_by_name[name])

    def record_copy(self, entry: Entry, text: ExcludedText) -> None:
        """Takes each candidate that overlaps a text of its name."""
        assert entry.parent
        if self._is_new_directory(entry.parent):
            self._copies[entry.parent.real_path, text.location.rpartition("/")[0]].append((entry, text))
        else:
            self._standard_locations.add(text.location)

    def record_moves(self) -> bool:
        """Follows record_copy, and returns whether a directory has moved. The others of this walk are no longer new.

        A directory with a copy stays new while the original directory exists, because a move may be in progress.
        """
        has_moves = False
        for (directory, old_directory), all_copies in self._copies.items():
            copies = [(entry, text) for entry, text in all_copies if text.location not in self._standard_locations]
            old_names = self._old_directories[old_directory]
            old_count = sum(f"{old_directory}/{name}" not in self._standard_locations for name in old_names)
            count = len({entry.path.name for entry, _ in copies})
            if count and _is_present(Path(old_directory)):
                paths = map(str, [directory, *Path(directory).parents])
                self._directory_keys -= {compute_hash("directory", path) for path in paths}
            # The old names include those of deleted files, so a majority of the new directory suffices too.
            elif 2 * count > old_count or (count > 1 and 2 * count > self._file_counts[directory]):
                for entry, text in {text.exclusion: (entry, text) for entry, text in copies}.values():
                    has_moves |= self._record_move(entry, text)
        for exclusion in self._exclusions[:1]:  # One exclusion stores them for all.
            exclusion.identities |= self._directory_keys
        return has_moves

    def _record_move(self, entry: Entry, text: ExcludedText) -> bool:
        """Makes the exclusion of `text` treat the new directories above `entry` as it treated those above `text`.

        Returns whether it has changed the exclusion.
        """
        sizes = len(text.exclusion.directories), len(text.exclusion.identities)
        directory = entry.parent
        for old_path in Path(text.location).parents:
            if not directory or not self._is_new_directory(directory) or _is_present(old_path):
                break
            text.exclusion.directories[directory.identity] = str(old_path)
            if compute_path_identity(str(old_path)) in text.exclusion.identities:
                text.exclusion.identities.add(directory.identity)
            directory = directory.parent if directory.path.name == old_path.name else None
        return sizes != (len(text.exclusion.directories), len(text.exclusion.identities))

    def _is_new_directory(self, directory: Entry) -> bool:
        key = compute_hash("directory", directory.real_path)
        return not any(key in exclusion.identities for exclusion in self._exclusions)


def _is_present(directory: Path) -> bool:
    record_access(str(directory))
    return storage.is_present(directory)
