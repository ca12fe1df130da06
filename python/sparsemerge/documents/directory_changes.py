"""Finds removed, moved and replaced files by the status of their directories, long before a pass over all files."""

import collections
import itertools
from collections.abc import Iterator

from sparsemerge.documents.corpus import FILE_CHECKS_PER_QUERY, Corpus, get_path_range
from sparsemerge.documents.signatures import list_signatures

# Of the directories with at least this many used files and subdirectories, only the largest are checked.
MINIMUM_ENTRY_COUNT, MAXIMUM_DIRECTORY_COUNT = 4, 10_000


class DirectoryChecker:
    """Checks the entries of each large directory of `corpus` whose status has changed since the previous check."""

    def __init__(self, corpus: Corpus) -> None:
        self._corpus = corpus
        self._directories = _list_large_directories(corpus)
        self._signatures = list_signatures(self._directories)

    def list_changed_files(self) -> set[int]:
        """Returns ids of the corpus's files. It misses a file that is overwritten in place."""
        previous_signatures, self._signatures = self._signatures, list_signatures(self._directories)
        file_ids = set[int]()
        for directory, previous, current in zip(self._directories, previous_signatures, self._signatures, strict=True):
            entries = self._iterate_entries(directory) if previous != current else iter(())
            while subdirectories := dict(itertools.islice(entries, FILE_CHECKS_PER_QUERY)):
                file_ids |= (changed_ids := self._corpus.check_files(subdirectories))
                for subdirectory in filter(None, map(subdirectories.get, self._corpus.list_file_paths(changed_ids))):
                    file_ids |= self._corpus.check_files(self._corpus.list_paths_below(subdirectory))
        return file_ids

    def _iterate_entries(self, directory: bytes) -> Iterator[tuple[bytes, bytes | None]]:
        """Yields the path of each used file with None, and the first path below each subdirectory with the latter."""
        query = "SELECT path FROM files WHERE path >= ? AND path < ? AND contract_count ORDER BY path LIMIT 1"
        prefix, end = start, _ = get_path_range(directory)
        while rows := self._corpus.execute(query, [start, end]).fetchall():
            name, separator, _ = (path := rows[0][0]).removeprefix(prefix).partition(b"/")
            yield path, prefix + name if separator else None
            start = get_path_range(prefix + name)[1] if separator else path + b"\0"


def _list_large_directories(corpus: Corpus) -> list[bytes]:
    entry_counts = collections.Counter[bytes]()
    for (path,) in corpus.execute("SELECT path FROM files WHERE contract_count"):
        while path := path.rpartition(b"/")[0]:
            entry_counts[path] += 1
            if entry_counts[path] > 1:  # Its parent has counted it.
                break
    return [path for path, count in entry_counts.most_common(MAXIMUM_DIRECTORY_COUNT) if count >= MINIMUM_ENTRY_COUNT]
