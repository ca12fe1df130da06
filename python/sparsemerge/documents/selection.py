"""Decides which files and contracts may be trained on. An exclusion follows the text of all that it has covered."""

import dataclasses
import functools
import itertools
import logging
import os
import time
from collections.abc import Callable, Collection, Container, Iterable, Iterator, Sequence
from pathlib import Path
from typing import TypeVar

from tqdm import tqdm

from sparsemerge.documents import exclusion_store, identities, storage
from sparsemerge.documents.access_thread import call_in_access_thread
from sparsemerge.documents.containers import CONTAINER_REASONS, check_member
from sparsemerge.documents.contracts import (
    EXTRACTORS,
    RECORD_SUFFIXES,
    Contract,
    has_records,
    is_container,
    list_groups,
    read_file,
)
from sparsemerge.documents.exclusion_store import EXCLUSIONS_FILE_NAME, LIFTED_PREFIX, ExcludedText
from sparsemerge.documents.exclusions import Exclusion, is_inside
from sparsemerge.documents.extraction import Fields, Problem
from sparsemerge.documents.fingerprints import (
    Fingerprints,
    compute_fingerprints,
    compute_group_key,
    decode_fingerprints,
    hash_checksum,
    join_fingerprints,
    load_key,
)
from sparsemerge.documents.listing import (
    Entry,
    EntryFilter,
    Roots,
    Walker,
    create_path_filter,
    list_roots,
    select_files,
)
from sparsemerge.documents.mount_points import is_unmounted, list_mount_points
from sparsemerge.documents.moved_directories import MoveDetector
from sparsemerge.documents.overlap import OverlapIndex
from sparsemerge.documents.parallel_reading import NO_PROGRESS, Files, Progress, read_files
from sparsemerge.documents.quarantine import check_quarantine, load_approved_keys
from sparsemerge.documents.readings import READER_VERSION, Readings, ReadingSettings, create_settings
from sparsemerge.documents.shared_names import find_shared_names
from sparsemerge.documents.sources import Source
from sparsemerge.documents.text_matcher import TextMatcher
from sparsemerge.errors import SparsemergeError
from sparsemerge.redaction.redactor import SharedNames
from sparsemerge.redaction.settings import is_redaction_line, load_redactor

logger = logging.getLogger(__name__)

PROGRESS_INTERVAL_SECONDS, SAVE_INTERVAL_SECONDS = 10, 30
NAMED_PROBLEM_COUNT = 20
KINDS_WITHOUT_TEXT = ("unreadable", "unsupported", "scanned")
FIELD_SUFFIXES = (*RECORD_SUFFIXES, *CONTAINER_REASONS)
# An exclusion has this among its identities once it has matched a record or member of a file that it does not cover.
FIELD_IDENTITY = identities.compute_hash("field")

Item = TypeVar("Item")


@dataclasses.dataclass(frozen=True)
class Candidate:
    """A contract after redaction, with the fingerprints of its original text. It must also pass a TextMatcher."""

    contract: Contract
    fingerprints: Fingerprints
    exclusion_problem: Problem | None
    quarantine_problem: Problem | None
    is_file_quarantined: bool  # Then the other contracts of its file need not be read.
    checksum: Fingerprints | None = None  # The result of hash_checksum for a document.

    @property
    def problem(self) -> Problem | None:
        """The one to report."""
        return (
            self.quarantine_problem if self.is_file_quarantined else self.exclusion_problem or self.quarantine_problem
        )


@dataclasses.dataclass(frozen=True)
class UnreadFile:
    """A file whose `version` lacks fingerprints: of all text for `covers`, or else of matching records and members."""

    path: Path
    version: int
    covers: frozenset[str]  # Patterns.
    is_linked: bool


class Selection:
    """Applies the `lines` of exclusions.txt and the approvals in the member's `directory` to `roots`.

    A review writes nothing, and gives paths below each root as it is spelled instead of below its real path.
    With `paths`, record_covered_files and list_files visit only those files.
    """

    def __init__(
        self,
        roots: Roots,
        lines: Sequence[str],
        directory: Path,
        is_review: bool = False,
        paths: Collection[bytes] | None = None,
    ) -> None:
        self.directory = directory
        self.set_paths(paths)
        self._roots, self._is_review = list_roots(roots), is_review
        self.exclusions = exclusion_store.load_exclusions(directory, [*itertools.filterfalse(is_redaction_line, lines)])
        self.key = load_key(directory, is_writable=not is_review)
        self.redactor, self.approved_keys = (
            load_redactor(lines, directory, not is_review),
            load_approved_keys(directory),
        )
        self._matched, self._shared_names = set[Exclusion](), dict[str, SharedNames]()
        # The fingerprints that compare_new_texts has not stored for all runs, by the name of a corpus's setting.
        self.own_comparisons = dict[str, bytes]()
        self._mount_points = list_mount_points()
        self._unread_problems: list[Problem] = []  # Of covered files and directories.
        self._table_problems: list[Problem] = []  # Of the other tables and containers, unless they are damaged.
        # The files that record_covered_files could not read completely, so that any of their records may match.
        self.incomplete_files = set[Path]()
        # The outermost covered paths that iterate_unread_files has visited, and whether any may have another path.
        self.covered_directories, self.covered_files, self.has_covered_links = set[Path](), set[Path](), False

    def set_paths(self, paths: Collection[bytes] | None) -> None:
        """Replaces the `paths` of the constructor."""
        self.paths = paths
        self._filter_entry = None if paths is None else create_path_filter(Path(os.fsdecode(path)) for path in paths)

    @functools.cached_property
    def _walkers(self) -> list[Walker]:
        """With several roots, as from a shell's wildcard, a pattern can match a root itself."""
        real_parents = (os.path.realpath(root.parent) for root in self._roots)
        parents = [os.path.commonpath(list(real_parents))] if self._roots[1:] else []
        walkers = (Walker(root, self.exclusions, self.directory, not self._is_review, parents) for root in self._roots)
        return call_in_access_thread(lambda: list(walkers))

    @functools.cached_property
    def _readings(self) -> Readings:
        return exclusion_store.load_readings(self.directory)

    @functools.cached_property
    def _texts(self) -> dict[tuple[Exclusion, int], ExcludedText]:
        _ = self._readings  # Another process can add a reading with its texts at any time.
        texts = exclusion_store.load_texts(self.directory, self.exclusions, self.key)
        return {(text.exclusion, int(text.fingerprints[0])): text for text in texts}

    @functools.cached_property
    def named_files(self) -> set[Path]:
        """The roots that are files. A table or a container among them needs no approval."""
        return {walker.named_file for walker in self._walkers if walker.named_file}

    def iterate_unread_files(
        self, filter_entry: EntryFilter | None = None, detector: MoveDetector | None = None
    ) -> Iterator[UnreadFile | None]:
        """Adds the paths and identities that the exclusions cover to them. A None lets a caller stop."""
        visited, get_settings = set[object](), functools.cache(self._create_settings)
        includes = functools.cache(ReadingSettings.includes)
        for walker in self._walkers if self.exclusions else ():
            for entry in walker.walk_entries(True, visited, filter_entry):
                self._record_entry(walker, entry)
                if detector:
                    detector.record_entry(entry)
                yield None
                if not entry.status or entry.is_directory or entry.problem:
                    continue
                covers = frozenset(exclusion.pattern for exclusion in entry.covers)
                for name in dict.fromkeys([entry.route, entry.real_path] if covers else [entry.route]):
                    if not (_has_fields(name) or covers):
                        continue
                    path = Path(name)
                    # Patterns match the members of a container by its real path.
                    location = is_container(path) and entry.real_path
                    version = identities.compute_version(name, entry.status, READER_VERSION, sorted(covers), location)
                    settings = get_settings(covers, has_records(path), is_container(path))
                    reading = self._readings.get(version)
                    if not (reading and includes(reading, settings) and self._has_current_groups(reading)):
                        yield UnreadFile(path, version, covers, entry.route != entry.real_path)

    def _create_settings(self, covers: frozenset[str], is_table: bool, has_members: bool) -> ReadingSettings:
        """Returns those on which the excluded texts of a file depend."""
        skips = [item for item in self.exclusions if item.is_skip and has_members]
        exclusions = (item for item in self.exclusions if is_table or has_members or item.pattern in covers)
        return create_settings((item for item in exclusions if not item.is_skip), skips)

    def record_covered_files(self, files: Iterable[UnreadFile] | None = None) -> None:
        """Stores the fingerprints of `files`, by default of all of iterate_unread_files. It resumes if interrupted.

        Raises SparsemergeError if a file may have excluded text that this process cannot read.
        """
        files = list(self._list_unread_files() if files is None else files)
        while self._store_texts(files):  # The other records of a newly excluded "contract" can be in any table.
            files = self._collect_unread_files(may_have_excluded_text)
        if self._has_field_pattern():
            self._unread_problems += self._table_problems
        self._unread_problems = list({str(problem): problem for problem in self._unread_problems}.values())
        if problems := [problem for problem in self._unread_problems if problem.is_temporary or problem.exceeds_limit]:
            raise SparsemergeError(
                f"{len(problems)} excluded paths cannot be read, so copies of their text would be trained on: "
                f"{'; '.join(map(str, problems[:NAMED_PROBLEM_COUNT]))}. Remove the cause or, if they have no copy "
                "below --data, also pass those paths, without a line number, with --skip"
            )
        if self._unread_problems:
            message = "%d excluded paths, such as %r, cannot be read as text, so their copies may not be recognized"
            logger.warning(message, len(self._unread_problems), self._unread_problems[0].location)

    def record_new_patterns(self) -> None:
        """Is record_covered_files after a complete scan with fewer patterns. It accesses no uncovered document."""
        detector = MoveDetector(self.exclusions, [])
        files = self._collect_unread_files(may_have_excluded_text, detector)
        if not self._texts:  # Otherwise only a complete walk can tell that a new directory is not a moved one.
            detector.record_moves()
        self.record_covered_files(files)

    def _collect_unread_files(
        self, filter_entry: EntryFilter | None, detector: MoveDetector | None = None
    ) -> list[UnreadFile]:
        return call_in_access_thread(lambda: list(filter(None, self.iterate_unread_files(filter_entry, detector))))

    def _list_unread_files(self) -> list[UnreadFile]:
        """Walks again after it has found a moved directory."""
        if self._filter_entry:  # A move shows only in a complete walk.
            return self._collect_unread_files(self._filter_entry)
        detector = MoveDetector(self.exclusions, self._texts.values())
        files = self._collect_unread_files(None, detector)
        candidates, create_matcher = detector.list_candidates(), functools.cache(detector.create_matcher)
        results = self.read_candidates((entry.path for entry in candidates), lambda candidate: candidate)
        for entry, (_, items) in zip(candidates, results, strict=True):
            matcher = create_matcher(entry.path.name)
            for item in items:
                for index in matcher.index.find_overlaps(item.fingerprints) if isinstance(item, Candidate) else ():
                    detector.record_copy(entry, matcher.groups[index][0])
        has_moves = call_in_access_thread(detector.record_moves)
        if has_moves:
            del self._walkers, self._unread_problems[:]
        return self._list_unread_files() if has_moves else files

    def _store_texts(self, files: Iterable[UnreadFile]) -> bool:
        """Returns whether it has excluded another "contract" value."""
        files = list({file.version: file for file in files}.values())
        new_texts, readings, has_new_groups = list[ExcludedText](), Readings(), False
        self._save_exclusions([], {})  # It assigns the generations.
        get_settings = functools.cache(self._create_settings)
        filter_member = functools.partial(self._filter_covered_member, {file.path for file in files if file.covers})
        if files:  # In Python 3.11, a forked reader would wait for the property's lock if another thread holds it.
            _ = self._walkers
        # An approval fails for a table that is being written, whose next version is read later.
        results = read_files((file.path for file in files), lambda item: item, filter_member, is_for_exclusions=True)
        save_time, limited_readings = time.monotonic(), Readings()
        for file, (path, items) in zip(files, _report_progress(results, "excluded files", len(files)), strict=True):
            covers, is_complete = {item for item in self.exclusions if item.pattern in file.covers}, True
            group_digest, has_groups, exceeds_limit = self._group_digest, False, False
            for item in items:
                exclusions = covers | {match for match in self._match_fields(item.fields) if not match.is_skip}
                for exclusion in exclusions - covers:
                    exclusion.identities.add(FIELD_IDENTITY)
                if isinstance(item, Problem):
                    self._table_problems += [item] * (item.is_temporary or item.exceeds_limit)
                    exceeds_limit |= item.exceeds_limit
                    is_complete &= not (item.is_retried(path) or (exclusions and item.exceeds_limit))
                    self._unread_problems += [item] if exclusions and item.kind in KINDS_WITHOUT_TEXT else []
                has_groups |= bool(groups := list_groups(item.fields))
                for group in groups if exclusions else ():  # The matching field can belong to any of them.
                    new_texts += self._add_group_texts(group, [], str(path), exclusions)
                exclusions = exclusions.union(
                    *(self._group_exclusions.get(compute_group_key(name), ()) for name in groups)
                )
                new_texts += self._add_texts(item, str(path), exclusions) if exclusions else []
            has_new_groups |= group_digest != self._group_digest
            if is_complete:
                settings = get_settings(file.covers, has_records(path), is_container(path))
                settings = settings._replace(group_digests=frozenset([group_digest] * has_groups))
                (limited_readings if exceeds_limit else readings)[file.version] = settings
            else:
                self.incomplete_files.add(path)
            if file is files[-1] and not self._has_field_pattern():  # Otherwise each scan must stop at those files.
                readings |= limited_readings
            if time.monotonic() - save_time > SAVE_INTERVAL_SECONDS or file is files[-1]:
                self._readings.update(readings)
                self._save_exclusions(new_texts, readings)
                save_time, new_texts, readings = time.monotonic(), [], {}
        return has_new_groups

    def _has_field_pattern(self) -> bool:
        return any(FIELD_IDENTITY in exclusion.identities for exclusion in self.exclusions)

    def _has_current_groups(self, reading: ReadingSettings) -> bool:
        return all(digest == self._group_digest for digest in reading.group_digests)

    @functools.cached_property
    def _group_digest(self) -> int:
        """Changes with the excluded "contract" values."""
        return sum(map(_compute_group_term, self._texts.values()))

    @functools.cached_property
    def _group_exclusions(self) -> dict[int, set[Exclusion]]:
        """By compute_group_key. The other keys are digests of texts without a sample."""
        exclusions = dict[int, set[Exclusion]]()
        for (exclusion, key), text in self._texts.items():
            if not text.has_sample:
                exclusions.setdefault(key, set()).add(exclusion)
        return exclusions

    def _add_texts(self, item: Contract | Problem, location: str, exclusions: set[Exclusion]) -> list[ExcludedText]:
        """Returns those that are new. A record without text still excludes its "contract"."""
        if isinstance(item, Contract):
            group, records = item.group, [compute_fingerprints(item.training_record, self.key, is_excluded=True)]
        elif item.checksum:
            group, records = None, [hash_checksum(item.checksum, self.key)]
        elif groups := list_groups(item.fields):
            group, records = groups[-1], []
        else:
            return []
        return self._add_group_texts(group, records, location, exclusions)

    def _add_group_texts(
        self, group: str | None, records: list[Fingerprints], location: str, exclusions: set[Exclusion]
    ) -> list[ExcludedText]:
        group_key = identities.compute_hash(group) if group else int(records[0][0])
        if group:
            records.append(join_fingerprints(key := compute_group_key(group), []))
            self._group_exclusions.setdefault(key, set()).update(exclusions)
        texts = {
            (exclusion, int(record[0])): ExcludedText(exclusion, location, group_key, False, record)
            for exclusion, record in itertools.product(exclusions, records)
            if (exclusion, int(record[0])) not in self._texts
        }
        self._group_digest += sum(map(_compute_group_term, texts.values()))
        self._texts.update(texts)
        return list(texts.values())

    def check_patterns(self) -> None:
        """Follows record_covered_files. Raises SparsemergeError if a pattern has never matched."""
        if unmatched := [exclusion for exclusion in self.exclusions if not exclusion.roots]:
            raise SparsemergeError(
                f"{self._describe_unmatched(unmatched)}: in the command line, and in "
                f"{self.directory / EXCLUSIONS_FILE_NAME} by putting `{LIFTED_PREFIX}` before the old line"
            )

    def check_new_patterns(self, other_roots: Iterable[Roots] = ()) -> None:
        """Raises SparsemergeError unless each pattern matches a path or a record, here or below `other_roots`."""
        unmatched, remaining_roots = self._list_unmatched_exclusions(), iter(other_roots)
        while unmatched and (roots := next(remaining_roots, None)):
            selection = Selection(roots, [item.pattern for item in unmatched], self.directory, is_review=True)
            unmatched = selection._list_unmatched_exclusions()
        if unmatched:
            raise SparsemergeError(self._describe_unmatched(unmatched))

    def _list_unmatched_exclusions(self) -> set[Exclusion]:
        """Reads as little as it can."""

        def list_record_files() -> list[Path]:
            files = itertools.takewhile(
                lambda _: len(self._matched) < len(self.exclusions), self.iterate_unread_files()
            )
            return [file.path for file in files if file and _has_fields(file.path.name)]

        read_fields = functools.partial(read_file, filter_member=functools.partial(self._filter_covered_member, ()))
        for item in itertools.chain.from_iterable(map(read_fields, call_in_access_thread(list_record_files))):
            if len(self._matched) == len(self.exclusions):
                break
            self._match_fields(item.fields)
        return set(self.exclusions) - self._matched

    def list_files(self) -> Iterator[Path | Problem]:
        """Follows record_covered_files. Is listing.list_files with the exclusions."""
        return _report_progress(select_files(self._walkers, self._filter_entry), "contracts", None)

    def share_names(self, paths: Iterable[Path]) -> None:
        """Makes read_candidates replace the names that a "contract" has in any of `paths` in all of its records."""
        named_paths = set(map(str, self.named_files))

        def is_approved(contract: Contract) -> bool:
            approval = contract.file_approval
            return not approval or approval.path in named_paths or approval.key in self.approved_keys

        self._shared_names = find_shared_names(list(paths), self.redactor, self._filter_member, is_approved)

    def read_candidates(
        self, items: Iterable[Path | Problem], convert: Callable[[Candidate], Item], progress: Progress = NO_PROGRESS
    ) -> Files[Item]:
        """Is read_files for the result of list_files. `convert` can run in another process."""
        named_paths = set(map(str, self.named_files))

        def create_candidate(contract: Contract) -> Item:
            problem, approval = None, contract.file_approval
            if exclusions := self._match_fields(contract.fields):
                problem = Problem(contract.identifier, "excluded", f"a field matches {min(map(str, exclusions))}")
            approval = None if approval and approval.path in named_paths else approval
            contract = dataclasses.replace(contract, file_approval=approval, fields=())
            if contract.context and (names := self._shared_names.get(contract.group or "")):
                contract.context.shared_names = names
            return convert(
                Candidate(
                    self.redactor.redact_contract(contract, self.key),
                    compute_fingerprints(contract.training_record, self.key),
                    problem,
                    check_quarantine(contract, self.approved_keys),
                    approval is not None and approval.key not in self.approved_keys,
                    hash_checksum(contract.checksum, self.key) if contract.checksum else None,
                )
            )

        return read_files(items, create_candidate, self._filter_member, self.redactor.uses_context, progress)

    @property
    def has_new_texts(self) -> bool:
        """Whether compare_new_texts needs the contracts."""
        return not all(text.is_compared for text in self._texts.values())

    def create_matcher(self) -> TextMatcher:
        """Has the texts that compare_new_texts has ever returned."""
        return TextMatcher(text for text in self._texts.values() if text.is_compared)

    def compare_new_texts(
        self, contracts: Iterable[tuple[Fingerprints, bool]], is_experiment: bool = False
    ) -> TextMatcher:
        """Returns the new texts without the common text of `contracts`, which are distinct and not withheld.

        Each has whether its objective is text. Any other that is mostly a passage of a document is a question about it,
        and does not make it common.
        """
        if not (matcher := TextMatcher(text for text in self._texts.values() if not text.is_compared)).groups:
            return matcher
        documents = [[group[0].fingerprints] for group in matcher.groups if _is_document(group[0].location)]
        create_index = functools.cache(lambda: OverlapIndex(documents))
        counted = (
            item if is_text or not documents else create_index().remove_quote(item) for item, is_text in contracts
        )
        records = itertools.chain(*matcher.index.remove_common_text(counted))
        pairs = list(zip(itertools.chain(*matcher.groups), records, strict=True))
        if paths := [text.location for text, record in pairs if 2 * len(record) < len(text.fingerprints)]:
            message = "most of %d excluded texts, such as %r, is also in many other contracts, which are trained on"
            logger.warning(message, len(paths), paths[0])
        texts = [dataclasses.replace(text, is_compared=True, fingerprints=record) for text, record in pairs]
        self._texts.update({(text.exclusion, int(text.fingerprints[0])): text for text in texts})
        shared_texts = []
        for text in texts:
            if not is_experiment or self._may_store_comparison(text):
                shared_texts.append(text)
            else:
                self.own_comparisons[_format_text_name(text)] = text.fingerprints.tobytes()
        self._save_exclusions(shared_texts, {})
        return TextMatcher(texts)

    def restore_comparisons(self, comparisons: dict[str, bytes]) -> None:
        """Takes earlier `own_comparisons` of this run, so that no later contract or run makes a text common."""
        for key, text in self._texts.items() if comparisons else ():
            if content := comparisons.get(name := _format_text_name(text)):
                self._texts[key] = dataclasses.replace(
                    text, is_compared=True, fingerprints=decode_fingerprints(content)
                )
                self.own_comparisons[name] = content

    def _may_store_comparison(self, text: ExcludedText) -> bool:
        """That binds all runs, so an experiment stores only the comparison of a text in its own data."""
        roots = {walker.real_root for walker in self._walkers}
        text_roots = {root for root in roots | text.exclusion.roots if is_inside(text.location, root)}
        if text_roots and roots.isdisjoint(text_roots):
            return False
        return not roots.isdisjoint(text.exclusion.roots or roots)

    def _filter_member(self, member: Source) -> Problem | None:
        if not (matches := self._match_fields(member.fields)):
            return check_member(member)
        exclusion = min(matches, key=lambda item: (not item.is_skip, str(item)))
        return member.create_problem("skipped" if exclusion.is_skip else "excluded", f"it matches {exclusion}")

    def _filter_covered_member(self, covered_paths: Container[Path], member: Source) -> Problem | None:
        """Passes the members that are covered, and those that may have covered ones."""
        matches = self._match_fields(member.fields)
        is_needed = matches or member.path in covered_paths or member.has_suffix(*FIELD_SUFFIXES)
        return None if is_needed and not any(item.is_skip for item in matches) else member.create_problem("skipped", "")

    def _match_fields(self, fields: Fields) -> set[Exclusion]:
        exclusions = self._walkers[0].matcher.match_fields(fields)
        self._record_matches(self._walkers[0], exclusions)
        return exclusions

    def _record_matches(self, walker: Walker, exclusions: set[Exclusion]) -> None:
        self._matched |= exclusions
        for exclusion in exclusions:
            walker.matcher.record_match(exclusion)

    def _record_entry(self, walker: Walker, entry: Entry) -> None:
        self._record_matches(walker, entry.matches)
        if entry.covers:
            if not (entry.parent and entry.parent.covers):
                (self.covered_directories if entry.is_directory else self.covered_files).add(entry.path)
            has_hard_link = bool(entry.status and entry.status.st_nlink > 1 and not entry.is_directory)
            self.has_covered_links |= has_hard_link or entry.route != entry.real_path
        if entry.covers and entry.problem and entry.problem.kind == "unreadable":
            # A matching link can lead to a share that is not mounted, and that no scan has read yet.
            is_unknown_link = entry.route != entry.real_path and any(
                identities.compute_path_identity(entry.real_path) not in item.identities for item in entry.matches
            )
            is_temporary = entry.problem.is_temporary or is_unknown_link
            self._unread_problems.append(dataclasses.replace(entry.problem, is_temporary=is_temporary))
        if entry.covers and entry.is_directory and not entry.problem and entry.real_path in self._mount_points:
            self._record_mount_point(entry)
        for exclusion in entry.covers if entry.status else ():
            exclusion.identities.add(entry.identity)
            if not entry.is_retained:  # Each snapshot has new paths.
                exclusion.identities.add(identities.compute_path_identity(entry.real_path))
            if (parent := entry.parent) and parent.status and not entry.is_directory:
                # Without birth times, a moved directory is recognized by its inode together with one of its files.
                pair = identities.compute_hash("entry", parent.status.st_ino, entry.identity)
                if exclusion in parent.covers or pair in exclusion.identities:
                    exclusion.identities.update([pair, parent.identity])
        if matches := entry.matches & entry.covers:  # Unless the name suffices, they depend on the parents' paths.
            for exclusion in matches - walker.matcher.match_path(f"{walker.real_root}/{entry.path.name}"):
                directory = entry.parent
                while directory and directory.parent:
                    exclusion.directories.setdefault(directory.identity, directory.route)
                    directory = directory.parent

    def _record_mount_point(self, entry: Entry) -> None:
        """An absent share stops the scan, unless each exclusion has covered it while it was mounted."""
        identity = identities.compute_hash("mount", entry.real_path)
        if not is_unmounted(entry.real_path):
            for exclusion in entry.covers:
                exclusion.identities.add(identity)
        elif any(identity not in exclusion.identities for exclusion in entry.covers):
            detail = "it is in /etc/fstab, and is not mounted"
            self._unread_problems.append(Problem(str(entry.path), "unreadable", detail, is_temporary=True))

    def _save_exclusions(self, texts: Sequence[ExcludedText], readings: Readings) -> None:
        if self.exclusions and not self._is_review:
            exclusion_store.save_exclusions(self.directory, self.exclusions, texts, readings, self.key)

    def _describe_unmatched(self, exclusions: Iterable[Exclusion]) -> str:
        patterns, roots = ", ".join(sorted(map(str, exclusions))), ", ".join(map(storage.format_location, self._roots))
        return f"{patterns} matches nothing below {roots} (only * and ? are wildcards); mount the share, or correct it"


def may_have_excluded_text(walker: Walker, directory: Entry, name: str, is_regular_file: bool) -> bool:
    """Is an EntryFilter that rejects the documents whose paths no exclusion covers."""
    return not is_regular_file or _has_fields(name) or walker.may_cover_file(directory, name)


def _compute_group_term(text: ExcludedText) -> int:
    """Is 0 unless `text` stands for a "contract" value, or is a record of one without a sample."""
    key = int(text.fingerprints[0])
    return key + text.exclusion.generation if not text.has_sample and key != text.group_key else 0


def _format_text_name(text: ExcludedText) -> str:
    return f"comparison {text.exclusion.generation} {text.fingerprints[0]}"


def _is_document(location: str) -> bool:
    return location.lower().endswith(tuple(EXTRACTORS))


def _has_fields(name: str) -> bool:
    return name.lower().endswith(FIELD_SUFFIXES)


def _report_progress(items: Iterable[Item], description: str, count: int | None) -> Iterator[Item]:
    """Shows a progress bar on a terminal, and periodic log lines elsewhere."""
    with tqdm(items, f"reading {description}", count, unit=" files", disable=None, leave=False, delay=1) as bar:
        log_time = time.monotonic()
        for index, item in enumerate(bar):
            if bar.disable and time.monotonic() - log_time > PROGRESS_INTERVAL_SECONDS:
                log_time = time.monotonic()
                logger.info("reading %s: %d files so far", description, index)
            yield item
