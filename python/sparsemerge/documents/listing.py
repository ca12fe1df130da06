"""Lists the files below a data directory, without deleted files, snapshots and what the member excludes."""

import array
import collections
import dataclasses
import errno
import functools
import itertools
import logging
import os
import re
import time
from collections.abc import Collection, Iterable, Iterator, Sequence
from pathlib import Path
from typing import TypeVar

import numpy
from numpy.typing import NDArray
from tqdm import tqdm

from sparsemerge.documents.access_thread import call_in_access_thread, record_access
from sparsemerge.documents.edited_files import EditTracker
from sparsemerge.documents.exclusion_store import (
    EXCLUSIONS_FILE_NAME,
    LIFTED_PREFIX,
    load_exclusions,
    load_selected_files,
    save_exclusions,
)
from sparsemerge.documents.exclusions import Exclusion, PathMatcher, compile_patterns, is_inside
from sparsemerge.documents.extraction import Problem
from sparsemerge.documents.fingerprints import (
    Fingerprints,
    compute_birth_trait,
    compute_copy_identities,
    compute_covered_marker,
    compute_file_identity,
    compute_fingerprints,
    compute_name_trait,
    compute_occurrence_trait,
    compute_original_identity,
    compute_path_identity,
    compute_relative_identity,
    compute_state_hash,
    compute_version_identity,
)
from sparsemerge.documents.pattern_remainders import RemainderMatcher
from sparsemerge.errors import SparsemergeError

logger = logging.getLogger(__name__)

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
UNCHECKED_FILE_DETAIL = (
    "it appeared or changed after this scan applied the exclusions; the next start reads it unless they cover it"
)
MAXIMUM_LINK_COUNT = 40  # As in Linux.
PROGRESS_INTERVAL_SECONDS = 10
# A file that is created after a scan has begun can have a birth time this much earlier.
TIMESTAMP_RESOLUTION_NANOSECONDS = 2 * 10**9
# The kernel takes the times of files from a clock that advances only at each timer interrupt.
CLOCK_LAG_NANOSECONDS = 10**8

Result = TypeVar("Result")
Link = tuple[str, str]  # A path through a symbolic link, and its real path.


@dataclasses.dataclass
class _Entry:
    """A file or directory. `path` is the one to report, and `route` is the same below the real path of the root.

    `matches` has the exclusions that match one of its paths, and `covers` also those of its parents and its identity.
    `is_retained` holds in a skipped directory, such as a recycle bin, and `is_denied` after a PermissionError.
    `may_be_snapshot` holds on another device, in a directory with a skipped name or with the identity of the root or
    of one of its parents. Without birth times, the identity includes the device, so it never holds.
    `parent` is the directory in which the walk has listed it.
    """

    path: Path
    route: str
    real_path: str
    is_directory: bool = False
    fingerprints: Fingerprints | None = None
    matches: set[Exclusion] = dataclasses.field(default_factory=set)
    covers: set[Exclusion] = dataclasses.field(default_factory=set)
    problem: Problem | None = None
    is_retained: bool = False
    is_denied: bool = False
    may_be_snapshot: bool = False
    parent: "_Entry | None" = None

    @functools.cached_property
    def identities(self) -> tuple[int, int]:
        """The identity, or 0 without fingerprints, and the path identity."""
        return self.fingerprints.identity if self.fingerprints else 0, compute_path_identity(self.real_path)


class FileSelection(Iterator[Path | Problem]):
    """The files to read and the problems of the others. What is read from a file must pass verify_results."""

    def __init__(self, walker: "_Walker", is_review: bool) -> None:
        self._walker, self._items, self._is_review = walker, _report_progress(walker), is_review

    def __next__(self) -> Path | Problem:
        """Continues the walk. Its end stores the new paths at which it has reported excluded files."""
        try:
            return next(self._items)
        except StopIteration:
            if not self._is_review:
                self._walker.save_new_paths()
            raise

    def verify_results(self, path: Path, results: Iterable[Result | Problem]) -> Iterator[Result | Problem]:
        """Ends `results` once `path` differs from the file to which the exclusions were applied."""
        for result in results:
            if not (isinstance(result, Problem) or self._walker.is_unchanged(path)):
                # Each scan tries an unreadable file again, also if it returns with the same signature.
                yield Problem(str(path), "unreadable", "it changed or disappeared during its read")
                return
            yield result


def list_files(root: Path) -> Iterator[Path | Problem]:
    """Yields `root` if it is a file, or else the files below it in sorted order. Each directory is visited once.

    Links are followed, but never into a directory that is skipped.
    """
    return _Walker(root, [], None).list_files()


def select_files(root: Path, patterns: Sequence[str], own_directory: Path, *, is_review: bool) -> FileSelection:
    """Returns the items of list_files without the member's `own_directory` and all that `patterns` have covered.

    With `patterns`, a file that appears or changes after this call is a Problem, because they were not applied to it.
    A review writes nothing, and gives paths below `root` as it is spelled instead of below its real path.
    Raises SparsemergeError if a pattern has never matched, or if a file may be one that a pattern has covered.
    """
    exclusions = load_exclusions(own_directory, patterns)
    walker = call_in_access_thread(lambda: _Walker(root, exclusions, own_directory, resolves_root=not is_review))
    if exclusions:
        errors = call_in_access_thread(walker.find_covered_files)
        if not is_review:
            save_exclusions(own_directory, exclusions, () if errors else walker.selected_files)
        if errors:
            raise SparsemergeError("; ".join(errors))
    return FileSelection(walker, is_review)


def iterate_links(
    root: Path, patterns: Sequence[str], own_directory: Path, listed_directories: set[object]
) -> Iterator[Link | None]:
    """Yields each file that `patterns` cover through a link. None for other entries lets a caller end the walk.

    Omits the regular files of `listed_directories`, and adds each directory whose regular files it yields.
    """
    walker = _Walker(root, load_exclusions(own_directory, patterns), own_directory)
    for entry in walker.walk_entries(visits_all_routes=True, listed_directories=listed_directories):
        is_covered_file = entry.covers and entry.fingerprints and not entry.is_directory
        yield (entry.route, entry.real_path) if is_covered_file and entry.route != entry.real_path else None


def resolve_data_directory(root: Path) -> str:
    """Returns the directory below which select_files gives its paths, except for a review."""
    record_access(str(root))
    return os.path.realpath(root if root.is_dir() else root.parent)


def record_covered_files(root: Path, patterns: Sequence[str], own_directory: Path) -> None:
    """Stores what those of `patterns` that no scan has matched cover now. select_files reports any errors."""
    if exclusions := [exclusion for exclusion in load_exclusions(own_directory, patterns) if not exclusion.roots]:
        call_in_access_thread(lambda: _Walker(root, exclusions, own_directory).find_covered_files())
        save_exclusions(own_directory, exclusions)


def check_exclusions(root: Path, patterns: Sequence[str], own_directory: Path) -> None:
    """Raises SparsemergeError unless each of `patterns` matches a path below `root`."""

    def find_unmatched() -> set[Exclusion]:
        unmatched = {Exclusion(pattern) for pattern in patterns}
        for entry in _Walker(root, list(unmatched), own_directory).walk_entries(visits_all_routes=True):
            if not (unmatched := unmatched - entry.matches):
                break
        return unmatched

    if patterns and (unmatched := call_in_access_thread(find_unmatched)):
        raise SparsemergeError(_describe_unmatched(unmatched, root))


def _describe_unmatched(exclusions: Iterable[Exclusion], root: Path) -> str:
    patterns = ", ".join(sorted(repr(exclusion.pattern) for exclusion in exclusions))
    return f"--exclude {patterns} matches nothing below {root}; mount the share, or correct or remove the pattern"


def _report_progress(walker: "_Walker") -> Iterator[Path | Problem]:
    """Shows a progress bar on a terminal, and periodic log lines elsewhere."""
    with tqdm(walker.list_files(), "reading contracts", unit=" files", disable=None, leave=False) as bar:
        if not bar.disable:
            bar.reset(sum(1 for _ in walker.list_files()))
        log_time = time.monotonic()
        for count, item in enumerate(bar):
            if bar.disable and time.monotonic() - log_time > PROGRESS_INTERVAL_SECONDS:
                log_time = time.monotonic()
                logger.info("reading contracts: %d files so far", count)
            yield item


class _Walker:
    def __init__(
        self, root: Path, exclusions: Sequence[Exclusion], own_directory: Path | None, resolves_root: bool = False
    ) -> None:
        record_access(str(root))
        if not root.exists():
            raise SparsemergeError(f"the data path {root} does not exist; pass a directory of contracts with --data")
        self._root, self._directory = root, root if root.is_dir() else root.parent
        self._real_root, self._root_steps = _resolve_path("/", str(self._directory.absolute()))
        self._reported_root = Path(self._real_root) if resolves_root else self._directory
        self._own_directory = own_directory and os.path.realpath(own_directory)
        self._exclusions, self._matcher = exclusions, PathMatcher(self._directory, exclusions)
        self._remainders = RemainderMatcher(self._matcher.forms)
        self._covers: dict[int, frozenset[Exclusion]] = {}  # By identity.
        self._checked_states = numpy.empty(0, numpy.int64)  # Sorted. Of the files that find_covered_files has compared.
        self.selected_files = array.array("q")  # The version hashes of those that are neither covered nor copies.
        self._earlier_selected_files = numpy.empty(0, numpy.int64)  # Sorted.
        self._copied_traits = set[int]()  # A scan that missed the edit of a covered file can have selected its copy.
        self._has_new_paths = False
        self._root_covers = set[Exclusion]()
        for exclusion in exclusions:
            self._add_covers(exclusion.identities, {exclusion})

    def list_files(self) -> Iterator[Path | Problem]:
        for entry in self.walk_entries(visits_all_routes=False):
            if entry.covers:
                pattern = min(exclusion.pattern for exclusion in entry.matches or entry.covers)
                detail = "it matches --exclude {!r}" if entry.matches else "--exclude {!r} covers it by another path"
                self._record_moved_entry(entry)
                yield Problem(str(entry.path), "excluded", detail.format(pattern))
            elif not entry.problem and (exclusions := self._get_copy_covers(entry)):
                pattern = min(exclusion.pattern for exclusion in exclusions)
                self._record_new_paths(exclusions, self._list_copy_identities(entry))
                yield Problem(str(entry.path), "excluded", f"it may be a copy of what --exclude {pattern!r} covers")
            elif self._exclusions and not (
                entry.problem or entry.is_directory or self._is_checked(entry.real_path, entry.fingerprints)
            ):
                yield Problem(str(entry.path), "skipped", UNCHECKED_FILE_DETAIL)
            elif entry.problem or not entry.is_directory:
                yield entry.problem or entry.path

    def save_new_paths(self) -> None:
        """Stores the exclusions if list_files has added to them."""
        if self._has_new_paths and self._own_directory:
            save_exclusions(Path(self._own_directory), self._exclusions)
            self._has_new_paths = False

    def is_unchanged(self, path: Path) -> bool:
        """Reports whether `path` leads to a file that find_covered_files has compared. True without exclusions."""
        if not self._exclusions:
            return True
        try:
            real_path = os.path.realpath(path)
            return self._is_checked(real_path, compute_fingerprints(real_path))
        except OSError:
            return False

    def find_covered_files(self, earlier_edits: EditTracker | None = None) -> list[str]:
        """Adds all that the exclusions cover now to them. Returns the reasons for which no file may be read."""
        record_access(None)
        known_traits = {exclusion: exclusion.traits.copy() for exclusion in self._exclusions}
        scanned_path = (
            self._real_root if self._root == self._directory else _join_path(self._real_root, self._root.name)
        )
        edits = earlier_edits or EditTracker(self._exclusions, scanned_path)
        # This scan cannot tell which names have left the covered files of a root that contains its own.
        earlier_roots = {
            root for item in self._exclusions for root in item.scan_times if not is_inside(self._real_root, root)
        }
        if self._own_directory:
            self._earlier_selected_files = load_selected_files(Path(self._own_directory))
        other_versions = array.array("q")  # Pairs of an identity and a version hash.
        earlier_names: list[tuple[_Entry, Fingerprints, int]] = []  # The int is a name trait of one of `earlier_roots`.
        covered_names = {exclusion: set[int]() for exclusion in self._exclusions}
        name_counts = {exclusion: collections.Counter[int]() for exclusion in self._exclusions}
        covered_traits, retained_traits, matched, denied = set[int](), set[int](), set[Exclusion](), set[Exclusion]()
        other_traits = array.array("q")  # Triples of an identity, a file identity and a trait.
        other_identities = array.array("q")  # Pairs of an identity and a path identity.
        snapshot_identities = collections.defaultdict[tuple[Exclusion, int], set[int]](set)  # The int is the device.
        other_devices, checked_states = set[int](), array.array("q")
        scan_time = time.time_ns() - CLOCK_LAG_NANOSECONDS
        start_time = time.time_ns() - TIMESTAMP_RESOLUTION_NANOSECONDS
        suspects: list[tuple[_Entry, Fingerprints, tuple[int, ...], list[Exclusion]]] = []
        suspect_traits = set[int]().union(*known_traits.values(), *(item.name_traits for item in self._exclusions))
        for entry in self.walk_entries(visits_all_routes=True):
            matched |= entry.matches
            denied.update(entry.covers if entry.is_denied else ())
            if not (fingerprints := entry.fingerprints):
                continue
            if fingerprints.is_permanent and not (entry.problem or entry.is_retained or entry.may_be_snapshot):
                self._remainders.store_remainders(entry.real_path, fingerprints.identity, entry.covers)
            name_traits = [compute_name_trait(self._real_root, entry.real_path)] if fingerprints.traits else []
            if name_traits and fingerprints.birth_time and not (entry.covers and fingerprints.birth_time > start_time):
                name_traits.append(compute_birth_trait(self._real_root, fingerprints.birth_time))
            earlier_traits = [compute_name_trait(root, entry.real_path) for root in earlier_roots if name_traits]
            traits = (*fingerprints.traits, *name_traits)
            # Each snapshot has new paths, and outlasts a move of its files.
            path_identities = [] if entry.is_retained else [compute_path_identity(entry.real_path)]
            if entry.covers:
                self._add_covers(path_identities, entry.covers)
                self._add_covers([] if entry.may_be_snapshot else [fingerprints.identity], entry.covers)
                (retained_traits if entry.is_retained else covered_traits).update(traits, earlier_traits)
                markers: list[int] = []
                if traits and entry.parent and not (entry.is_retained or entry.may_be_snapshot):
                    marker = compute_covered_marker(self._real_root, entry.real_path)
                    edits.add_covered_file(
                        fingerprints, [*path_identities, marker], name_traits[0], entry.parent.identities, entry.covers
                    )
                    for exclusion in entry.covers:
                        index = name_counts[exclusion][name_traits[0]]
                        name_counts[exclusion][name_traits[0]] += 1
                        covered_names[exclusion].add(compute_occurrence_trait(name_traits[0], index))
                    keys = [marker, fingerprints.identity] if fingerprints.is_permanent else [marker]
                    versions = itertools.product(keys, fingerprints.traits)
                    markers = [marker, *itertools.starmap(compute_version_identity, versions)]
                for exclusion in entry.covers:
                    key = (exclusion, fingerprints.device)
                    recorded = snapshot_identities[key] if entry.may_be_snapshot else exclusion.identities
                    recorded.update([fingerprints.identity] if fingerprints.is_permanent else [])
                    exclusion.identities.update(path_identities, markers)
                    exclusion.traits.update(fingerprints.traits)
                    covered_names[exclusion].update([] if entry.is_retained else name_traits)
            elif not entry.problem:
                checked_states.append(compute_state_hash(entry.real_path, fingerprints))
                other_devices.add(fingerprints.device)
                other_identities.extend([fingerprints.identity, *path_identities])
                file_identity = compute_file_identity(entry.real_path, fingerprints) if traits else 0
                other_traits.extend(item for trait in traits for item in (fingerprints.identity, file_identity, trait))
                if traits:
                    other_versions.extend([fingerprints.identity, _compute_version_hash(file_identity, fingerprints)])
                class_matches = self._matcher.match_character_classes(entry.route)
                if copy_covers := self._get_copy_covers(entry):
                    covered_traits.update(name_traits, earlier_traits)
                    edits.add_copy(fingerprints, copy_covers)
                else:
                    relative_identity = compute_relative_identity(self._real_root, entry.real_path)
                    edits.add_other_file(fingerprints, file_identity, relative_identity)
                    earlier_names += [
                        (entry, fingerprints, trait) for trait in suspect_traits.intersection(earlier_traits)
                    ]
                if class_matches or copy_covers or not suspect_traits.isdisjoint(traits):
                    suspects.append((entry, fingerprints, traits, class_matches))

        if not earlier_edits and (copied_traits := edits.find_copied_traits()):
            # The walk is repeated as if a scan had seen the edited files before their copies existed.
            for exclusion, trait in copied_traits:
                self._copied_traits.add(trait)
                if trait in exclusion.traits:
                    known_traits[exclusion].add(trait)
                else:
                    self._record_identities(exclusion, [trait])
            for exclusion in self._exclusions:
                exclusion.traits = known_traits[exclusion]
            return self.find_covered_files(edits)
        self._checked_states = numpy.sort(checked_states)
        for (exclusion, device), recorded in snapshot_identities.items():
            # A covered snapshot does not cover the current versions of its entries. A second mount has the same device.
            if device not in other_devices:
                recorded.difference_update(other_identities, self._root_identities)
            self._record_identities(exclusion, recorded)
        for identity, path_identity in zip(other_identities[::2], other_identities[1::2], strict=True):
            for exclusion in self._covers.get(identity, ()):  # A later route has covered it.
                exclusion.identities.add(path_identity)
        errors: dict[Exclusion, str] = {}
        copy_traits = {exclusion: set[int]() for exclusion in self._exclusions}
        copy_identities, returned_traits = set[int](), set[int]()
        for entry, fingerprints, traits, class_matches in suspects:
            if fingerprints.identity in self._covers:  # A later route has covered it.
                continue
            for exclusion in class_matches:
                errors.setdefault(exclusion, _describe_character_class(exclusion, entry.path))
            copied = self._get_copy_covers(entry)
            original_traits = set[int]()
            for trait, exclusion in itertools.product(suspect_traits.intersection(traits), self._exclusions):
                if exclusion in self._get_sparing_exclusions(entry.real_path, fingerprints, trait):
                    original_traits.add(trait)
                elif trait in covered_traits:
                    copied.update([exclusion] if trait in known_traits[exclusion] else [])
                elif trait in known_traits[exclusion] and edits.is_earlier_version(exclusion, trait):
                    copied.add(exclusion)
                    exclusion.traits.discard(trait)  # It is recorded as the trait of a copy instead.
                elif trait in known_traits[exclusion] or trait in exclusion.name_traits:
                    # The rest of a moved directory would be read.
                    errors.setdefault(exclusion, _describe_moved_file(exclusion, entry.path))
            returned_traits.update([] if copied else original_traits)
            for exclusion in copied:
                self._record_identities(exclusion, self._list_copy_identities(entry))
                copy_identities.add(fingerprints.identity)
                copy_traits[exclusion].update(fingerprints.traits)
                name_traits = list(traits[len(fingerprints.traits) :])
                covered_names[exclusion].update(name_traits[: 1 if fingerprints.birth_time > start_time else None])
        for (entry, fingerprints, trait), exclusion in itertools.product(earlier_names, self._exclusions):
            # The root can hold unrelated files, so the exclusion must cover some here, and the file must be a new save.
            if (
                trait in exclusion.name_traits
                and trait not in covered_traits
                and fingerprints.identity not in self._covers
                and (exclusion in matched or covered_names[exclusion])
                and fingerprints.modification_time >= exclusion.get_scan_time(scanned_path)
            ):
                errors.setdefault(exclusion, _describe_moved_file(exclusion, entry.path))
        # A scan that missed an original has recorded its traits. They are shared again once it returns.
        reserved_traits = set[int]().union(*known_traits.values()) - (set() if errors else returned_traits)
        seen_traits = covered_traits.union(
            retained_traits, returned_traits, *copy_traits.values(), *covered_names.values()
        )
        rows = numpy.frombuffer(other_traits, numpy.int64).reshape(-1, 3)
        is_shared = numpy.isin(rows[:, 2], numpy.fromiter(seen_traits - reserved_traits, numpy.int64))
        omitted_identities = numpy.fromiter([*self._covers, *copy_identities], numpy.int64)
        is_shared &= numpy.isin(rows[:, 0], omitted_identities, invert=True)
        identities, hashes = numpy.frombuffer(other_versions, numpy.int64).reshape(-1, 2).T
        self.selected_files = array.array("q", hashes[~numpy.isin(identities, omitted_identities)].tobytes())
        originals = rows[is_shared, 1:]
        shared_traits = set(originals[:, 1].tolist())
        for exclusion in self._exclusions:
            own_traits = shared_traits & exclusion.traits.union(copy_traits[exclusion], covered_names[exclusion])
            own_originals = originals[numpy.isin(originals[:, 1], numpy.fromiter(own_traits, numpy.int64))]
            self._record_identities(exclusion, [compute_original_identity(*row.tolist()) for row in own_originals])
            self._record_identities(exclusion, edits.list_original_markers(own_originals))
            self._record_identities(exclusion, copy_traits[exclusion] - shared_traits - exclusion.traits)
            exclusion.traits -= shared_traits
            if exclusion in matched:
                exclusion.may_have_character_class &= exclusion in errors
                self._matcher.record_match(exclusion)
                exclusion.denial_time = 0
            elif exclusion.roots:
                logger.warning("--exclude %r no longer matches a path below %s", exclusion.pattern, self._root)
            if covered_names[exclusion] and exclusion not in errors:  # The next scan must repeat an error.
                exclusion.record_scan_time(scanned_path, scan_time)
            if exclusion in denied:
                exclusion.denial_time = start_time
                exclusion.other_identities.update(other_identities)
            elif not exclusion.denial_time:
                exclusion.other_identities.clear()
            if exclusion in errors or not other_traits:  # Without a file to read, the share may be unmounted.
                exclusion.name_traits |= covered_names[exclusion] - shared_traits
            elif self._real_root in exclusion.roots:  # Names are common, so only those of the last scan are kept.
                exclusion.name_traits = covered_names[exclusion] - shared_traits
        unmatched = [exclusion for exclusion in self._exclusions if not exclusion.roots and exclusion not in errors]
        path = f"{self._own_directory}/{EXCLUSIONS_FILE_NAME}"
        location = f": in the command line, and in {path} by putting `{LIFTED_PREFIX}` before the old line"
        return [*errors.values(), *([_describe_unmatched(unmatched, self._root) + location] if unmatched else [])]

    def walk_entries(self, visits_all_routes: bool, listed_directories: set[object] | None = None) -> Iterator[_Entry]:
        """With `visits_all_routes`, enters covered directories, and a directory again where other entries may match.

        With `listed_directories`, omits each regular file unless a link may cover it and its directory is new to them.
        """
        root = _Entry(self._reported_root, self._real_root, self._real_root, is_directory=True)
        self._match_entry(root, self._root_steps, uses_current_root=False)
        self._root_covers = root.covers
        if not self._root.is_dir():
            yield from filter(None, [self._create_entry(root, self._root.name, self._root.is_symlink(), False)])
            return
        yield root
        pending, visited = [root], set[object]()
        while pending:
            directory = pending.pop()
            key: object = directory.real_path
            is_linked = directory.route != directory.real_path
            if visits_all_routes:
                key = (
                    key,
                    frozenset(directory.covers),
                    self._remainders.get_remainders(directory.real_path),
                    is_linked and self._matcher.list_partial_matches(directory.route),
                )
            if key in visited or (directory.covers and not visits_all_routes):
                continue
            visited.add(key)
            record_access(directory.real_path)
            try:
                with os.scandir(directory.real_path) as items:
                    children = sorted((_is_directory(item), item.name, item.is_symlink()) for item in items)
            except OSError as error:
                problem = Problem(str(directory.path), "unreadable", str(error.strerror))
                yield dataclasses.replace(directory, problem=problem, is_denied=isinstance(error, PermissionError))
                continue
            subdirectories = []
            lists_files = listed_directories is None or self._add_linked_directory(directory, listed_directories)
            for is_directory, name, is_link in children:
                if not (lists_files or is_directory or is_link):
                    continue
                if is_link and directory.is_retained:  # It has been deleted or replaced, but its target has not.
                    continue
                if entry := self._create_entry(directory, name, is_link, is_directory):
                    yield entry
                    is_entered = not entry.problem or (entry.is_retained and entry.covers)
                    subdirectories += [entry] if is_directory and is_entered else []
            pending += reversed(subdirectories)
        record_access(None)

    def _add_linked_directory(self, directory: _Entry, listed_directories: set[object]) -> bool:
        """Adds `directory` if a link may cover its files. Returns whether it is new with its exclusions."""
        remainders = [*self._remainders.get_remainders(directory.real_path), *((item, "") for item in directory.covers)]
        if directory.route == directory.real_path or not directory.fingerprints:
            return False
        # A link to a parent directory has no remainders, but a pattern can still match its route.
        route_matches, real_matches = map(self._matcher.list_partial_matches, (directory.route, directory.real_path))
        if not remainders and route_matches == real_matches:
            return False
        patterns = frozenset((exclusion.pattern, remainder) for exclusion, remainder in remainders)
        key = (directory.route, directory.real_path, directory.fingerprints.identity, patterns)
        is_new = key not in listed_directories
        listed_directories.add(key)
        return is_new

    def _create_entry(self, parent: _Entry, name: str, is_link: bool, is_directory: bool) -> _Entry | None:
        """Returns None for what is neither read nor reported."""
        if (METADATA_DIRECTORY if is_directory else METADATA_FILE).match(name):
            return None
        location = _join_path(parent.real_path, name)
        record_access(location)
        entry = _Entry(parent.path / name, _join_path(parent.route, name), location, is_directory, parent=parent)
        entry.covers, entry.is_retained, steps = set(parent.covers), parent.is_retained, [location]
        try:
            if is_link:
                entry.real_path, link_steps = _resolve_path(parent.real_path, name)
                steps += [step for step in link_steps if step != location and step not in self._root_steps]
            if self._own_directory in steps:
                return None
            if self._exclusions:
                entry.matches = self._matcher.match_path(entry.route) if entry.route != location else set()
                self._match_entry(entry, steps)
                entry.may_be_snapshot = self._may_be_snapshot(entry, parent, is_link)
            if not entry.matches and (reason := next(filter(None, map(_get_skip_reason, steps)), None)):
                entry.covers, entry.problem = set(parent.covers), Problem(str(entry.path), "skipped", reason)
                entry.is_retained = not is_link
        except OSError as error:
            entry.is_denied = isinstance(error, PermissionError)
            entry.problem = Problem(str(entry.path), "unreadable", str(error.strerror))
        is_parent_link = is_link and any(is_inside(path, entry.real_path) for path in (location, self._real_root))
        if self._exclusions and is_directory and not (is_parent_link or entry.problem):
            self._remainders.enter_directory(location, entry.real_path, is_below_root=True)
        if is_parent_link and entry.covers:
            # An excluded link to a parent directory does not withhold everything else in that directory.
            entry.fingerprints, entry.is_directory = None, False
            entry.problem = Problem(str(entry.path), "skipped", "it links to a parent directory")
        return entry

    def _match_entry(self, entry: _Entry, steps: Iterable[str], uses_current_root: bool = True) -> None:
        """Applies the exclusions to the paths through which `entry` is reached. Raises OSError."""
        if not self._exclusions:
            return
        entry.matches.update(*(self._matcher.match_path(step, uses_current_root) for step in steps))
        entry.covers |= entry.matches
        entry.fingerprints = compute_fingerprints(entry.real_path)
        for step in steps:
            fingerprints = entry.fingerprints if step == entry.real_path else compute_fingerprints(step)
            entry.covers.update(self._covers.get(fingerprints.identity, ()))
            entry.covers.update(self._covers.get(compute_path_identity(step), ()))
            entry.covers.update(self._covers.get(compute_relative_identity(self._real_root, step), ()))
            entry.covers |= self._remainders.match_path(step)
            if entry.is_directory or step != entry.real_path:
                self._remainders.enter_directory(step, step, is_below_root=False)
                self._remainders.load_remainders(step, fingerprints.identity, self._covers)
        entry.covers.update(
            exclusion
            for exclusion in self._exclusions
            if _may_come_from_denied_directory(entry.real_path, entry.fingerprints, exclusion)
            and self._real_root in exclusion.roots
        )

    @functools.cached_property
    def _root_identities(self) -> set[int]:
        return {compute_fingerprints(step).identity for step in self._root_steps}

    def _may_be_snapshot(self, entry: _Entry, parent: _Entry, is_link: bool) -> bool:
        if not (entry.fingerprints and entry.fingerprints.is_permanent and parent.fingerprints):
            return False
        if entry.fingerprints.device == parent.fingerprints.device:
            return parent.may_be_snapshot
        if is_link:
            return False
        if parent.may_be_snapshot or entry.fingerprints.identity in self._root_identities:
            return True
        depth = len(Path(entry.route).relative_to(self._real_root).parts)
        return any(_get_skip_reason(str(path)) for path in [entry.route, *Path(entry.route).parents][:depth])

    def _is_checked(self, real_path: str, fingerprints: Fingerprints | None) -> bool:
        """Reports whether find_covered_files has compared the file, in its current state, with the exclusions."""
        if not fingerprints:
            return False
        return _has_hash(self._checked_states, compute_state_hash(real_path, fingerprints))

    def _get_copy_covers(self, entry: _Entry) -> set[Exclusion]:
        if not (entry.fingerprints and entry.fingerprints.traits):
            return set()
        identities = self._list_copy_identities(entry)
        exclusions = {exclusion for identity in identities for exclusion in self._covers.get(identity, ())}
        for trait in filter(self._covers.__contains__, entry.fingerprints.traits):
            exclusions |= self._covers[trait] - self._get_sparing_exclusions(entry.real_path, entry.fingerprints, trait)
        return exclusions

    def _list_copy_identities(self, entry: _Entry) -> list[int]:
        fingerprints = entry.fingerprints
        return compute_copy_identities(self._real_root, entry.real_path, fingerprints) if fingerprints else []

    def _get_sparing_exclusions(self, real_path: str, fingerprints: Fingerprints, trait: int) -> frozenset[Exclusion]:
        """Returns the exclusions for which the file is an original with `trait`. For others it can be a copy."""
        file_identity = compute_file_identity(real_path, fingerprints)
        # The trait of the inode and name reveals a selected file that was moved into an exclusion and back.
        if (
            trait not in fingerprints.traits[2:]
            and trait not in self._copied_traits
            and _has_hash(self._earlier_selected_files, _compute_version_hash(file_identity, fingerprints))
        ):
            return frozenset(self._exclusions)
        return self._covers.get(compute_original_identity(file_identity, trait), frozenset())

    def _record_moved_entry(self, entry: _Entry) -> None:
        """Records the path of a covered entry, which can have moved since find_covered_files."""
        if not (fingerprints := entry.fingerprints):
            return
        path_identity = compute_path_identity(entry.real_path)
        exclusions = [
            exclusion
            for exclusion in entry.covers - entry.matches - self._root_covers
            if fingerprints.is_permanent  # Otherwise an unrelated file can have reused a covered inode.
            or path_identity in exclusion.identities
            or not exclusion.traits.isdisjoint(fingerprints.traits)
        ]
        self._record_new_paths(exclusions, [path_identity, compute_relative_identity(self._real_root, entry.real_path)])

    def _record_new_paths(self, exclusions: Iterable[Exclusion], identities: Collection[int]) -> None:
        for exclusion in exclusions:
            self._has_new_paths |= not exclusion.identities.issuperset(identities)
            self._record_identities(exclusion, identities)

    def _record_identities(self, exclusion: Exclusion, identities: Collection[int]) -> None:
        exclusion.identities.update(identities)
        self._add_covers(identities, {exclusion})

    def _add_covers(self, identities: Iterable[int], exclusions: set[Exclusion]) -> None:
        added = frozenset(exclusions)
        for identity in identities:
            self._covers[identity] = self._covers[identity] | added if identity in self._covers else added


def _compute_version_hash(file_identity: int, fingerprints: Fingerprints) -> int:
    """Changes with the size and the modification time of a file with traits."""
    return compute_version_identity(file_identity, fingerprints.traits[1])


def _has_hash(sorted_hashes: NDArray[numpy.int64], value: int) -> bool:
    return bool(sorted_hashes.searchsorted(value, "right") > sorted_hashes.searchsorted(value))


def _may_come_from_denied_directory(real_path: str, fingerprints: Fingerprints, exclusion: Exclusion) -> bool:
    """Reports whether the file or directory existed at the last scan, was not seen by it, and may have moved since."""
    return 0 < fingerprints.birth_time < exclusion.denial_time <= fingerprints.change_time and (
        exclusion.other_identities.isdisjoint([fingerprints.identity, compute_path_identity(real_path)])
    )


def _describe_moved_file(exclusion: Exclusion, path: Path) -> str:
    return (
        f"{path} may be a file that --exclude {exclusion.pattern!r} has covered, moved from another path; exclude it "
        f"or its directory, or, to train on it, replace it by a copy with a new name and modification time, or change "
        f"the pattern's line to `{LIFTED_PREFIX} {exclusion.pattern}`"
    )


def _describe_character_class(exclusion: Exclusion, path: Path) -> str:
    return (
        f"--exclude {exclusion.pattern!r} excluded {path} before release 0.5.0, in which brackets became ordinary "
        f"characters; add patterns without brackets for all that it must exclude, and change its line to "
        f"`{LIFTED_PREFIX} {exclusion.pattern}`"
    )


def _get_skip_reason(path: str) -> str | None:
    parent, _, name = path.rpartition("/")
    if RETENTION_DIRECTORY.match(name) or (name.startswith(".") and Path(path).is_dir()):
        return f"{name!r} can hold deleted files or earlier versions"
    match = PAGE_DIRECTORY.fullmatch(name)
    if match and any(Path(f"{parent}/{match[1]}{suffix}").exists() for suffix in (".htm", ".html")):
        return f"{name!r} holds the frames, headers and images of a saved web page"
    return None


def _is_directory(item: os.DirEntry[str]) -> bool:
    record_access(item.path)
    try:
        return item.is_dir()
    except OSError:
        return False  # The cause is reported for the entry.


def _join_path(directory: str, name: str) -> str:
    return f"{directory.rstrip('/')}/{name}"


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
