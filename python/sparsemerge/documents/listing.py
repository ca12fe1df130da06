"""Lists the files below a data directory, without deleted files, snapshots and what the member excludes."""

import fnmatch
import logging
import os
import re
import unicodedata
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from sparsemerge.documents.extraction import Problem
from sparsemerge.errors import SparsemergeError

logger = logging.getLogger(__name__)


def _compile_patterns(patterns: Iterable[str]) -> re.Pattern[str]:
    return re.compile("|".join(map(fnmatch.translate, patterns)), re.IGNORECASE)


# Where operating systems, file servers and synchronization tools keep deleted files and earlier versions, apart
# from directories whose names begin with a period.
RETENTION_DIRECTORY = _compile_patterns(
    [
        *("*recyclebin", "*recycle?bin", "recycler", "recycled", "[#@]recycle", "trash", "trashbox", "*trashbin*"),
        *("network trash folder", "deleted items", "deleted files", "lost+found", "dfsrprivate", "_gsdata_"),
        *("snapshot", "snapshots", "[~#@_]snapshot", "[~#@_]snapshots"),
        *("@gmt-*", "@recently-snapshot", "@sharesnap", "system volume information"),
        *("backups.backupdb", "files_versions", "filehistory", "preservationholdlibrary"),
    ]
)
PAGE_DIRECTORY = re.compile(r"(.+)[-_.](files|fld|Dateien|fichiers|archivos|bestanden)")
# Lock files and metadata, which hold no contract and are not reported.
METADATA_NAME = _compile_patterns(
    [
        *("~$*", ".~lock.*#", "~*.tmp", "*.lock", "*.lck", ".*.sw?", ".#*", "thumbs.db", "ehthumbs.db", "desktop.ini"),
        *(".ds_store", "._*", "__macosx", ".appledouble", "@eadir", ".spotlight-v100", ".fseventsd", ".temporaryitems"),
    ]
)


def list_files(
    root: Path, exclusions: Sequence[str] = (), own_directory: Path | None = None
) -> Iterator[Path | Problem]:
    """Yields `root` if it is a file, or else the files below it in sorted order. Each directory is visited once.

    Each of `exclusions` is a shell pattern that matches, in any letter case, the end of a path from a component on.
    Links are followed, but never into a directory that is skipped. `own_directory` is skipped without a report.
    """
    path_filter = _PathFilter(root, exclusions)
    yield from _walk_files(root, path_filter, own_directory)
    for pattern in path_filter.unmatched:
        logger.warning("--exclude %r matches nothing that would be read below %s", pattern, root)


def check_exclusions(root: Path, exclusions: Sequence[str], own_directory: Path) -> None:
    """Raises SparsemergeError unless each of `exclusions` would, on its own, match a path below `root`."""
    unmatched = set(exclusions)
    while unmatched:  # A pattern may match only inside a directory that another pattern excludes.
        path_filter = _PathFilter(root, sorted(unmatched))
        for _ in _walk_files(root, path_filter, own_directory):
            if not path_filter.unmatched:
                return
        if path_filter.unmatched == unmatched:
            message = f"--exclude {', '.join(map(repr, sorted(unmatched)))} matches nothing that would be read"
            raise SparsemergeError(f"{message} below {root}; correct or remove the pattern")
        unmatched = path_filter.unmatched


def _walk_files(root: Path, path_filter: "_PathFilter", own_directory: Path | None) -> Iterator[Path | Problem]:
    if not root.exists():
        raise SparsemergeError(f"the data path {root} does not exist; pass a directory of contracts with --data")
    if not root.is_dir():
        yield path_filter.check_path(root) or root
        return
    visited = {own_directory.resolve()} if own_directory else set()
    errors: list[OSError] = []
    for directory, directory_names, file_names in os.walk(root, onerror=errors.append, followlinks=True):
        subdirectories = sorted(directory_names)
        directory_names.clear()
        if (resolved := Path(directory).resolve()) in visited:
            continue
        visited.add(resolved)
        for index, name in enumerate(sorted(file_names) + subdirectories):
            if METADATA_NAME.match(name):
                continue
            path = Path(directory, name)
            if problem := path_filter.check_path(path):
                yield problem
            elif index < len(file_names):
                yield path
            else:
                directory_names.append(name)
    yield from (Problem(error.filename, "unreadable", str(error.strerror)) for error in errors)


class _PathFilter:
    def __init__(self, root: Path, exclusions: Sequence[str]) -> None:
        self._root = root if root.is_dir() else root.parent
        self._real_root = self._root.resolve()
        self._exclusions = {pattern: self._compile_exclusion(pattern) for pattern in exclusions}
        self.unmatched = set(exclusions)

    def check_path(self, path: Path) -> Problem | None:
        """Returns the reason to skip `path`, whose parent directories are not skipped."""
        candidates = [self._real_root / path.relative_to(self._root) if self._exclusions else path]
        if path.is_symlink():
            target = Path(os.path.realpath(path))
            candidates += [item for item in (target, *target.parents) if not self._real_root.is_relative_to(item)]
        for candidate in candidates:
            text = unicodedata.normalize("NFC", os.path.relpath(candidate, self._real_root)) if self._exclusions else ""
            if patterns := [pattern for pattern, expression in self._exclusions.items() if expression.match(text)]:
                self.unmatched.difference_update(patterns)
                return Problem(str(path), "excluded", f"it matches --exclude {patterns[0]!r}")
            if RETENTION_DIRECTORY.match(candidate.name) or (candidate.name.startswith(".") and candidate.is_dir()):
                return Problem(str(path), "skipped", f"{candidate.name!r} can hold deleted files or earlier versions")
        match = PAGE_DIRECTORY.fullmatch(path.name)
        if match and any(path.with_name(match[1] + suffix).exists() for suffix in (".htm", ".html")):
            return Problem(str(path), "skipped", "it holds the frames, headers and images of a saved web page")
        return None

    def _compile_exclusion(self, pattern: str) -> re.Pattern[str]:
        """The pattern may be relative to the root or to the working directory, absolute, or a name with brackets."""
        normalized = os.path.normpath(unicodedata.normalize("NFC", pattern).replace("\\", "/"))
        forms = {normalized, normalized.replace("**/", ""), normalized.lstrip("/")}
        forms.add(os.path.relpath(os.path.realpath(normalized), self._real_root))
        forms |= {form.replace("[", "[[]") for form in forms}
        return _compile_patterns([*forms, *(f"*/{form}" for form in forms)])
