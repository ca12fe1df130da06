"""The flags of `sparsemerge-train` that select contracts, and the reports of a scan."""

import argparse
import collections
import contextlib
import functools
import itertools
import json
import logging
import os
import sqlite3
import sys
import tempfile
from collections.abc import Callable, Iterable, Iterator, Mapping
from pathlib import Path
from typing import TypeVar

import filelock

from sparsemerge.documents.contracts import has_records, is_container
from sparsemerge.documents.corpus import Corpus, FileKeys
from sparsemerge.documents.corpus_database import read_comparisons
from sparsemerge.documents.exclusion_store import list_new_patterns, list_patterns, store_patterns
from sparsemerge.documents.exclusions import SKIP_PREFIX
from sparsemerge.documents.extraction import Problem
from sparsemerge.documents.fingerprints import Fingerprints, compute_group_key
from sparsemerge.documents.listing import Roots, list_roots
from sparsemerge.documents.other_runs import list_other_roots, select_present_roots, store_roots
from sparsemerge.documents.quarantine import describe_quarantine
from sparsemerge.documents.record_groups import RecordGroups
from sparsemerge.documents.selection import Candidate, Selection
from sparsemerge.documents.storage import format_location, parse_location
from sparsemerge.errors import NoDataError, SparsemergeError
from sparsemerge.redaction.settings import add_redaction_arguments, list_redaction_lines
from sparsemerge.run_directory import create_run_directory, get_run_directory, is_member_directory

logger = logging.getLogger(__name__)

LOGGED_PROBLEM_COUNT = 20
PROBLEMS_FILE_NAME = "data-problems.log"

Result = TypeVar("Result")


def add_selection_arguments(parser: argparse.ArgumentParser, requires_data: bool = True) -> None:
    """Adds the flags that select files and text."""
    parser.set_defaults(experiment="")
    add_list_argument = functools.partial(parser.add_argument, action="extend", nargs="+")
    add_list_argument(
        "--data",
        type=parse_location,
        required=requires_data,
        metavar="PATH",
        help="directory, file or s3:// URL with documents, tables, archives or emails; may be repeated",
    )
    add_list_argument(
        "--exclude",
        default=[],
        metavar="PATTERN",
        help="withhold the text of the files, directories and records that match, and all that overlaps it; "
        "* and ? are wildcards, and FIELD=VALUE matches one field of a record; may be repeated",
    )
    add_list_argument(
        "--skip",
        default=[],
        metavar="PATTERN",
        help="do not open the files and directories that match, such as backups, but train on their text elsewhere",
    )
    add_redaction_arguments(parser)


def add_scan_arguments(parser: argparse.ArgumentParser, requires_data: bool = True) -> None:
    """Adds the flags that run_scan and open_corpus read, apart from --directory and --run."""
    add_selection_arguments(parser, requires_data)
    parser.add_argument("--scan-only", action="store_true", help="read the contracts, report problems and exit")
    parser.add_argument(
        "--print-text",
        action="store_true",
        help="print each contract's path and text as JSON Lines; implies --scan-only",
    )


def run_scan(arguments: argparse.Namespace) -> None:
    """Implements --scan-only and --print-text. Neither needs a member directory, and neither creates one."""
    if arguments.print_text:
        _print_contracts(arguments)
    elif is_member_directory(arguments.directory):
        with open_corpus(arguments):
            pass
    else:
        with (
            tempfile.TemporaryDirectory() as directory,
            contextlib.closing(Corpus(Path(directory, "corpus"))) as corpus,
        ):
            scan_contracts(corpus, arguments.data, list_exclusions(arguments), problems_path=None)


@contextlib.contextmanager
def open_corpus(
    arguments: argparse.Namespace, file_keys: FileKeys | None = None, waits: bool = False
) -> Iterator[Corpus]:
    """Locks and updates the corpus in the run's directory. Raises SparsemergeError if it is empty.

    With `waits`, a corpus that another process has locked is awaited instead of refused.
    """
    directory = create_run_directory(arguments.directory, arguments.experiment)
    file_lock = filelock.FileLock(directory / "corpus.lock", mode=0o600)
    try:
        lock = file_lock.acquire(timeout=1)
    except filelock.Timeout:
        if not waits:
            raise SparsemergeError(f"another trainer is using {directory}; stop it first") from None
        logger.info("waiting for another process, such as sparsemerge-adapt, to release the corpus in %s", directory)
        lock = file_lock.acquire()
    with lock, contextlib.closing(Corpus(directory / "corpus.sqlite")) as corpus:
        store_roots(directory, arguments.data, is_training=False)
        exclusions = list_exclusions(arguments) if arguments.scan_only else store_exclusions(arguments)
        scan_contracts(corpus, arguments.data, exclusions, directory / PROBLEMS_FILE_NAME, file_keys)
        yield corpus


def store_exclusions(arguments: argparse.Namespace, is_training: bool = False) -> list[str]:
    """Adds the lines of the flags to those in the member directory, and returns all of them."""
    roots, directory = arguments.data, arguments.directory
    run_directory = create_run_directory(directory, arguments.experiment)
    if new_lines := list_new_patterns(directory, list_exclusions(arguments)):
        other_roots = (
            select_present_roots(*item, lists_objects=True) for item in list_other_roots(run_directory, roots).items()
        )
        Selection(roots, new_lines, directory, is_review=True).check_new_patterns(filter(None, other_roots))
    store_roots(run_directory, roots, is_training)
    store_patterns(directory, _list_flag_lines(arguments))
    selection = Selection(roots, lines := list_exclusions(arguments), directory)
    if not all(exclusion.roots for exclusion in selection.exclusions):  # The first scan can be much later.
        selection.record_covered_files()
    return lines


def list_exclusions(arguments: argparse.Namespace) -> list[str]:
    """Adds the lines of earlier training, so that a restart without its flags reads nothing that was withheld.

    It writes nothing and does not access --data. Raises SparsemergeError if a stored line is lost.
    """
    return list_patterns(arguments.directory, _list_flag_lines(arguments))


def _list_flag_lines(arguments: argparse.Namespace) -> list[str]:
    for pattern in arguments.exclude:
        if pattern.strip().startswith(SKIP_PREFIX):
            raise SparsemergeError(f"--exclude {pattern!r} begins with `{SKIP_PREFIX}`; write ? for the colon")
    skip_lines = [f"{SKIP_PREFIX} {pattern.strip()}" for pattern in arguments.skip]
    return [*arguments.exclude, *skip_lines, *list_redaction_lines(arguments)]


def scan_contracts(
    corpus: Corpus,
    roots: Roots,
    exclusions: list[str],
    problems_path: Path | None,
    file_keys: FileKeys | None = None,
) -> None:
    """Updates `corpus` and calls report_scan."""
    corpus.scan_files(roots, exclusions, file_keys)
    report_scan(corpus, roots, problems_path)


def report_scan(corpus: Corpus, roots: Roots, problems_path: Path | None) -> None:
    """Logs the counts, and writes every problem to `problems_path` or the log. Raises if there is no contract."""
    summary = corpus.compute_summary()
    for message in itertools.islice(corpus.list_problems(), LOGGED_PROBLEM_COUNT if problems_path else None):
        logger.warning("%s", message)
    counts = ", ".join(f"{count} {kind}" for kind, count in summary.problem_counts.items())
    details = f"not used: {counts}" if counts else "no problems"
    if problems_path:
        with problems_path.open("w", encoding="utf-8") as file:
            file.writelines(f"{message}\n" for message in corpus.list_problems())
        details += f" (all are named in {problems_path})" if counts else ""
    logger.info("read %d contracts; %s", summary.contract_count, details)
    if summary.duplicate_count or summary.near_duplicate_count:
        message = "%d duplicates are removed, and %d near-duplicates are grouped with a similar contract"
        logger.info(message, summary.duplicate_count, summary.near_duplicate_count)
    if dropped_count := corpus.count_dropped_passages():
        logger.info("%d passages overlap the evaluation set, and are not trained on", dropped_count)
    _check_counts(summary.contract_count, summary.problem_counts, roots, corpus.directory)


def _check_counts(contract_count: int, problem_counts: Mapping[str, int], roots: Roots, directory: Path) -> None:
    notes = []
    if quarantined_count := problem_counts.get("quarantined"):
        notes.append(describe_quarantine(quarantined_count, list_roots(roots), directory))
    if problem_counts.get("excluded", 0) > contract_count:
        notes.append(
            "--exclude also withholds the originals of a backup, unlike --skip, and can withhold all completion and "
            "chat records that share a form with an excluded document (see the known issues in docs/contracts.md)"
        )
    if not contract_count:
        message = f"{', '.join(map(format_location, list_roots(roots)))} has no contracts to train on"
        raise NoDataError("; ".join([message, "check --data and the messages above", *notes]))
    for note in notes:
        logger.warning("%s", note)


def _get_size(path: Path) -> int | None:
    try:
        return path.stat().st_size
    except OSError:
        return None


def _read_unless_output(path: Path, results: Iterable[Result]) -> Iterator[Result | Problem]:
    """Ends a JSON Lines file that receives the standard output, directly or through a command such as `tee`."""
    size, is_output = _get_size(path), False
    with contextlib.suppress(OSError):
        is_output = os.path.samestat(path.stat(), os.fstat(sys.stdout.fileno()))
    for result in results:
        if is_output or _get_size(path) != size:
            yield Problem(str(path), "skipped", "it is being written; delete a review, or training reads it too")
            return
        yield result


def iterate_candidates(
    arguments: argparse.Namespace,
    select_path: Callable[[Path], bool] = lambda _: True,
    is_final: Callable[[Path, Candidate], bool] = lambda _, candidate: candidate.is_file_quarantined,
) -> Iterator[tuple[Path, Candidate | Problem]]:
    """Yields what no exclusion withholds, before quarantine, of each file that passes `select_path`, until `is_final`.

    It stores nothing, so an exclusion makes it read tables and containers twice, and a new text all files.
    """
    selection = Selection(arguments.data, list_exclusions(arguments), arguments.directory, is_review=True)
    selection.record_covered_files()
    selection.check_patterns()
    if arguments.experiment:
        corpus_path = get_run_directory(arguments.directory, arguments.experiment) / "corpus.sqlite"
        try:
            selection.restore_comparisons(read_comparisons(corpus_path))
        except sqlite3.DatabaseError as error:
            raise SparsemergeError(f"cannot read {corpus_path}: {error}; run --scan-only first") from error

    def read_candidates(
        items: Iterable[Path | Problem], is_final: Callable[[Path, Candidate], bool]
    ) -> Iterator[tuple[Path, Candidate | Problem]]:
        for path, results in selection.read_candidates(items, lambda candidate: candidate):
            for item in _read_unless_output(path, results) if has_records(path) else results:
                if isinstance(item, Candidate) and (detail := describe_overlap(item) or describe_copy(item)):
                    item = item.exclusion_problem or Problem(item.contract.identifier, "excluded", detail)
                yield path, (item := item if isinstance(item, Problem) else item.exclusion_problem or item)
                if isinstance(item, Candidate) and is_final(path, item):
                    break

    def describe_copy(item: Candidate) -> str | None:
        return matcher.describe_overlap(item.checksum) if item.checksum is not None else None

    def describe_overlap(item: Candidate) -> str | None:
        if not (group := item.contract.group):
            return matcher.describe_overlap(item.fingerprints)
        if group_details is None:
            groups.add_record(key := compute_group_key(group), item.fingerprints, is_used=not item.quarantine_problem)
            text_group_keys.update([key] if item.contract.objective == "text" else [])
            return None
        return group_details.get(compute_group_key(group)) or matcher.describe_overlap(item.fingerprints)

    def iterate_distinct_contracts(items: Iterable[Path | Problem]) -> Iterator[tuple[Fingerprints, bool]]:
        digests = set[int]()
        for _, item in read_candidates(
            items, lambda path, item: item.is_file_quarantined and (not select_path(path) or is_final(path, item))
        ):
            if isinstance(item, Problem) or item.quarantine_problem or item.contract.group:
                continue
            if item.fingerprints[0] not in digests:
                digests.add(int(item.fingerprints[0]))
                yield item.fingerprints, item.contract.objective == "text"
        used_groups = itertools.filterfalse(matcher.describe_overlap, groups.iterate_groups(is_used=True))
        yield from ((group, int(group[0]) in text_group_keys) for group in used_groups)

    def list_record_files() -> Iterator[Path]:
        paths = (item for item in selection.list_files() if isinstance(item, Path))
        return (path for path in paths if has_records(path) or is_container(path))

    matcher, text_group_keys = selection.create_matcher(), set[int]()
    group_details: dict[int, str | None] | None = None  # Until the first pass has collected the groups.
    with contextlib.closing(RecordGroups()) as groups:
        if selection.has_new_texts:
            selection.compare_new_texts(iterate_distinct_contracts(selection.list_files()))
        elif matcher.groups:
            collections.deque(iterate_distinct_contracts(list_record_files()), maxlen=0)
        matcher = selection.create_matcher()
        group_details = {int(item[0]): matcher.describe_overlap(item) for item in groups.iterate_groups(is_used=False)}
    if selection.redactor.uses_context:
        selection.share_names(list_record_files())
    items = (item for item in selection.list_files() if isinstance(item, Problem) or select_path(item))
    yield from read_candidates(items, is_final)


def _print_contracts(arguments: argparse.Namespace) -> None:
    contract_count, problem_counts = 0, collections.Counter[str]()
    try:
        for path, item in iterate_candidates(arguments):
            result = item if isinstance(item, Problem) else item.quarantine_problem or item.contract
            if isinstance(result, Problem):
                logger.warning("%s", result)
                problem_counts[result.kind] += 1
                continue
            contract_count += 1
            line = json.dumps(
                {"path": format_location(path if result.is_record else result.identifier), **result.training_record},
                ensure_ascii=False,
            )
            for separator in "\x85\u2028\u2029":  # Some readers of JSON Lines end a line at these.
                line = line.replace(separator, f"\\u{ord(separator):04x}")
            # The error handler writes the undecodable bytes of a file name as JSON escapes.
            sys.stdout.buffer.write(f"{line}\n".encode(errors="backslashreplace"))
            sys.stdout.buffer.flush()
    except BrokenPipeError:  # The reader, such as `head`, has exited.
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
        return
    logger.info("read %d contracts", contract_count)
    _check_counts(contract_count, problem_counts, arguments.data, arguments.directory)
