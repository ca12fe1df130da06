"""Print the table and draw the curves of docs/learning.md from reports of sparsemerge-simulate.

Each line of REPORTS is a report with two more keys: "case" names its table row, and "workload" names the group of runs
whose baselines it is compared with, seed by seed.

Usage: python -m research.report REPORTS FIGURE --sparse-round-seconds S --dense-round-seconds S
"""

import argparse
import json
import statistics
from collections import defaultdict
from pathlib import Path
from typing import Any

import numpy as np
from matplotlib.figure import Figure

Report = dict[str, Any]
Baselines = dict[tuple[str, int, str], Report]

BASELINE_NAMES = ("dense", "diloco")
ARM_LABELS = {"dense": "dense averaging", "diloco": "dense DiLoCo", "sparse": "sparsemerge"}
PLOTTED_CASE = "200 members"


def compute_ratios(reports: list[Report], baselines: Baselines, name: str, key: str = "loss") -> list[float]:
    """Return each report's improvement of the test loss key over that of the baseline with its workload and seed."""
    return [
        (report["initial"][key] - report["sparse"][key]) / (report["initial"][key] - baseline[key])
        for report in reports
        if (baseline := baselines.get((report["workload"], report["options"]["seed"], name)))
    ]


def format_values(values: list[float], digit_count: int = 3) -> str:
    """Return the mean, and the range of more than one value."""
    if not values:
        return "-"
    value_range = f" ({min(values):.{digit_count}f} to {max(values):.{digit_count}f})" if len(values) > 1 else ""
    return f"{statistics.mean(values):.{digit_count}f}{value_range}"


def print_table(cases: dict[str, list[Report]], baselines: Baselines) -> None:
    """Print one Markdown row per case."""
    print("| Case | Seeds | Test loss | Against dense | Against DiLoCo | Slowest quarter | Smallest quarter ", end="")
    print("| Upload | Download | Suspended hostile | Suspended honest |\n" + "| --- " * 11 + "|")
    for case, reports in cases.items():
        cells = [
            case,
            str(len(reports)),
            format_values([report["final_loss"] for report in reports]),
            *(format_values(compute_ratios(reports, baselines, name)) for name in BASELINE_NAMES),
            format_values(compute_ratios(reports, baselines, "dense", "slowest_quarter_loss")),
            format_values(compute_ratios(reports, baselines, "dense", "smallest_quarter_loss")),
            f"{min(report['upload_compression'] for report in reports):.0f}x",
            f"{statistics.mean(report['download_bits_per_parameter'] for report in reports):.2f}",
            *(
                ", ".join(str(report[f"suspended_{kind}_count"]) for report in reports)
                for kind in ("hostile", "honest")
            ),
        ]
        print(f"| {' | '.join(cells)} |")


def get_curves(reports: list[Report], arm: str) -> tuple[np.ndarray, np.ndarray]:
    """Return the evaluated rounds, and the validation losses as [seed, round]."""
    curves = [
        [(0, report["initial"]["validation_loss"])]
        + [(point["round"], point["validation_loss"]) for point in report[arm]["curve"] if "validation_loss" in point]
        for report in reports
        if arm in report
    ]
    points: np.ndarray = np.array(curves)
    return points[0, :, 0], points[:, :, 1]


def draw_curves(reports: list[Report], round_seconds: dict[str, float], path: Path) -> None:
    """Draw the mean and the range over seeds, and print when each arm reaches the final loss of dense averaging."""
    figure = Figure(figsize=(10, 3.8), layout="constrained")
    round_axes, time_axes = figure.subplots(1, 2, sharey=True)
    target_loss = get_curves(reports, "dense")[1][:, -1].mean()
    for arm, label in ARM_LABELS.items():
        rounds, losses = get_curves(reports, arm)
        for axes, positions in ((round_axes, rounds), (time_axes, rounds * round_seconds[arm] / 3600)):
            axes.plot(positions, losses.mean(0), label=label)
            axes.fill_between(positions, losses.min(0), losses.max(0), alpha=0.25)
        best_losses = np.minimum.accumulate(losses.mean(0))
        reached_round = np.interp(-target_loss, -best_losses, rounds, right=np.nan)
        print(f"{label} reaches validation loss {target_loss:.3f} in round {reached_round:.1f}")
    for axes, axis_label in ((round_axes, "round"), (time_axes, "modeled hours at 40M parameters and 5 Mbit/s")):
        axes.axhline(target_loss, color="gray", linestyle=":")
        axes.set_xlabel(axis_label)
    round_axes.set_ylabel("validation loss")
    time_axes.legend()
    figure.savefig(path, dpi=100)


def write_report() -> None:
    """Run the command line."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reports", type=Path)
    parser.add_argument("figure", type=Path)
    parser.add_argument("--sparse-round-seconds", type=float, required=True)
    parser.add_argument("--dense-round-seconds", type=float, required=True)
    arguments = parser.parse_args()

    reports = [json.loads(line) for line in arguments.reports.read_text().splitlines()]
    cases: dict[str, list[Report]] = defaultdict(list)
    baselines: Baselines = {}
    for report in reports:
        if "sparse" in report:
            cases[report["case"]].append(report)
        for name in set(BASELINE_NAMES) & report.keys():
            baselines[report["workload"], report["options"]["seed"], name] = report[name]
    print_table(cases, baselines)
    round_seconds = dict.fromkeys(BASELINE_NAMES, arguments.dense_round_seconds)
    round_seconds["sparse"] = arguments.sparse_round_seconds
    draw_curves([report for report in reports if report["case"] == PLOTTED_CASE], round_seconds, arguments.figure)


if __name__ == "__main__":
    write_report()
