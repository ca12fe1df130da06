"""Prints the learning table and the tuned baselines, as Markdown."""

import argparse
import statistics
from pathlib import Path
from typing import Any

from research.cases import RESULTS_DIRECTORY, WORKLOADS, Case, Results, read_results
from research.search import GRIDS, SEEDS, STAGES, get_validation_losses, list_edge_cases
from sparsemerge.simulation.options import ATTACK_NAMES

# 60 s of training, and 2 bits for each of 40M parameters each way at 5 Mbit/s.
DILOCO_ROUND_SECONDS = 92
# A larger difference between two runs means another split, tokenization or precision.
INITIAL_LOSS_TOLERANCE = 0.002
TIMED_WORKLOADS = ("many", "steps", "few", "sensitive", "large")
RowsBySeed = dict[int, dict[str, Any]]


def get_rows(results: Results, case: Case | None) -> RowsBySeed:
    """Returns the rows of the seeds with which a case has run."""
    cases = {seed: case.replace_value("seed", seed) for seed in SEEDS if case}
    return {seed: results[seeded] for seed, seeded in cases.items() if seeded in results}


def find_tuned_case(results: Results, workload: str, baseline: str) -> Case | None:
    """Returns the baseline's case with the lowest validation loss."""
    losses = get_validation_losses(results, workload, baseline)
    return min(losses, key=losses.__getitem__, default=None)


def compute_mean(rows: RowsBySeed, key: str) -> float:
    """Returns the mean over the seeds, which is infinite if a run diverged."""
    return statistics.fmean(float("inf") if row[key] is None else row[key] for row in rows.values())


def format_ratio(rows: RowsBySeed, baseline_rows: RowsBySeed, key: str = "loss") -> str:
    """Returns the mean and the range of the improvement ratios of the common seeds."""
    for seed in rows.keys() & baseline_rows.keys():
        if abs(rows[seed]["initial_loss"] - baseline_rows[seed]["initial_loss"]) > INITIAL_LOSS_TOLERANCE:
            raise ValueError(f"`{rows[seed]['case']}` has another initial loss than its baseline; run both again")
    ratios = [
        (rows[seed][f"initial_{key}"] - rows[seed][key]) / (baseline[f"initial_{key}"] - baseline[key])
        for seed, baseline in baseline_rows.items()
        if seed in rows
    ]
    return format_values(ratios)


def format_values(values: list[float]) -> str:
    """Returns the mean of one value per seed, with their range or with the number of seeds if some are missing."""
    if len(values) < len(SEEDS):
        return f"{statistics.fmean(values):.3f} ({len(values)} of {len(SEEDS)} seeds)" if values else ""
    return f"{statistics.fmean(values):.3f} ({min(values):.2f} to {max(values):.2f})"


def find_shortest_run(results: Results, workload: str) -> tuple[int, float] | None:
    """Returns the fewest rounds whose mean test loss over all seeds reaches DiLoCo's, and that run's speedup."""
    diloco = get_rows(results, find_tuned_case(results, workload, "diloco"))
    default = Case(workload, ())
    default_count = int(default.get_value("rounds"))
    for count in sorted({int(case.get_value("rounds")) for case in results}):
        rows = get_rows(results, default if count == default_count else default.replace_value("rounds", count))
        if len(rows) == len(diloco) == len(SEEDS) and compute_mean(rows, "loss") <= compute_mean(diloco, "loss"):
            return count, default_count * DILOCO_ROUND_SECONDS / compute_mean(rows, "modeled_seconds")
    return None


def create_column(results: Results, workload: str) -> dict[str, str]:
    """Returns one workload's cells of the learning table. A cell without results is empty."""

    def get_sparse_rows(flags: str = "") -> RowsBySeed:
        return get_rows(results, Case.from_text(f"{workload} {flags}"))

    cases = [find_tuned_case(results, workload, name) for name in ("dense", "diloco", "dense-whitened")]
    sparse, (dense, diloco, whitened) = get_sparse_rows(), (get_rows(results, case) for case in cases)
    quantized = get_rows(results, cases[1] and cases[1].replace_value("baseline", "diloco-2bit"))
    shortest = find_shortest_run(results, workload)
    return {
        "Test loss": f"{compute_mean(sparse, 'initial_loss'):.3f} to {compute_mean(sparse, 'loss'):.3f}"
        if sparse
        else "",
        "Against dense averaging": format_ratio(sparse, dense),
        "Against DiLoCo": format_ratio(sparse, diloco),
        "Against whitened dense averaging": format_ratio(sparse, whitened),
        "Speedup to DiLoCo's loss": f"{shortest[1]:.2f} ({shortest[0]} rounds)" if shortest else "",
        "Slowest quarter, against dense": format_ratio(sparse, dense, "slowest_quarter_loss"),
        "`compression = 1000`, against dense": format_ratio(get_sparse_rows("set=learning.compression=1000"), dense),
        **{
            f"10% `{name}`, against none": format_ratio(get_sparse_rows(f"hostile=0.1 attack={name}"), sparse)
            for name in ATTACK_NAMES
        },
        "`better_than_alone_fraction`": format_values(
            [row["better_than_alone_fraction"] for row in get_sparse_rows("baseline=alone").values()]
        ),
        "2-bit against float32 DiLoCo": format_ratio(quantized, diloco),
    }


def list_baseline_rows(results: Results) -> list[list[str]]:
    """Returns the outcome of each search."""
    table = []
    for workload in WORKLOADS:
        for baseline, (step_sizes, schedule) in STAGES.items():
            if best := find_tuned_case(results, workload, baseline):
                losses = get_validation_losses(results, workload, baseline)
                edge_note = ", best at the edge" if list_edge_cases(best, losses, step_sizes + schedule) else ""
                test_losses = ", ".join(str(row["loss"]) for row in get_rows(results, best).values())
                table.append(
                    [workload, baseline, *map(best.get_value, GRIDS), f"{len(losses)}{edge_note}", test_losses]
                )
    return table


def print_table(header: list[str], rows: list[list[str]]) -> None:
    """Prints a Markdown table and an empty line."""
    print(*(f"| {' | '.join(row)} |" for row in [header, ["---"] * len(header), *rows]), "", sep="\n")


def print_report() -> None:
    """Prints the tables for the results directory on the command line."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", nargs="?", type=Path, default=RESULTS_DIRECTORY, help="holds *.jsonl results")
    results = read_results(sorted(parser.parse_args().directory.glob("*.jsonl")))
    for case, row in list(results.items()):
        if case.get_value("baseline") == "alone":  # Training alone follows the sparse arm and does not affect it.
            results.setdefault(Case.from_text(str(case).replace("baseline=alone", "")), row)
    columns = [create_column(results, workload) for workload in WORKLOADS]
    print_table(["", *WORKLOADS], [[name, *(column[name] for column in columns)] for name in columns[0]])
    speedups = [run[1] for workload in TIMED_WORKLOADS if (run := find_shortest_run(results, workload))]
    if len(speedups) == len(TIMED_WORKLOADS):
        print(f"Geometric mean speedup of {', '.join(TIMED_WORKLOADS)}: {statistics.geometric_mean(speedups):.2f}\n")
    setting_names = [name.removeprefix("baseline-") for name in GRIDS]
    print_table(["Workload", "Baseline", *setting_names, "Settings tried", "Test losses"], list_baseline_rows(results))


if __name__ == "__main__":
    print_report()
