"""`sparsemerge-evaluate`: measures a run's versions, or saved adapters, on held-out files and tasks.

`sparsemerge run follow` selects, downloads and verifies the versions, and stores and assesses the curve.
"""

import argparse
import contextlib
import dataclasses
import hashlib
import json
import logging
import math
import os
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure

from sparsemerge.agent.binary import find_binary
from sparsemerge.agent.proxy import use_member_proxy
from sparsemerge.commands.entry_point import parse_positive_integer, run_entry_point
from sparsemerge.commands.scan import add_scan_arguments, open_corpus, run_scan
from sparsemerge.commands.train import add_hardware_arguments
from sparsemerge.documents.corpus import Corpus
from sparsemerge.errors import SparsemergeError
from sparsemerge.tasks.adapter_comparison import (
    compare_adapter,
    encode_comparisons,
    find_member_adapter,
    format_comparisons,
    list_scores,
    report_scores,
)
from sparsemerge.tasks.scoring import SCORING_VERSION, TaskEvaluator
from sparsemerge.tasks.task_file import Task, read_tasks
from sparsemerge.training.base_model import use_base_model
from sparsemerge.training.contract_training import sample_examples
from sparsemerge.training.examples import ExampleEncoder
from sparsemerge.training.language_model import ModelOptions
from sparsemerge.training.run_record import RunRecord
from sparsemerge.training.saved_adapter import load_saved_trainer, read_plain_values
from sparsemerge.training.settings import list_record_kinds

logger = logging.getLogger(__name__)


def create_parser() -> argparse.ArgumentParser:
    """Returns the command's parser."""
    parser = argparse.ArgumentParser(
        prog="sparsemerge-evaluate",
        description="Follow a run until it ends, and measure it on held-out files and tasks that no member trains on. "
        "`sparsemerge status` and the status page show the curves. It may be stopped and restarted freely. "
        "With --adapter or --report, score saved adapters on the tasks instead.",
    )
    add_scan_arguments(parser, requires_data=False)
    parser.add_argument("--tasks", type=Path, metavar="FILE", help="JSON Lines with type, prompt and answer")
    saved = parser.add_mutually_exclusive_group()
    saved.add_argument(
        "--adapter", type=Path, action="extend", nargs="+", metavar="DIRECTORY", help="score these, without a cluster"
    )
    saved.add_argument(
        "--report",
        type=Path,
        metavar="MEMBER_DIRECTORY",
        help="score this member's adapter, and send the operator each task's name and its two mean scores",
    )
    parser.add_argument("--json", action="store_true", help="print one line of JSON for each saved adapter")
    parser.add_argument(
        "--cluster",
        type=Path,
        help="cluster directory (default: $SPARSEMERGE_CLUSTER, or cluster)",
    )
    parser.add_argument(
        "--run",
        default="",
        help="name or id of the run; with --report, an experiment's name or an id (default: the production run)",
    )
    parser.add_argument("--plot", type=Path, metavar="FILE", help="PNG file (default: CLUSTER/evaluations/RUN.png)")
    parser.add_argument(
        "--evaluation-tokens",
        type=parse_positive_integer,
        default=32768,
        metavar="N",
        help="largest sample of --data on which each version is measured (default: %(default)s)",
    )
    parser.add_argument("--base-model", help="local copy of the run's base model (default: download it by name)")
    add_hardware_arguments(parser)
    return parser


class AdapterEvaluator:
    """Measures the successive versions in `directory` on `tasks`, and their loss on one sample of `corpus`.

    The sample is the same after a restart. Without a corpus, the loss is that of the tasks' correct answers.
    """

    def __init__(
        self, directory: Path, corpus: Corpus | None, tasks: list[Task], options: ModelOptions, token_count: int
    ) -> None:
        self._directory = directory
        self._trainer, tokenizer, settings, self._layout = load_saved_trainer(directory, options)
        self._tasks = TaskEvaluator(tasks, self._trainer.model, tokenizer, settings.objective)
        task_examples = [example for scorer in self._tasks.scorers for example in scorer.list_training_examples()]
        objective, self._examples = settings.objective or "text", task_examples
        if corpus is not None:
            kinds = list_record_kinds(objective)
            keys = sorted(key for kind in kinds for key in corpus.list_all_passages(kind, token_count))
            encoder = ExampleEncoder(tokenizer, settings.sequence_length)
            self._examples = sample_examples(corpus, encoder, keys, token_count)
        if not self._examples:
            raise SparsemergeError(f"--data has too few records of the run's objective {objective!r} for one sequence")
        logger.info("measuring on %d tokens", sum(example.count_targets() for example in self._examples))
        task_texts = [
            [SCORING_VERSION, task.name, task.type, [dataclasses.astuple(item)[1:] for item in task.examples]]
            for task in tasks
        ]
        content = json.dumps([item.input_ids for item in self._examples] + task_texts)
        self._sample = hashlib.sha256(content.encode()).hexdigest()
        with use_base_model(self._trainer.model):
            self._base_loss = self._trainer.compute_mean_loss(self._examples)

    def measure_adapter(self) -> dict[str, Any]:
        """Returns the answer that `sparsemerge run follow` expects."""
        self._layout.load_values(read_plain_values(self._directory, self._layout))
        answer: dict[str, Any] = {"loss": None, "base_loss": self._base_loss, "sample": self._sample}
        if math.isfinite(loss := self._trainer.compute_mean_loss(self._examples)):
            answer |= {"loss": loss, "scores": list_scores(self._tasks.compare_adapter())}
        return answer


def write_plot(curve: dict[str, Any], path: Path) -> None:
    """Replaces `path` with a plot of the loss and the task scores against the training time."""
    points = curve["points"]
    unit, unit_seconds = ("hours", 3600) if points[-1]["trained_seconds"] > 2 * 3600 else ("minutes", 60)
    tasks = points[-1].get("scores", [])
    figure = Figure(figsize=(9, 9 if tasks else 5), layout="constrained")
    axes, *task_axes = figure.subplots(2 if tasks else 1, squeeze=False).flat
    times = [point["trained_seconds"] / unit_seconds for point in points]
    axes.plot(times, [point["loss"] for point in points], marker=".", label="published versions")
    axes.axhline(curve["base_loss"], color="gray", linestyle="--", label="base model")
    axes.set(xlabel=f"Training time ({unit})", ylabel="Loss on the operator's files")
    axes.set_title(curve["advice"].capitalize().replace(": ", ":\n"))
    axes.grid(alpha=0.3)
    axes.legend()
    for axes in task_axes:
        lines = [
            axes.plot(times, [point["scores"][index]["score"] for point in points])[0] for index in range(len(tasks))
        ]
        for task, line in zip(tasks, lines, strict=True):
            axes.axhline(task["base_score"], color=line.get_color(), linestyle="--")
        axes.set(xlabel=f"Training time ({unit})", ylabel="Task score; dashed for the base model")
        axes.legend(lines, [task["task"].replace("$", r"\$") for task in tasks])
    temporary_path = path.with_name(f"{path.name}.new")
    figure.savefig(temporary_path, format="png")
    temporary_path.replace(path)


def _follow_run(arguments: argparse.Namespace, corpus: Corpus | None, tasks: list[Task]) -> int:
    """Answers the requests of `sparsemerge run follow`, and returns its exit code."""
    directory, evaluator, plot_path = arguments.directory / "adapter", None, None
    command = [find_binary(), "run", "follow", directory, f"--cluster={arguments.cluster}"]
    if arguments.run:
        command.append(f"--run={arguments.run}")
    options = ModelOptions.from_arguments(arguments)
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, encoding="utf-8") as process:
        for message in map(json.loads, process.stdout or ()):
            if "version" in message:
                evaluator = evaluator or AdapterEvaluator(
                    directory, corpus, tasks, options, arguments.evaluation_tokens
                )
                print(json.dumps(evaluator.measure_adapter()), file=process.stdin, flush=True)
                continue
            if plot_path is None:
                plot_path = arguments.plot or arguments.cluster / "evaluations" / f"{message['run']}.png"
                logger.info("the plot is in %s", plot_path)
            curve, point = message["curve"], message["curve"]["points"][-1]
            logger.info("version %d: loss %.4f; %s", point["version"], point["loss"], curve["advice"])
            write_plot(curve, plot_path)
    return process.returncode


def _score_saved_adapters(arguments: argparse.Namespace, tasks: list[Task]) -> int:
    """Implements --adapter and --report, and returns the exit code."""
    directories = arguments.adapter or [find_member_adapter(arguments.report, arguments.run)]
    record = RunRecord.read_file(directories[0]) if arguments.report else None
    if arguments.report and not record:
        raise SparsemergeError(f"{directories[0]} has no training.json; run sparsemerge-train until the run finishes")
    if arguments.report:
        use_member_proxy(arguments.report)
    for directory in directories:
        comparisons = compare_adapter(directory, tasks, ModelOptions.from_arguments(arguments))
        table = format_comparisons(directory, tasks, comparisons)
        print(encode_comparisons(directory, comparisons) if arguments.json else table, flush=True)
    if record and record != RunRecord.read_file(directories[0]):
        raise SparsemergeError(f"{directories[0]} was replaced while it was scored, so no scores are sent; try again")
    return report_scores(arguments.report, record, comparisons) if record else 0


def run_evaluation() -> None:
    """Runs the evaluation that the command line describes."""
    parser = create_parser()
    arguments = parser.parse_args()
    is_saved = arguments.adapter or arguments.report
    if is_saved and (arguments.data or not arguments.tasks):
        parser.error("--adapter and --report need --tasks, and take no --data")
    if not arguments.data and (not arguments.tasks or arguments.scan_only or arguments.print_text):
        parser.error("the argument --data is required, unless only --tasks is scored")
    if is_saved and (arguments.cluster or arguments.plot or arguments.scan_only or arguments.print_text):
        parser.error("--adapter and --report take no --cluster, --plot, --scan-only or --print-text")
    if arguments.adapter and arguments.run:
        parser.error("--adapter takes no --run; pass the directory of that run's adapter")
    if arguments.json and not is_saved:
        parser.error("--json needs --adapter or --report; `sparsemerge status --json` has a run's scores")
    arguments.cluster = arguments.cluster or Path(os.environ.get("SPARSEMERGE_CLUSTER") or "cluster")
    tasks = read_tasks(arguments.tasks) if arguments.tasks else []
    if is_saved:
        sys.exit(_score_saved_adapters(arguments, tasks))
    with tempfile.TemporaryDirectory() as directory:
        arguments.directory = Path(directory)
        if arguments.scan_only or arguments.print_text:
            run_scan(arguments)
            return
        with open_corpus(arguments) if arguments.data else contextlib.nullcontext() as corpus:
            sys.exit(_follow_run(arguments, corpus, tasks))


def main() -> None:
    """The console script."""
    run_entry_point(run_evaluation)
