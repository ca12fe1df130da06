"""Prints the learning tables and the tuned baselines, as Markdown."""

import argparse
import dataclasses
import statistics
from pathlib import Path
from typing import Any

from research.cases import RESULTS_DIRECTORY, SPEEDUP_WORKLOADS, TIMED_WORKLOADS, WORKLOADS, Case, Results, read_results
from research.search import SEEDS, get_stages, get_validation_losses, list_edges

# A larger difference between two runs means another split, tokenization or precision.
INITIAL_LOSS_TOLERANCE = 0.002
# A run counts as having a baseline's tokens if it has this share of them.
MINIMUM_TOKEN_SHARE, MAXIMUM_TOKEN_SHARE = 0.9, 1.02
RUN_LENGTH_FLAGS = ("seed", "duration-seconds")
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


def list_default_runs(results: Results, workload: str) -> list[RowsBySeed]:
    """Returns the rows of the product's default settings, for each duration."""
    cases = {
        case.remove_flags("seed") for case in results if case.remove_flags(*RUN_LENGTH_FLAGS) == Case(workload, ())
    }
    return [get_rows(results, case) for case in sorted(cases, key=str)]


def reaches_loss(rows: RowsBySeed, target_rows: RowsBySeed, key: str) -> bool:
    """Returns whether the mean loss of `rows` is at most the target's over the same seeds."""
    if not rows or not rows.keys() <= target_rows.keys():
        return False
    return compute_mean(rows, key) <= compute_mean({seed: target_rows[seed] for seed in rows}, key)


@dataclasses.dataclass(frozen=True)
class TimeToLoss:
    """The modeled time of the run that was chosen on the validation split. `note` says what weakens it."""

    seconds: float
    note: str

    @classmethod
    def from_runs(cls, runs: list[RowsBySeed], target_rows: RowsBySeed) -> "TimeToLoss | None":
        """Of the runs that reach the target's validation loss with the most seeds, chooses the shortest."""
        if not (runs := [rows for rows in runs if reaches_loss(rows, target_rows, "validation_loss")]):
            return None
        rows = min(runs, key=lambda rows: (-len(rows), compute_mean(rows, "modeled_seconds")))
        notes = [f"{len(rows)} of {len(SEEDS)} seeds"] if len(rows) < len(SEEDS) else []
        if not reaches_loss(rows, target_rows, "loss"):
            notes.append(f"not reached on the test split: {compute_mean(rows, 'loss'):.4f}")
        return cls(compute_mean(rows, "modeled_seconds"), f" ({'; '.join(notes)})" if notes else "")


def find_times(results: Results, workload: str) -> dict[str, TimeToLoss]:
    """Returns the time to tuned DiLoCo's loss of each arm that has reached it."""
    diloco = get_rows(results, find_tuned_case(results, workload, "diloco"))
    overlapped = [
        case for case in results if (case.workload, case.get_value("baseline")) == (workload, "diloco-overlap")
    ]
    runs = {
        "DiLoCo": [diloco],
        "overlapped DiLoCo": [get_rows(results, case) for case in overlapped],
        "sparsemerge": list_default_runs(results, workload),
    }
    return {name: time for name in runs if (time := TimeToLoss.from_runs(runs[name], diloco))}


def compute_speedups(times: dict[str, TimeToLoss]) -> dict[str, float]:
    """Returns each baseline's time over the product's."""
    own = times.get("sparsemerge")
    return {name: time.seconds / own.seconds for name, time in times.items() if own and time is not own}


def find_equal_token_run(results: Results, workload: str, baseline_rows: RowsBySeed) -> RowsBySeed:
    """Returns the default run whose token count is closest to the baseline's. Without the clock, they are equal."""
    if workload not in TIMED_WORKLOADS:
        return get_rows(results, Case(workload, ()))
    runs = list_default_runs(results, workload) if baseline_rows else []
    by_share = {compute_mean(rows, "token_count") / compute_mean(baseline_rows, "token_count"): rows for rows in runs}
    shares = [share for share in by_share if MINIMUM_TOKEN_SHARE <= share <= MAXIMUM_TOKEN_SHARE]
    return by_share[min(shares, key=lambda share: abs(share - 1))] if shares else {}


def create_column(results: Results, workload: str) -> dict[str, str]:
    """Returns one workload's cells of the learning table. A cell without results is empty or absent."""
    column = {}
    if diloco := get_rows(results, find_tuned_case(results, workload, "diloco")):
        column["DiLoCo's test loss"] = (
            f"{compute_mean(diloco, 'initial_loss'):.3f} to {compute_mean(diloco, 'loss'):.4f}"
        )
    if workload in TIMED_WORKLOADS:
        times = find_times(results, workload)
        column |= {f"Time of {name}": f"{time.seconds:,.0f} s{time.note}" for name, time in times.items()}
        column |= {f"Speedup over {name}": f"{speedup:.2f}" for name, speedup in compute_speedups(times).items()}
    for baseline in ("diloco", "centralized", "dense-whitened", "dense"):
        rows = get_rows(results, find_tuned_case(results, workload, baseline))
        column[f"Against `{baseline}` at equal tokens"] = format_ratio(
            find_equal_token_run(results, workload, rows), rows
        )
    for case in sorted((case for case in results if case.workload == workload), key=str):
        if attack := case.get_value("attack"):
            name = f"{float(case.get_value('hostile')):.0%} `{attack}` among {case.get_value('members')}, against none"
            honest_case = case.remove_flags("hostile", "attack")
            if not honest_case.remove_flags("members", *RUN_LENGTH_FLAGS).flags:
                column[name] = format_ratio(get_rows(results, case), get_rows(results, honest_case))
        elif case.get_value("baseline") == "alone":
            fractions = [row["better_than_alone_fraction"] for row in get_rows(results, case).values()]
            column["`better_than_alone_fraction`"] = format_values(fractions)
    if counts := [
        row["weight_limited_honest_count"] for run in list_default_runs(results, workload) for row in run.values()
    ]:
        member_count = int(Case(workload, ()).get_value("members"))
        column["Honest members with a limited weight, worst run"] = f"{max(counts) / member_count:.1%}"
    return column


def list_baseline_rows(results: Results) -> list[list[str]]:
    """Returns the outcome of each search."""
    table = []
    for workload in WORKLOADS:
        for baseline, (step_sizes, schedule) in get_stages(workload).items():
            if best := find_tuned_case(results, workload, baseline):
                losses = get_validation_losses(results, workload, baseline)
                edges = dict.fromkeys(name for name, _ in list_edges(best, losses, step_sizes + schedule))
                lists = best.remove_flags("baseline", "seed").flags, edges
                names = [" ".join(items).replace("baseline-", "") for items in lists]
                test_losses = ", ".join(str(row["loss"]) for row in get_rows(results, best).values())
                table.append([workload, baseline, *names, str(len(losses)), test_losses])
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
    for workloads in (list(TIMED_WORKLOADS), [name for name in WORKLOADS if name not in TIMED_WORKLOADS]):
        columns = [create_column(results, workload) for workload in workloads]
        names = dict.fromkeys(name for column in columns for name, cell in column.items() if cell)
        print_table(["", *workloads], [[name, *(column.get(name, "") for column in columns)] for name in names])
    speedups = [compute_speedups(find_times(results, workload)) for workload in SPEEDUP_WORKLOADS]
    for name in speedups[0]:
        if all(name in item for item in speedups):
            print(f"Geometric mean speedup over {name}: {statistics.geometric_mean(x[name] for x in speedups):.2f}\n")
    header = ["Workload", "Baseline", "Best settings", "At an edge", "Settings tried", "Test losses"]
    print_table(header, list_baseline_rows(results))


if __name__ == "__main__":
    print_report()
