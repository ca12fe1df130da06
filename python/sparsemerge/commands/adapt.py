"""`sparsemerge-adapt`: adapts a run's final version to a member's contracts, and reports what joining gained."""

import argparse
from pathlib import Path

from sparsemerge.agent.proxy import use_member_proxy
from sparsemerge.commands.entry_point import parse_positive_integer, run_entry_point
from sparsemerge.commands.scan import add_scan_arguments, open_corpus, run_scan
from sparsemerge.commands.train import add_model_arguments, add_run_arguments
from sparsemerge.errors import SparsemergeError
from sparsemerge.run_directory import get_run_directory
from sparsemerge.training.benefit_report import create_report, format_report, write_report
from sparsemerge.training.contract_adaptation import adapt_to_corpus
from sparsemerge.training.language_model import ModelOptions
from sparsemerge.training.run_record import RunRecord


def create_parser() -> argparse.ArgumentParser:
    """Returns the command's parser."""
    parser = argparse.ArgumentParser(
        prog="sparsemerge-adapt",
        description="Adapt the run's final version to this member's contracts, and compare it with the base model, "
        "the consortium's version and training alone for the same time. Nothing leaves this machine.",
        epilog="The adapted adapter is trained without differential privacy; keep it as private as the contracts.",
    )
    add_scan_arguments(parser)
    add_run_arguments(parser)
    parser.add_argument(
        "--output-directory", type=Path, help="for the adapter and the report (default: DIRECTORY/adapted/RUN-VERSION)"
    )
    parser.add_argument("--skip-alone", action="store_true", help="omit training alone, which takes most of the time")
    parser.add_argument(
        "--evaluation-tokens",
        type=parse_positive_integer,
        default=8192,
        metavar="N",
        help="tokens of the validation sample, and of the test sample (default: %(default)s)",
    )
    add_model_arguments(parser)
    return parser


def run_adaptation() -> None:
    """Runs the adaptation that the command line describes."""
    arguments = create_parser().parse_args()
    if arguments.scan_only or arguments.print_text:
        run_scan(arguments)
        return
    use_member_proxy(arguments.directory)
    run_directory = get_run_directory(arguments.directory, arguments.experiment)
    adapter_directory = run_directory / "adapter"
    record = RunRecord.read_file(adapter_directory)
    if record is None:
        raise SparsemergeError(
            f"{adapter_directory} has no training.json; run sparsemerge-train until the run finishes"
        )
    if not (record.total_step_count or record.total_training_seconds or arguments.skip_alone):
        raise SparsemergeError(
            f"step_count is 0 in {adapter_directory / 'training.json'}, so the duration of training alone is unknown; "
            "pass --skip-alone to omit that comparison and adapt for one step"
        )
    if arguments.output_directory and arguments.output_directory.exists() and any(arguments.output_directory.iterdir()):
        raise SparsemergeError(f"--output-directory {arguments.output_directory} is not empty; choose a new directory")
    output_directory = arguments.output_directory or run_directory / "adapted" / f"{record.run_id}-{record.version}"
    output_directory.mkdir(parents=True, exist_ok=True)
    with open_corpus(arguments) as corpus:
        results = adapt_to_corpus(
            adapter_directory,
            record,
            corpus,
            output_directory,
            ModelOptions.from_arguments(arguments),
            batch_size=arguments.batch_size,
            evaluation_token_count=arguments.evaluation_tokens,
            trains_alone=not arguments.skip_alone,
        )
    report = create_report(record, results)
    write_report(report, output_directory)
    print(f"{format_report(report)}\n\nThe PEFT adapter, report.png and report.json are in {output_directory}")


def main() -> None:
    """The console script."""
    run_entry_point(run_adaptation)
