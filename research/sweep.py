"""Run the experiments of a JSON Lines file, each line holding Experiment fields, and append their results.

Usage: python -m research.sweep BUNDLE EXPERIMENTS RESULTS [--processes N] [--threads N]
"""

import argparse
import functools
import json
import multiprocessing
import time
from pathlib import Path

import torch

from research.experiment import Experiment
from research.federation import run_experiment
from research.model import Bundle, load_bundle


@functools.cache
def _get_bundle(path: Path) -> Bundle:
    return load_bundle(path, torch.device("cuda" if torch.cuda.is_available() else "cpu"))


def _run_line(bundle_path: Path, line: str) -> str:
    settings, start_time = json.loads(line), time.monotonic()
    result = run_experiment(Experiment(**settings), _get_bundle(bundle_path))
    return json.dumps({"settings": settings, **result, "seconds": round(time.monotonic() - start_time)})


def run_sweep() -> None:
    """Run the command line."""
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("bundle", "experiments", "results"):
        parser.add_argument(name, type=Path)
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--threads", type=int, default=1, help="per process")
    arguments = parser.parse_args()
    lines = arguments.experiments.read_text().splitlines()
    pool = multiprocessing.get_context("spawn").Pool(arguments.processes, torch.set_num_threads, (arguments.threads,))
    with pool, arguments.results.open("a") as output:
        for row in pool.imap_unordered(functools.partial(_run_line, arguments.bundle), lines):
            print(row, file=output, flush=True)


if __name__ == "__main__":
    run_sweep()
