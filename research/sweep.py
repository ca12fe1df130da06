"""Runs the cases on standard input, one per line, except those that the results file already has."""

import argparse
import json
import math
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path
from typing import Any

from research.cases import Case, read_results

# An evaluation costs as much as 130 steps.
EVALUATION_INTERVAL = 50
LOSS_KEYS = ("validation_loss", "loss", "slowest_quarter_loss")
REPORT_KEYS = (
    *("upload_compression", "download_bits_per_parameter", "longest_missed_streak"),
    *("suspended_honest_count", "suspended_hostile_count", "better_than_alone_fraction", "epsilon_lower_bound"),
    *("weight_limited_honest_count", "weight_limited_hostile_count"),
    *("pause_count", "map_download_seconds", "probe_seconds", "map_multiplication_seconds", "shrinkage_seconds"),
)


def run_case(case: Case, data_directory: Path, simulator_flags: list[str]) -> dict[str, Any]:
    """Returns the result row of a case. A case with an averaging baseline runs only that baseline."""
    baseline = case.get_value("baseline")
    arm = "sparse" if baseline in ("", "alone") else baseline.replace("-", "_")
    command = [sys.executable, "-m", "sparsemerge.commands.simulate", "--json"]
    command += [f"--evaluation-interval={EVALUATION_INTERVAL if arm == 'sparse' else sys.maxsize}"]
    if arm != "sparse":
        command += ["--baseline-only"]
    command += [f"--{flag}" for flag in case.list_all_flags() if not flag.startswith("data=")]  # Each would be read.
    command += [f"--data={data_directory / case.get_value('data')}"]
    start_time = time.monotonic()
    report = json.loads(subprocess.check_output([*command, *simulator_flags], stdin=subprocess.DEVNULL))
    numbers = {
        **{key: report[arm][key] for key in (*LOSS_KEYS, "token_count")},
        "modeled_seconds": report.get("modeled_seconds") or report[arm]["modeled_seconds"] or math.nan,
        **{f"initial_{key}": report["initial"][key] for key in LOSS_KEYS},
        **{key: report[key] for key in REPORT_KEYS if key in report},
        **{key: value for key, value in report.get("alone", {}).items() if key.endswith("_loss")},
        "round_count": len(report[arm]["curve"]),
        "wall_seconds": round(time.monotonic() - start_time),
    }
    points = [point for point in report[arm]["curve"] if "validation_loss" in point]
    curve = {point["round"]: round_number(point["validation_loss"]) for point in points}
    return {"case": str(case), **{key: round_number(x) for key, x in numbers.items()}, "validation_curve": curve}


def round_number(value: float) -> float | None:
    """JSON has no NaN, so the losses of a diverged run are null."""
    return round(value, 4) if math.isfinite(value) else None


def run_sweep() -> int:
    """Appends one row per finished case, and returns the exit status."""
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Other flags, such as --workers=4, go to the simulator.", allow_abbrev=False
    )
    parser.add_argument("--results", type=Path, required=True, help="JSON Lines file to append to")
    parser.add_argument("--data-directory", type=Path, required=True, help="holds the workloads' data files")
    parser.add_argument("--jobs", type=int, default=1, help="cases that run at the same time")
    arguments, simulator_flags = parser.parse_known_args()
    cases = dict.fromkeys(Case.from_text(line) for line in sys.stdin if line.strip())
    exit_status = 0
    with arguments.results.open("a") as file, ThreadPoolExecutor(arguments.jobs) as threads:
        finished = read_results([arguments.results])
        pending = [case for case in cases if case not in finished]
        futures = {threads.submit(run_case, case, arguments.data_directory, simulator_flags): case for case in pending}
        try:
            for future in as_completed(futures):
                if error := future.exception():
                    print(f"case `{futures[future]}` failed: {error}", file=sys.stderr)
                    exit_status = 1
                else:
                    print(json.dumps(future.result()), file=file, flush=True)
        finally:
            threads.shutdown(cancel_futures=True)
    return exit_status


if __name__ == "__main__":
    sys.exit(run_sweep())
