"""Lists the files below the data directories, without deleted files, snapshots and what the member excludes."""

import contextlib
import dataclasses
import errno
import os
import posixpath
import re
import urllib.parse
from collections.abc import Callable, Container, Iterable, Iterator, Sequence
from pathlib import Path

from sparsemerge.documents import identities, storage
from sparsemerge.documents.access_thread import map_accesses, record_access
from sparsemerge.documents.exclusions import Exclusion, PathMatcher, compile_patterns, is_inside
from sparsemerge.documents.extraction import Problem, describe_access_error
from sparsemerge.errors import SparsemergeError

# Where operating systems, file servers and synchronization tools keep deleted files and earlier versions, apart
# from directories whose names begin with a period.
RETENTION_DIRECTORY = compile_patterns(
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
METADATA_FILE = compile_patterns(
    [
        *("~$*", ".~lock.*#", "~*.tmp", "*.lock", "*.lck", ".*.sw?", ".#*", "thumbs.db", "ehthumbs.db", "desktop.ini"),
        *(".ds_store", "._*"),
    ]
)
METADATA_DIRECTORY = compile_patterns(
    ["__macosx", ".appledouble", "@eadir", ".spotlight-v100", ".fseventsd", ".temporaryitems"]
)
MAXIMUM_LINK_COUNT = 40  # As in Linux.
ENTRIES_PER_BATCH, DIRECTORIES_PER_BATCH = 1000, 256
# A directory with up to this many entries has too few for parallel accesses, so its listing includes their status.
MAXIMUM_PREFETCH_COUNT = 32

Roots = Path | Sequence[Path]
_Children = list[tuple[bool, str, bool]]  # The result of storage.list_directory.


@dataclasses.dataclass
class Entry:
    """A file or directory. `path` is the one to report, and `route` is the same below the real path of the root.

    `matches` has the exclusions that match one of its paths, and `covers` also those of its parents and its identity.
    `earlier_path` is the one that it would have had before a move of one of Exclusion.directories.
    `is_retained` holds in a skipped directory, such as a recycle bin. `status` and `identity` need an exclusion.
    """

    path: Path
    route: str
    real_path: str
    is_directory: bool
    parent: "Entry | None" = None
    status: os.stat_result | None = None
    identity: int = 0
    matches: set[Exclusion] = dataclasses.field(default_factory=set)
    covers: set[Exclusion] = dataclasses.field(default_factory=set)
    earlier_path: str = ""
    problem: Problem | None = None
    is_retained: bool = False
    prefetched_identities: dict[str, tuple[os.stat_result, int]] | None = None  # Of its entries, by real path.


# Takes a walker, a directory, and the name of one of its entries, with whether that is a regular file.
EntryFilter = Callable[["Walker", Entry, str, bool], bool]


def list_roots(roots: Roots) -> Sequence[Path]:
    """Returns the paths of --data."""
    return [roots] if isinstance(roots, Path) else roots


def resolve_data_directories(roots: Roots) -> list[str]:
    """Returns the real path of each root, or of its parent if it is a file."""
    record_access(", ".join(map(str, list_roots(roots))))
    return [os.path.realpath(root if storage.is_directory(root) else root.parent) for root in list_roots(roots)]


def list_files(roots: Roots) -> Iterator[Path | Problem]:
    """Yields each root that is a file, and the files below the others in sorted order, with each directory once.

    Links are followed, but never into a directory that is skipped.
    """
    return select_files([Walker(root, [], None) for root in list_roots(roots)])


def create_path_filter(paths: Iterable[Path], includes_covered: bool = False) -> EntryFilter:
    """Passes the entries on the way to each Entry.path in `paths` and, with `includes_covered`, all covered ones."""
    names = {(str(item.parent), item.name) for path in paths for item in (path, *path.parents)}
    return lambda _, parent, name, __: (str(parent.path), name) in names or (includes_covered and bool(parent.covers))


def select_files(walkers: Sequence["Walker"], filter_entry: EntryFilter | None = None) -> Iterator[Path | Problem]:
    """Is list_files with a Problem for all that the exclusions of `walkers` cover."""
    visited = set[object]()
    for entry in (entry for walker in walkers for entry in walker.walk_entries(False, visited, filter_entry)):
        if entry.covers:
            detail = "it matches {}" if entry.matches & entry.covers else "{} covers it by another path"
            exclusion = min(map(str, entry.matches & entry.covers or entry.covers))
            yield Problem(str(entry.path), "excluded", detail.format(exclusion))
        elif entry.problem or not entry.is_directory:
            yield entry.problem or entry.path


class Walker:
    """Applies `exclusions` to the entries of `root`, apart from the member's `own_directory`.

    With `resolves_root`, Entry.path is below the real path of `root` instead of below `root` as it is spelled.
    Patterns also match the paths below `parents`.
    """

    def __init__(
        self,
        root: Path,
        exclusions: Sequence[Exclusion],
        own_directory: Path | None,
        resolves_root: bool = False,
        parents: Sequence[str] = (),
    ) -> None:
        storage.update_listings([root], is_forced=False)
        record_access(str(root))
        if not storage.is_present(root):
            location = storage.format_location(root)
            raise SparsemergeError(f"the data path {location} does not exist; pass your contracts with --data")
        self._root, self._directory = root, root if storage.is_directory(root) else root.parent
        self.real_root, self._root_steps = _resolve_path("/", str(self._directory.absolute()))
        self._reported_root = Path(self.real_root) if resolves_root else self._directory
        self.named_file = None if self._directory == root else self._reported_root / root.name
        self._own_directory = own_directory and os.path.realpath(own_directory)
        self._exclusions, self.matcher = exclusions, PathMatcher(self._directory, exclusions, parents)
        self._directories = {key: path for item in exclusions for key, path in item.directories.items()}
        self._migrated_exclusions = [exclusion for exclusion in exclusions if exclusion.migration_time]

    def walk_entries(
        self, visits_all_routes: bool, visited: set[object], filter_entry: EntryFilter | None = None
    ) -> Iterator[Entry]:
        """With `visits_all_routes`, enters covered directories, and a directory again where other entries may match.

        It does not access the entries of a directory that `filter_entry` rejects.
        """
        root = Entry(self._reported_root, self.real_root, self.real_root, is_directory=True)
        self._match_entry(root, self._root_steps, uses_current_root=False)
        if self.named_file:
            yield from [root] if root.matches else []
            if not root.problem and (visits_all_routes or root.real_path not in visited):
                yield from self._list_children(root, [(False, self._root.name, self._root.is_symlink())], visited)
                visited.add(posixpath.join(root.real_path, self._root.name))
            return
        yield root
        yield from (self._create_invalid_entry(root, path) for path in storage.list_invalid_paths(self._root))
        is_entered = not root.problem and (visits_all_routes or not root.covers)
        pending, listings = [root] if is_entered else [], dict[int, _Children | OSError]()  # By `id`.
        while pending:
            directory = pending.pop()
            key: object = directory.real_path
            if visits_all_routes:
                is_linked = directory.route != directory.real_path
                partial_matches = is_linked and self.matcher.list_partial_matches(directory.route)
                key = (self.real_root, key, frozenset(directory.covers), directory.earlier_path, partial_matches)
            if key in visited:
                listings.pop(id(directory), None)
                continue
            visited.add(key)
            if id(directory) not in listings:  # On a file server, the next directories are listed in parallel.
                batch = [item for item in (directory, *pending[-DIRECTORIES_PER_BATCH:]) if id(item) not in listings]
                results = map_accesses(lambda item: self._list_directory(item, filter_entry), batch)
                listings.update(zip(map(id, batch), results, strict=True))
            if isinstance(children := listings.pop(id(directory)), OSError):
                yield dataclasses.replace(directory, problem=describe_access_error(str(directory.path), children))
                continue
            subdirectories = []
            for entry in self._list_children(directory, children, () if visits_all_routes else visited):
                yield entry
                is_entered = visits_all_routes if entry.covers else not entry.problem
                if entry.is_directory and is_entered and (not entry.problem or entry.is_retained):
                    subdirectories.append(entry)
            pending += reversed(subdirectories)
        record_access(None)

    def may_cover_file(self, parent: Entry, name: str) -> bool:
        """Reports whether an exclusion covers the path of the file `name` in `parent`."""
        paths = {parent.route, parent.real_path, parent.earlier_path} - {""}
        return bool(parent.covers) or any(self.matcher.match_path(posixpath.join(path, name)) for path in paths)

    def _list_directory(self, directory: Entry, filter_entry: EntryFilter | None) -> _Children | OSError:
        record_access(directory.real_path)
        try:
            children = sorted(storage.list_directory(directory.real_path))
        except OSError as error:
            return error
        if filter_entry:
            record_access(None)
            children = [item for item in children if filter_entry(self, directory, item[1], not (item[0] or item[2]))]
        if self._exclusions and len(children) <= MAXIMUM_PREFETCH_COUNT:
            directory.prefetched_identities = {}
            for is_directory, name, is_link in children:
                if not (is_link or (is_directory and self._may_omit_directory(directory, name))):
                    record_access(path := posixpath.join(directory.real_path, name))
                    with contextlib.suppress(OSError):  # _match_entry reports it.
                        directory.prefetched_identities[path] = _read_identity(path)
        return children

    def _may_omit_directory(self, parent: Entry, name: str) -> bool:
        """A directory that a scan does not access can be a mount that hangs."""
        paths = {posixpath.join(path, name) for path in (parent.route, parent.real_path)}
        return bool(METADATA_DIRECTORY.match(name)) or any(map(self.matcher.match_path, paths))

    def _list_children(
        self, parent: Entry, children: Sequence[tuple[bool, str, bool]], omitted_paths: Container[object]
    ) -> Iterator[Entry]:
        for start in range(0, len(children), ENTRIES_PER_BATCH):
            batch = children[start : start + ENTRIES_PER_BATCH]
            yield from filter(
                None, map_accesses(lambda child: self._create_entry(parent, *child, omitted_paths), batch)
            )

    def _create_invalid_entry(self, root: Entry, path: str) -> Entry:
        """The object at `path` cannot be read, so an exclusion of its normalized path cannot find its copies."""
        location = f"{root.path}/{urllib.parse.quote(path.removeprefix(f'{self._root}/'), safe='')}"
        detail = f"its key, {storage.format_location(path)}, has //, . or ..; rename it"
        entry = Entry(Path(location), location, location, False, problem=Problem(location, "skipped", detail))
        steps = map(str, [normalized := Path(os.path.normpath(path)), *normalized.parents])
        entry.matches.update(*(self.matcher.match_path(step) for step in steps if step.startswith(f"{self._root}/")))
        if not any(exclusion.is_skip for exclusion in entry.matches) and (covers := entry.matches | root.covers):
            entry.covers, entry.problem = covers, Problem(location, "unreadable", detail, is_temporary=True)
        return entry

    def _create_entry(
        self, parent: Entry, is_directory: bool, name: str, is_link: bool, omitted_paths: Container[object]
    ) -> Entry | None:
        location = posixpath.join(parent.real_path, name)
        is_metadata = (METADATA_DIRECTORY if is_directory else METADATA_FILE).match(name)
        # A link in a recycle bin has been deleted or replaced, but its target has not.
        if is_metadata or (is_link and parent.is_retained) or (not is_directory and location in omitted_paths):
            return None
        record_access(location)
        entry = Entry(parent.path / name, posixpath.join(parent.route, name), location, is_directory, parent)
        entry.covers, entry.is_retained, steps = set(parent.covers), parent.is_retained, [location]
        try:
            if is_link:
                entry.real_path, link_steps = _resolve_path(parent.real_path, name)
                steps += [step for step in link_steps if step != location and step not in self._root_steps]
            if self._own_directory in steps:
                return None
            self._match_entry(entry, steps)
            if not entry.matches and (reason := next(filter(None, map(_get_skip_reason, steps)), None)):
                entry.covers, entry.problem = set(parent.covers), Problem(str(entry.path), "skipped", reason)
                entry.is_retained = not is_link
        except OSError as error:
            if is_link and entry.real_path == location:  # _resolve_path has failed, but the link's own path can match.
                with contextlib.suppress(OSError):
                    self._match_entry(entry, [location])
            entry.problem = entry.problem or describe_access_error(str(entry.path), error)
        origins = (location, self.real_root) if entry.real_path != location and entry.covers else ()
        if any(is_inside(path, entry.real_path) for path in origins):
            # An excluded link to a parent directory does not withhold everything else in that directory.
            entry.status, entry.is_directory = None, False
            entry.problem = Problem(str(entry.path), "skipped", "it links to a parent directory")
        return entry

    def _match_entry(self, entry: Entry, steps: Sequence[str], uses_current_root: bool = True) -> None:
        """Applies the exclusions to the paths through which `entry` is reached. Raises OSError."""
        if not self._exclusions:
            return
        entry.matches.update(*(self.matcher.match_path(path, uses_current_root) for path in {entry.route, *steps}))
        if skips := [exclusion for exclusion in entry.matches if exclusion.is_skip]:
            entry.covers.clear()
            entry.problem = Problem(str(entry.path), "skipped", f"it matches {min(map(str, skips))}")
            return
        entry.covers |= entry.matches
        name, parent = entry.route.rpartition("/")[2], entry.parent or entry
        if parent.earlier_path and entry.real_path == posixpath.join(parent.real_path, name):  # Links can form a cycle.
            entry.earlier_path = f"{parent.earlier_path}/{name}"
        for step in dict.fromkeys([*steps, entry.real_path]):
            prefetched = parent.prefetched_identities.pop(step, None) if parent.prefetched_identities else None
            status, identity = prefetched or _read_identity(step)
            if step == entry.real_path:
                entry.status, entry.identity = status, identity
            hashes = [identity, identities.compute_path_identity(step)]
            for item in self._migrated_exclusions[:1]:
                hashes += identities.list_legacy_identities(self.real_root, step, status, item.migration_time)
            entry.covers.update(item for item in self._exclusions if not item.identities.isdisjoint(hashes))
            if self._directories.get(identity, step) != step and is_inside(entry.real_path, step):
                entry.earlier_path = self._directories[identity] + entry.real_path.removeprefix(step)
        if entry.earlier_path:
            entry.covers.update(item for item in self.matcher.match_path(entry.earlier_path, False) if not item.is_skip)
        for item in self._migrated_exclusions:
            entry.covers.update([item] if identities.match_legacy_remainder(item, parent.identity, name) else [])


def _read_identity(path: str) -> tuple[os.stat_result, int]:
    return (status := storage.get_status(path)), identities.compute_identity(path, status)


def _get_skip_reason(path: str) -> str | None:
    parent, _, name = path.rpartition("/")
    if RETENTION_DIRECTORY.match(name) or (name.startswith(".") and storage.is_directory(path)):
        return f"{name!r} can hold deleted files or earlier versions"
    match = PAGE_DIRECTORY.fullmatch(name)
    if match and any(storage.is_present(f"{parent}/{match[1]}{suffix}") for suffix in (".htm", ".html")):
        return f"{name!r} holds the frames, headers and images of a saved web page"
    return None


def _resolve_path(real_directory: str, path: str) -> tuple[str, list[str]]:
    """Returns the real path of `path` in `real_directory`, and each directory, link and file on the way to it."""
    current, names, steps, link_count = real_directory, list(reversed(Path(path).parts)), [], 0
    while names:
        step = Path(current, name := names.pop())
        if name == ".." or name.startswith("/"):
            current = str(Path(current).parent) if name == ".." else "/"
            continue
        steps.append(str(step))
        if not step.is_symlink():
            current = str(step)
        elif (link_count := link_count + 1) > MAXIMUM_LINK_COUNT:
            raise OSError(errno.ELOOP, os.strerror(errno.ELOOP))
        else:
            names += reversed(step.readlink().parts)
    return current, steps
