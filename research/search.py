"""Prints the next cases of the baselines' searches, and nothing once they are complete.

A search reads only the validation loss of TUNING_SEED. It is complete when, for each setting, a lower and a higher
value than the best case's have been tried. The best case then runs with the other seeds.
"""

import argparse
import collections
import itertools
import math
from pathlib import Path

from research.cases import RESULTS_DIRECTORY, TIMED_WORKLOADS, WORKLOADS, Case, Results, read_results
from sparsemerge.simulation.clock import BASELINE_TRANSFER_SECONDS

SEEDS = (1, 2, 3)
TUNING_SEED = 1
GRIDS: dict[str, list[float]] = {
    "baseline-learning-rate": [float(f"{x}e{power}") for power in range(-5, 0) for x in (1, 1.5, 2.2, 3.3, 4.7, 6.8)],
    "baseline-server-step": [0, 0.25, 0.35, 0.5, 0.7, 0.9, 1.15, 1.5, 1.9, 2.4, 3, 3.8, 4.8, 6, 7.5, 9.5],
    "baseline-momentum": [0, 0.3, 0.5, 0.65, 0.78, 0.85, 0.9, 0.95, 1],
    "baseline-anneal-fraction": [0, 0.1, 0.2, 0.4, 0.7, 1],
    "baseline-warmup-rounds": [0, 1, 4, 8, 16, 32],
    "baseline-local-divergence": [0, 0.1, 0.2],
    "baseline-adam-beta1": [0, 0.5, 0.8, 0.9],
    "local-steps": [1, 2, 4, 6, 8, 12, 16, 24, 32, 48, 64, 96, 128],
    "baseline-own-delta-factor": [0, 0.5, 1, 1.5, 2, 3],
    "baseline-batch-size": [1, 2, 4, 8, 16, 32, 64],
}
RATE, STEP, MOMENTUM, ANNEAL, WARMUP, _, BETA1, LOCAL_STEPS, OWN_DELTA, BATCH_SIZE = GRIDS
# The settings of a stage are searched once those of the stage before are bracketed.
# dense-whitened takes the schedule of dense averaging.
STAGES = {
    "dense": ([RATE, STEP], [ANNEAL, WARMUP]),
    "diloco": ([RATE, STEP, MOMENTUM], [ANNEAL, WARMUP]),
    "dense-whitened": ([RATE, STEP], []),
}
# On the clock, the round length is a setting too.
TIMED_STAGES = {
    "diloco": ([RATE, STEP, MOMENTUM, LOCAL_STEPS], [ANNEAL, WARMUP, BETA1]),
    "diloco-overlap": ([RATE, STEP, MOMENTUM, LOCAL_STEPS, OWN_DELTA], [ANNEAL, WARMUP, BETA1]),
    "centralized": ([RATE, BATCH_SIZE], [ANNEAL]),
}
# The first case of a search without results. That of any other baseline is run by hand.
INITIAL_DILOCO_FLAGS = f"{RATE}=0.001 {STEP}=1.15 {MOMENTUM}=0.78 {ANNEAL}=0.4 {WARMUP}=1 {BETA1}=0.8"
INITIAL_CENTRALIZED_FLAGS = f"{RATE}=0.001 {BATCH_SIZE}=8 {ANNEAL}=0.7"
# About the tokens of a run that lasts a third of the workload's duration.
CENTRALIZED_TOKENS = {"quick": 2.15e6, "scale": 12.9e6, "long": 6.4e6, "tokens": 6.8e6, "many-rounds": 10e6}


def get_stages(workload: str) -> dict[str, tuple[list[str], list[str]]]:
    """Returns the searched settings of each of the workload's baselines."""
    if workload == "ten-minutes":  # Its round length is given.
        return {"diloco": STAGES["diloco"]}
    return TIMED_STAGES if workload in TIMED_WORKLOADS else STAGES


def get_validation_losses(results: Results, workload: str, baseline: str) -> dict[Case, float]:
    """Returns the validation loss of each case of one search. That of a diverged run is infinite.

    The search is at the longest duration that has several cases.
    """
    losses = {
        case: row["validation_loss"] or math.inf
        for case, row in results.items()
        if (case.workload, case.get_value("baseline"), case.get_value("seed")) == (workload, baseline, str(TUNING_SEED))
    }
    counts = collections.Counter(case.get_value("duration-seconds") for case in losses)
    duration = max(counts, key=lambda value: (counts[value] > 1, float(value or 0)), default="")
    return {case: loss for case, loss in losses.items() if case.get_value("duration-seconds") == duration}


def has_shortest_overlapped_round(case: Case) -> bool:
    """Returns whether the transfers set the round length, so that fewer local steps would change nothing."""
    if case.get_value("baseline") != "diloco-overlap":
        return False
    return float(case.get_value(LOCAL_STEPS)) * float(case.get_value("step-seconds")) <= BASELINE_TRANSFER_SECONDS


def list_edges(best: Case, losses: dict[Case, float], names: list[str]) -> list[tuple[str, float]]:
    """Returns the name and next grid value for each side of a setting of `best` on which no value has been tried."""
    edges = []
    for name in names:
        value = float(best.get_value(name))
        for direction in (-1, 1):
            if (name, direction) == (LOCAL_STEPS, -1) and has_shortest_overlapped_round(best):
                continue
            beyond = [item for item in GRIDS[name][::direction] if direction * (item - value) > 0]
            if beyond and all(direction * (float(case.get_value(name)) - value) <= 0 for case in losses):
                edges.append((name, beyond[0]))
    return edges


def list_edge_cases(best: Case, losses: dict[Case, float], names: list[str]) -> list[Case]:
    """Returns the neighbor of `best` for each result of list_edges."""
    return [best.replace_value(name, value) for name, value in list_edges(best, losses, names)]


def combine_improvements(best: Case, losses: dict[Case, float]) -> Case:
    """Returns `best` with each change of one setting that lowered the loss in every pair of cases that tried it."""
    combined = best
    for name, grid in GRIDS.items():
        cases = [case for case in losses if case.get_value(name) == best.get_value(name)]
        for value in grid:
            pairs = [(case, other) for case in cases if (other := case.replace_value(name, value)) in losses]
            if pairs and all(losses[other] < losses[case] for case, other in pairs):
                combined = combined.replace_value(name, value)
    return combined


def list_initial_cases(workload: str, baseline: str) -> list[Case]:
    """Returns the first case of a search, if it has a default one."""
    case = Case(workload, ())
    if baseline == "diloco":
        flags = INITIAL_DILOCO_FLAGS + ("" if case.get_value(LOCAL_STEPS) else f" {LOCAL_STEPS}=32")
    elif baseline == "centralized" and workload in CENTRALIZED_TOKENS:
        flags = f"{INITIAL_CENTRALIZED_FLAGS} baseline-tokens={CENTRALIZED_TOKENS[workload]:.0f}"
    else:
        return []
    return [Case.from_text(f"{case} baseline={baseline} seed={TUNING_SEED} {flags}")]


def list_next_cases(results: Results, workload: str, baseline: str) -> list[Case]:
    """Returns the cases of one search that can run next, independently of each other."""
    if not (losses := get_validation_losses(results, workload, baseline)):
        return list_initial_cases(workload, baseline)
    best = min(losses, key=losses.__getitem__)
    repeats = [best.replace_value("seed", seed) for seed in SEEDS]
    if baseline == "diloco" and workload not in TIMED_WORKLOADS:
        repeats.append(best.replace_value("baseline", "diloco-2bit"))
    step_sizes, schedules = (list_edge_cases(best, losses, names) for names in get_stages(workload)[baseline])
    for cases in ([combine_improvements(best, losses), *step_sizes], schedules, repeats):
        if pending := [case for case in cases if case not in results]:
            return pending
    return []


def print_next_cases() -> None:
    """Prints the next cases of the searches that the command line selects."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--results", type=Path, default=RESULTS_DIRECTORY / "baselines.jsonl")
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=list(WORKLOADS))
    baselines = list(STAGES | TIMED_STAGES)
    parser.add_argument("--baselines", nargs="+", choices=baselines, default=baselines)
    arguments = parser.parse_args()
    results = read_results([arguments.results] if arguments.results.exists() else [])
    for workload, baseline in itertools.product(arguments.workloads, arguments.baselines):
        for case in list_next_cases(results, workload, baseline) if baseline in get_stages(workload) else []:
            print(case)


if __name__ == "__main__":
    print_next_cases()
