"""The flags of `sparsemerge-train` that select contracts, and the reports of a scan."""

import argparse
import contextlib
import itertools
import json
import logging
import os
import sys
import tempfile
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, TypeVar

import filelock

from sparsemerge.documents.contracts import Contract, is_json_lines
from sparsemerge.documents.corpus import Corpus, FileKeys
from sparsemerge.documents.exclusion_store import list_new_patterns, list_patterns, store_patterns
from sparsemerge.documents.extraction import Problem
from sparsemerge.documents.listing import check_exclusions, record_covered_files, select_files
from sparsemerge.documents.parallel_reading import read_files
from sparsemerge.errors import SparsemergeError

logger = logging.getLogger(__name__)

LOGGED_PROBLEM_COUNT = 20
PROBLEMS_FILE_NAME = "data-problems.log"

Result = TypeVar("Result")


def add_scan_arguments(parser: argparse.ArgumentParser) -> None:
    """Adds the flags that run_scan and open_corpus read, apart from --directory."""
    parser.add_argument(
        "--data",
        type=Path,
        required=True,
        help="directory of Word, OpenDocument, RTF, PDF, HTML, text and .jsonl files",
    )
    parser.add_argument(
        "--exclude",
        action="extend",
        nargs="+",
        default=[],
        metavar="PATTERN",
        help="skip files and directories with this name or path, in which * and ? are wildcards; may be repeated",
    )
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
    elif (arguments.directory / "member.toml").exists():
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
    """Locks and updates the corpus in the member directory. Raises SparsemergeError if it is empty.

    With `waits`, a corpus that another process has locked is awaited instead of refused.
    """
    directory = arguments.directory
    file_lock = filelock.FileLock(directory / "corpus.lock", mode=0o600)
    try:
        lock = file_lock.acquire(timeout=1)
    except filelock.Timeout:
        if not waits:
            raise SparsemergeError(f"another trainer is using {directory}; stop it first") from None
        logger.info("waiting for another process, such as sparsemerge-adapt, to release the corpus in %s", directory)
        lock = file_lock.acquire()
    with lock, contextlib.closing(Corpus(directory / "corpus.sqlite")) as corpus:
        exclusions = list_exclusions(arguments) if arguments.scan_only else store_exclusions(arguments)
        scan_contracts(corpus, arguments.data, exclusions, directory / PROBLEMS_FILE_NAME, file_keys)
        yield corpus


def store_exclusions(arguments: argparse.Namespace) -> list[str]:
    """Adds the --exclude patterns to those in the member directory, and returns all of them."""
    new_patterns = list_new_patterns(arguments.directory, list_exclusions(arguments))
    check_exclusions(arguments.data, new_patterns, arguments.directory)
    store_patterns(arguments.directory, arguments.exclude)
    patterns = list_exclusions(arguments)
    record_covered_files(arguments.data, patterns, arguments.directory)  # The first scan can be much later.
    return patterns


def list_exclusions(arguments: argparse.Namespace) -> list[str]:
    """Adds the patterns of earlier training, so that a restart without --exclude reads nothing that was withheld.

    It writes nothing and does not access --data. Raises SparsemergeError if a stored pattern is lost.
    """
    return list_patterns(arguments.directory, arguments.exclude)


def scan_contracts(
    corpus: Corpus,
    data_path: Path,
    exclusions: list[str],
    problems_path: Path | None,
    file_keys: FileKeys | None = None,
) -> None:
    """Updates `corpus` and calls report_scan."""
    corpus.scan_files(data_path, exclusions, file_keys)
    report_scan(corpus, data_path, problems_path)


def report_scan(corpus: Corpus, data_path: Path, problems_path: Path | None) -> None:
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
    _check_contract_count(summary.contract_count, data_path)


def _check_contract_count(contract_count: int, data_path: Path) -> None:
    if not contract_count:
        raise SparsemergeError(f"{data_path} has no contracts to train on; check --data and the messages above")


def _get_record(contract: Contract) -> dict[str, Any]:
    return contract.training_record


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


def _print_contracts(arguments: argparse.Namespace) -> None:
    contract_count = 0
    selection = select_files(arguments.data, list_exclusions(arguments), arguments.directory, is_review=True)
    try:
        for path, results in read_files(selection, _get_record):
            records = _read_unless_output(path, results) if is_json_lines(path) else results
            for result in selection.verify_results(path, records):
                if isinstance(result, Problem):
                    logger.warning("%s", result)
                    continue
                contract_count += 1
                line = json.dumps({"path": str(path), **result}, ensure_ascii=False)
                for separator in "\x85\u2028\u2029":  # Some readers of JSON Lines end a line at these.
                    line = line.replace(separator, f"\\u{ord(separator):04x}")
                # The error handler writes the undecodable bytes of a file name as JSON escapes.
                sys.stdout.buffer.write(f"{line}\n".encode(errors="backslashreplace"))
            sys.stdout.buffer.flush()
    except BrokenPipeError:  # The reader, such as `head`, has exited.
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
        return
    logger.info("read %d contracts", contract_count)
    _check_contract_count(contract_count, arguments.data)
