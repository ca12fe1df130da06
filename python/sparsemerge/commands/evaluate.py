"""`sparsemerge-evaluate`: measures a run's versions on the operator's own held-out files.

`sparsemerge run follow` selects, downloads and verifies the versions, and stores and assesses the curve.
"""

import argparse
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
from sparsemerge.commands.entry_point import parse_positive_integer, run_entry_point
from sparsemerge.commands.scan import add_scan_arguments, open_corpus, run_scan
from sparsemerge.commands.train import add_hardware_arguments
from sparsemerge.documents.corpus import Corpus
from sparsemerge.errors import SparsemergeError
from sparsemerge.training.contract_training import sample_examples
from sparsemerge.training.examples import ExampleEncoder
from sparsemerge.training.language_model import ModelOptions
from sparsemerge.training.saved_adapter import load_saved_trainer, read_plain_values

logger = logging.getLogger("sparsemerge.commands.evaluate")


def create_parser() -> argparse.ArgumentParser:
    """Returns the command's parser."""
    parser = argparse.ArgumentParser(
        prog="sparsemerge-evaluate",
        description="Follow a run until it ends, and measure its loss on held-out files that no member trains on. "
        "`sparsemerge status` and the status page show the curve. It may be stopped and restarted freely.",
    )
    add_scan_arguments(parser)
    parser.add_argument(
        "--cluster",
        type=Path,
        default=os.environ.get("SPARSEMERGE_CLUSTER") or "cluster",
        help="cluster directory (default: $SPARSEMERGE_CLUSTER, or cluster)",
    )
    parser.add_argument("--run", default="", help="name or id of the run (default: the newest run)")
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
    """Measures the successive versions in `directory` on one sample of `corpus`, which is the same after a restart."""

    def __init__(self, directory: Path, corpus: Corpus, options: ModelOptions, token_count: int) -> None:
        self._directory = directory
        self._trainer, tokenizer, settings, self._layout = load_saved_trainer(directory, options)
        objective = settings.objective or "text"
        keys = corpus.list_all_passages(objective, token_count)
        encoder = ExampleEncoder(tokenizer, settings.sequence_length)
        self._examples = sample_examples(corpus, encoder, keys, token_count)
        if not self._examples:
            raise SparsemergeError(f"--data has too few records of the run's objective {objective!r} for one sequence")
        logger.info("measuring on %d tokens", sum(example.count_targets() for example in self._examples))
        self._sample = hashlib.sha256(json.dumps([item.input_ids for item in self._examples]).encode()).hexdigest()
        with self._trainer.model.disable_adapter():
            self._base_loss = self._trainer.compute_mean_loss(self._examples)

    def measure_adapter(self) -> dict[str, Any]:
        """Returns the answer that `sparsemerge run follow` expects."""
        self._layout.load_values(read_plain_values(self._directory, self._layout))
        loss = self._trainer.compute_mean_loss(self._examples)
        return {"loss": loss if math.isfinite(loss) else None, "base_loss": self._base_loss, "sample": self._sample}


def write_plot(curve: dict[str, Any], path: Path) -> None:
    """Replaces `path` with a plot of the loss against the training time."""
    points = curve["points"]
    unit, unit_seconds = ("hours", 3600) if points[-1]["trained_seconds"] > 2 * 3600 else ("minutes", 60)
    figure = Figure(figsize=(9, 5), layout="constrained")
    axes = figure.subplots()
    times = [point["trained_seconds"] / unit_seconds for point in points]
    axes.plot(times, [point["loss"] for point in points], marker=".", label="published versions")
    axes.axhline(curve["base_loss"], color="gray", linestyle="--", label="base model")
    axes.set(xlabel=f"Training time ({unit})", ylabel="Loss on the operator's files")
    axes.set_title(curve["advice"].capitalize().replace(": ", ":\n"))
    axes.grid(alpha=0.3)
    axes.legend()
    temporary_path = path.with_name(f"{path.name}.new")
    figure.savefig(temporary_path, format="png")
    temporary_path.replace(path)


def _follow_run(arguments: argparse.Namespace, corpus: Corpus) -> int:
    """Answers the requests of `sparsemerge run follow`, and returns its exit code."""
    directory, evaluator, plot_path = arguments.directory / "adapter", None, None
    command = [find_binary(), "run", "follow", directory, f"--cluster={arguments.cluster}", f"--run={arguments.run}"]
    options = ModelOptions.from_arguments(arguments)
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, encoding="utf-8") as process:
        for message in map(json.loads, process.stdout or ()):
            if "version" in message:
                evaluator = evaluator or AdapterEvaluator(directory, corpus, options, arguments.evaluation_tokens)
                print(json.dumps(evaluator.measure_adapter()), file=process.stdin, flush=True)
                continue
            if plot_path is None:
                plot_path = arguments.plot or arguments.cluster / "evaluations" / f"{message['run']}.png"
                logger.info("the plot is in %s", plot_path)
            curve, point = message["curve"], message["curve"]["points"][-1]
            logger.info("version %d: loss %.4f; %s", point["version"], point["loss"], curve["advice"])
            write_plot(curve, plot_path)
    return process.returncode


def run_evaluation() -> None:
    """Runs the evaluation that the command line describes."""
    arguments = create_parser().parse_args()
    with tempfile.TemporaryDirectory() as directory:
        arguments.directory = Path(directory)
        if arguments.scan_only or arguments.print_text:
            run_scan(arguments)
            return
        with open_corpus(arguments) as corpus:
            sys.exit(_follow_run(arguments, corpus))


def main() -> None:
    """The console script."""
    run_entry_point(run_evaluation)


if __name__ == "__main__":
    main()
