"""`sparsemerge-train`: a member's trainer for a directory of contracts."""

import argparse
import contextlib
import itertools
import logging
import os
from pathlib import Path

from sparsemerge.commands.entry_point import parse_positive_integer, run_entry_point
from sparsemerge.documents.corpus import Corpus
from sparsemerge.errors import SparsemergeError
from sparsemerge.member import Member
from sparsemerge.training.contract_training import train_on_corpus

logger = logging.getLogger(__name__)

LOGGED_PROBLEM_COUNT = 20


def create_parser() -> argparse.ArgumentParser:
    """Returns the command's parser."""
    parser = argparse.ArgumentParser(
        prog="sparsemerge-train",
        description="Train on this member's contracts until the run finishes. It may be stopped and restarted freely.",
        epilog="Exit codes: 0 run finished, 1 failure, 2 invalid command line, 4 member revoked, 130 interrupted.",
    )
    parser.add_argument("--data", type=Path, required=True, help="directory of .txt, .md, .docx, .pdf and .jsonl files")
    parser.add_argument(
        "--directory",
        type=Path,
        default=os.environ.get("SPARSEMERGE_MEMBER_DIRECTORY") or "member",
        help="directory that `sparsemerge member join` created (default: $SPARSEMERGE_MEMBER_DIRECTORY, or member)",
    )
    parser.add_argument("--base-model", help="local copy of the run's base model (default: download it by name)")
    parser.add_argument("--batch-size", type=parse_positive_integer, help="sequences per step; lower it to save memory")
    parser.add_argument("--scan-only", action="store_true", help="read the contracts, report problems and exit")
    return parser


def scan_contracts(corpus: Corpus, data_path: Path, problems_path: Path) -> None:
    """Updates the corpus, logs the counts and writes every problem to `problems_path`."""
    summary = corpus.scan_files(data_path)
    with problems_path.open("w", encoding="utf-8") as file:
        file.writelines(f"{message}\n" for message in corpus.list_problems())
    for message in itertools.islice(corpus.list_problems(), LOGGED_PROBLEM_COUNT):
        logger.warning("%s", message)
    counts = ", ".join(f"{count} {kind}" for kind, count in summary.problem_counts.items())
    details = f"not used: {counts} (all are named in {problems_path})" if counts else "no problems"
    logger.info("read %d contracts; %s", summary.contract_count, details)
    if not corpus.list_passages(is_held_out=False):
        raise SparsemergeError(f"{data_path} has no contracts to train on; check --data and the messages above")


def run_trainer() -> None:
    """Runs the trainer that the command line describes."""
    arguments = create_parser().parse_args()
    os.umask(0o077)
    directory = arguments.directory
    with Member(directory) as member, contextlib.closing(Corpus(directory / "corpus.sqlite")) as corpus:
        scan_contracts(corpus, arguments.data, directory / "data-problems.log")
        if arguments.scan_only:
            return
        model = train_on_corpus(member, corpus, arguments.base_model, arguments.batch_size)
        model.save_pretrained(directory / "adapter", save_embedding_layers=False)
        logger.info("the final adapter is in %s", directory / "adapter")


def main() -> None:
    """The console script."""
    run_entry_point(run_trainer)
