"""The flags of `sparsemerge-train` that select contracts, and the reports of a scan."""

import argparse
import contextlib
import itertools
import json
import logging
import os
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import filelock

from sparsemerge.documents.contracts import Contract
from sparsemerge.documents.corpus import Corpus
from sparsemerge.documents.extraction import Problem
from sparsemerge.documents.listing import check_exclusions
from sparsemerge.documents.parallel_reading import list_files_with_progress, read_files
from sparsemerge.durable import replace_file
from sparsemerge.errors import SparsemergeError

logger = logging.getLogger(__name__)

LOGGED_PROBLEM_COUNT = 20
EXCLUSIONS_FILE_NAME = "exclusions.txt"
PROBLEMS_FILE_NAME = "data-problems.log"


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
def open_corpus(arguments: argparse.Namespace) -> Iterator[Corpus]:
    """Locks and updates the corpus in the member directory. Raises SparsemergeError if it is empty."""
    directory = arguments.directory
    try:
        lock = filelock.FileLock(directory / "corpus.lock", mode=0o600).acquire(timeout=1)
    except filelock.Timeout:
        raise SparsemergeError(f"another trainer is using {directory}; stop it first") from None
    with lock, contextlib.closing(Corpus(directory / "corpus.sqlite")) as corpus:
        exclusions = list_exclusions(arguments) if arguments.scan_only else store_exclusions(arguments)
        scan_contracts(corpus, arguments.data, exclusions, directory / PROBLEMS_FILE_NAME)
        yield corpus


def store_exclusions(arguments: argparse.Namespace) -> list[str]:
    """Adds the --exclude patterns to those in the member directory, and returns all of them."""
    exclusions = list_exclusions(arguments)
    if arguments.exclude:
        replace_file(arguments.directory / EXCLUSIONS_FILE_NAME, os.fsencode("\n".join(exclusions) + "\n"))
    return exclusions


def list_exclusions(arguments: argparse.Namespace) -> list[str]:
    """Adds the patterns of earlier training, so that a restart without --exclude reads nothing that was withheld.

    Raises SparsemergeError if a new pattern matches nothing. The files of a stored pattern may have been deleted.
    """
    path = arguments.directory / EXCLUSIONS_FILE_NAME
    stored_patterns = os.fsdecode(path.read_bytes()).splitlines() if path.exists() else []
    new_patterns = [pattern for pattern in arguments.exclude if pattern not in stored_patterns]
    check_exclusions(arguments.data, new_patterns, arguments.directory)
    return list(dict.fromkeys(filter(None, stored_patterns + arguments.exclude)))


def scan_contracts(corpus: Corpus, data_path: Path, exclusions: list[str], problems_path: Path | None) -> None:
    """Updates `corpus` and logs the counts. Every problem is written to `problems_path`, or else logged."""
    summary = corpus.scan_files(data_path, exclusions)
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


def _print_contracts(arguments: argparse.Namespace) -> None:
    contract_count = 0
    items = list_files_with_progress(arguments.data, list_exclusions(arguments), arguments.directory)
    try:
        for path, results in read_files(items, _get_record):
            for result in results:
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
