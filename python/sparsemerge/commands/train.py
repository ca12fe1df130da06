"""`sparsemerge-train`: a member's trainer for a directory of contracts."""

import argparse
import contextlib
import gc
import logging
import os
from pathlib import Path

from sparsemerge.agent.client import Run
from sparsemerge.agent.connection import acquire_trainer_lock, run_preflight
from sparsemerge.agent.proxy import use_member_proxy
from sparsemerge.agent.send_barrier import SendBarrier
from sparsemerge.commands.corpus_monitor import CorpusMonitor, monitor_corpus
from sparsemerge.commands.entry_point import parse_positive_integer, run_entry_point
from sparsemerge.commands.scan import add_scan_arguments, run_scan, store_exclusions
from sparsemerge.documents.passage_log import TrainingCorpus
from sparsemerge.errors import (
    BudgetExhaustedError,
    ContractWithdrawnError,
    RunDeclinedError,
    RunReplacedBeforeTrainingError,
    RunReplacedError,
    SparsemergeError,
)
from sparsemerge.privacy.budget import Budget
from sparsemerge.privacy.ledger import lock_ledger, release_unknown_budget, store_own_budget
from sparsemerge.run_directory import create_run_directory, get_run_directory, is_member_directory

logger = logging.getLogger("sparsemerge.commands.train")  # __name__ is "__main__" under torchrun.


def create_parser() -> argparse.ArgumentParser:
    """Returns the command's parser."""
    parser = argparse.ArgumentParser(
        prog="sparsemerge-train",
        description="Train on this member's contracts until the run finishes. It may be stopped and restarted freely.",
        epilog="On several GPUs: torchrun --standalone --nproc-per-node gpu --no-python sparsemerge-train FLAGS. "
        "Exit codes: 0 result delivered, 1 failure, 2 invalid command line, 4 member revoked, 5 result undecided, "
        "130 interrupted.",
    )
    add_scan_arguments(parser)
    add_run_arguments(parser)
    parser.add_argument("--follow", action="store_true", help="when a run ends, wait for the next one and join it")
    parser.add_argument(
        "--resume",
        action="store_true",
        help="for a service: stay with the run of the previous start even after it has ended, unless --follow is given",
    )
    budget = parser.add_mutually_exclusive_group()
    budget.add_argument(
        "--epsilon", type=float, help="train with differential privacy, within this budget over all runs"
    )
    budget.add_argument(
        "--no-epsilon",
        action="store_true",
        help="declare that this member has never passed --epsilon, if its privacy ledger does not record that",
    )
    parser.add_argument(
        "--distinct-contracts",
        action="store_true",
        help='for privacy, declare that each document, and each line without the field "contract", is another contract',
    )
    add_model_arguments(parser)
    parser.add_argument(
        "--gradient-accumulation-steps",
        type=parse_positive_integer,
        default=1,
        metavar="N",
        help="batches per optimizer step (default: 1)",
    )
    return parser


def add_directory_argument(parser: argparse.ArgumentParser) -> None:
    """Adds --directory."""
    parser.add_argument(
        "--directory",
        type=Path,
        default=os.environ.get("SPARSEMERGE_MEMBER_DIRECTORY") or "member",
        help="directory that `sparsemerge member join` created (default: $SPARSEMERGE_MEMBER_DIRECTORY, or member)",
    )


def add_run_arguments(parser: argparse.ArgumentParser) -> None:
    """Adds --directory and --run."""
    add_directory_argument(parser)
    parser.add_argument(
        "--run",
        "--experiment",  # torchrun takes --run for an abbreviation of its own flag.
        dest="experiment",
        default="",
        metavar="NAME",
        help="an experiment (default: the production run)",
    )


def add_model_arguments(parser: argparse.ArgumentParser) -> None:
    """Adds --batch-size and the flags that ModelOptions.from_arguments reads."""
    parser.add_argument("--base-model", help="local copy of the run's base model (default: download it by name)")
    add_hardware_arguments(parser)
    parser.add_argument(
        "--batch-size", type=parse_positive_integer, metavar="N", help="sequences per batch (default: the operator's)"
    )


def add_hardware_arguments(parser: argparse.ArgumentParser) -> None:
    """Adds the flags of ModelOptions other than --base-model."""
    parser.add_argument("--device", choices=("auto", "cuda", "cpu"), default="auto", help="(default: a GPU if usable)")
    parser.add_argument(
        "--precision",
        choices=("auto", "bfloat16", "float32"),
        default="auto",
        help="dtype of the base model (default: bfloat16 if it is fast here and preserves the model's predictions)",
    )
    parser.add_argument("--load-in-4bit", action="store_true", help="quantize the base model; needs bitsandbytes")
    parser.add_argument("--gradient-checkpointing", action="store_true", help="recompute activations to save memory")


def run_trainer() -> None:
    """Runs the trainer that the command line describes."""
    arguments = create_parser().parse_args()
    is_scan = arguments.scan_only or arguments.print_text
    if is_scan and (arguments.epsilon is not None or arguments.no_epsilon):
        raise SparsemergeError("a scan does not store --epsilon or --no-epsilon; pass it when you start training")
    if not is_scan:
        if not is_member_directory(arguments.directory):  # A join must not complete between here and the training.
            run_preflight(arguments.directory, arguments.experiment)
        use_member_proxy(arguments.directory)
    uses_run_directory = not is_scan or (is_member_directory(arguments.directory) and not arguments.print_text)
    if (
        uses_run_directory
        and arguments.experiment
        and not get_run_directory(arguments.directory, arguments.experiment).exists()
    ):
        run_preflight(arguments.directory, arguments.experiment)  # A mistyped name must not leave a directory.
    if is_scan:
        run_scan(arguments)
        return
    run_directory = create_run_directory(arguments.directory, arguments.experiment)
    barrier = SendBarrier(run_directory)
    if int(os.environ.get("WORLD_SIZE", 1)) == 1 or os.environ.get("RANK", "0") == "0":
        _store_restrictions(arguments, run_directory, barrier)
    _train_in_runs(arguments, barrier)


def _store_restrictions(arguments: argparse.Namespace, run_directory: Path, barrier: SendBarrier) -> None:
    """Precedes the import of PyTorch, during which the trainer may be killed, and the start of the agent."""
    with contextlib.ExitStack() as resources:
        resources.callback(acquire_trainer_lock(run_directory).release)
        barrier.begin_scan()  # A contract may have been withdrawn since the last start.
        if arguments.epsilon is not None or arguments.no_epsilon:
            resources.callback(lock_ledger(arguments.directory).release)
        if arguments.epsilon is not None:
            store_own_budget(arguments.directory, Budget(arguments.epsilon))
        elif arguments.no_epsilon:
            release_unknown_budget(arguments.directory)
        store_exclusions(arguments, is_training=True)


def _train_in_runs(arguments: argparse.Namespace, barrier: SendBarrier) -> None:
    # A scan does not need PyTorch, whose import takes seconds.
    from sparsemerge.commands.run_selection import RunSelection
    from sparsemerge.member import Member
    from sparsemerge.training import processes
    from sparsemerge.training.contract_training import train_on_corpus
    from sparsemerge.training.language_model import ModelOptions
    from sparsemerge.training.trainer_cache import TrainerCache

    # Only the main process has a selection and a monitor.
    selections: list[RunSelection] = []
    monitors: list[CorpusMonitor] = []
    run_id = ""

    def train_until_withdrawal(member: Member, run: Run, trainer_cache: TrainerCache) -> bool:
        """Returns whether `run` has finished."""
        with (
            contextlib.suppress(ContractWithdrawnError),
            contextlib.closing(TrainingCorpus(member.run_directory / "corpus.sqlite")) as corpus,
        ):
            train_on_corpus(
                member,
                run,
                corpus,
                monitors[0] if monitors else None,
                lambda: selections[0].record_training(),
                ModelOptions.from_arguments(arguments),
                arguments.batch_size,
                arguments.gradient_accumulation_steps,
                arguments.epsilon is not None,
                arguments.distinct_contracts,
                trainer_cache,
            )
            return True
        return False

    def train_in_run(member: Member) -> None:
        nonlocal run_id
        with contextlib.ExitStack() as resources:
            member.announce_preparation()
            adds_files = not run_id or member.get_status().get("run_id", run_id) != run_id
            file_keys = monitors[0].file_keys if monitors and not adds_files else None
            used_file_keys = monitors[0].used_file_keys if monitors else None
            monitors.clear()
            processes.run_on_main(
                lambda: monitors.append(
                    resources.enter_context(monitor_corpus(arguments, barrier, file_keys, used_file_keys))
                )
            )
            if processes.run_on_main(lambda: selections[0].deliver_without_run()):
                return
            run = member.get_run()
            if not processes.run_on_main(lambda: selections[0].join_run(run)):
                return
            if run.run_id != run_id and not adds_files:
                raise RunReplacedBeforeTrainingError
            run_id, trainer_cache = run.run_id, TrainerCache()
            try:
                while not train_until_withdrawal(member, run, trainer_cache):
                    gc.collect()  # The closed rounds have reference cycles, and copies of the adapter.
                    member.announce_preparation()
                    processes.run_on_main(lambda: monitors[0].end_scan())
            except BudgetExhaustedError:  # The member expects this run's result even without a step.
                processes.run_on_main(lambda: selections[0].record_training())
                raise
            processes.run_on_main(lambda: selections[0].record_result(member.result_version is None))

    with processes.join_process_group():
        if processes.get_rank():
            logging.getLogger("sparsemerge").setLevel(logging.ERROR)
        with Member(arguments.directory, arguments.experiment) as member:
            processes.run_on_main(lambda: member.get_connection().task_flags.append("scanning"))
            processes.run_on_main(
                lambda: selections.append(RunSelection(member.get_connection(), arguments.follow, arguments.resume))
            )
            while True:
                # join_run decides what follows.
                with contextlib.suppress(RunReplacedError, RunDeclinedError, ContractWithdrawnError):
                    train_in_run(member)
                    if not arguments.follow:
                        return
                    logger.info("waiting for the next run")
                    member.wait_for_next_run()
                gc.collect()  # The model has reference cycles, and the next one needs its memory.


def main() -> None:
    """The console script."""
    run_entry_point(run_trainer)


if __name__ == "__main__":
    main()
