"""Summarizes one run as JSON, plots its loss, and writes the tables of where its time went."""

import argparse
import bisect
import collections
import contextlib
import csv
import json
import math
import operator
from collections.abc import Iterable, Iterator
from pathlib import Path

import numpy
from logs import ProcessLog, Record, RunLogs, get_start_time
from matplotlib.figure import Figure
from time_tables import format_tables, list_saved_uploads, list_selections

MEMBER_FIGURES = ("training_fraction", "fastest_step_seconds", "step_count", "saved_count", "peak_rss_bytes")


def compute_quantiles(values: Iterable[float]) -> dict[str, float]:
    """Returns the distribution of `values`, with its mean."""
    levels, array = {"min": 0, "median": 0.5, "p99": 0.99, "max": 1}, list(values)
    figures = {name: numpy.quantile(array, level) for name, level in levels.items()} | {"mean": numpy.mean(array)}
    return {name: round(float(value), 3) for name, value in figures.items()}


def summarize_member(log: ProcessLog, run: RunLogs) -> Record:
    """Returns one member's conditions and MEMBER_FIGURES."""
    conditions, rounds = log.events["member"][0], log.events["round"]
    step_count = sum(record["step_count"] for record in rounds)
    step_seconds = sum(record["step_seconds"] for record in rounds) / step_count
    # On a busy machine, steps can outlast their plan. That time is not training.
    planned_seconds = conditions["step_seconds"] / conditions["speed"] if conditions["step_seconds"] else step_seconds
    training_seconds = step_count * min(step_seconds, planned_seconds)
    return {
        **{key: conditions[key] for key in ("index", "link_mbit", "attack")},
        "speed": round(conditions["speed"], 2),
        # The measured step time, as if the member had a speed of 1.
        "fastest_step_seconds": round(step_seconds * conditions["speed"], 3),
        "start_count": len(log.events["start"]),
        "first_step_seconds": round(get_start_time(rounds[0]) - run.creation_time, 1),
        "training_fraction": round(training_seconds / (run.end_time - run.opening_time), 3),
        "step_count": step_count,
        "token_count": sum(record["token_count"] for record in log.events["submission"]),
        "saved_count": sum(record["outcome"] == "saved" for record in log.events["update resolved"]),
        "peak_rss_bytes": log.get_peak_rss(),
    }


def iterate_step_delays(log: ProcessLog) -> Iterator[float]:
    """Yields the seconds from the end of each round's steps until the member has the preview of their first update."""

    def find_next(records: list[Record], key: str, minimum: float) -> Record:
        return records[bisect.bisect_left(records, minimum, key=operator.itemgetter(key))]

    saved_rounds = {record["round"] for record in list_saved_uploads(log)}
    selections = [record for record in list_selections(log) if record["round"] in saved_rounds]
    selections.sort(key=operator.itemgetter("time"))
    for record in log.events["round"]:
        with contextlib.suppress(IndexError):  # The run has ended first.
            acceptance = find_next(log.events["delta accepted"], "time", record["time"])
            selection = find_next(selections, "time", acceptance["time"])
            yield find_next(log.events["preview verified"], "version", selection["round"])["time"] - record["time"]


def create_report(run: RunLogs, target_loss: float) -> Record:
    """Times are relative to `run create`, unless their name says otherwise."""
    losses = {record["version"]: round(record["loss"], 4) for record in run.operator.events["loss"]}
    rows = [summarize_member(log, run) for log in run.members if log.events["round"]]
    times = {version: record["time"] - run.opening_time for version, record in run.publications.items()}
    target_seconds = [round(times[version], 1) for version in times if losses.get(version, math.inf) <= target_loss]
    return {
        "verify_exit_codes": [record["code"] for record in run.operator.events["verify"]],
        "trainer_count": len(rows),
        "opening_seconds": round(run.opening_time - run.creation_time, 1),
        "seconds_from_opening_to_last_version": round(run.end_time - run.opening_time, 1),
        "seconds_from_opening_to_target_loss": min(target_seconds, default=None),
        "base_loss": losses.get(0),
        "final_loss": losses.get(max(times)),
        "token_count": sum(row["token_count"] for row in rows),
        "version_interval_seconds": compute_quantiles(numpy.diff(list(times.values()))),
        "step_delay_seconds": compute_quantiles(delay for log in run.members for delay in iterate_step_delays(log)),
        "upload_outcomes": collections.Counter(
            record["outcome"] or "interrupted" for log in run.members for record in log.events["upload ended"]
        ),
        "server_peak_rss_bytes": {log.name: log.get_peak_rss() for log in run.servers},
        "honest_members": {
            key: compute_quantiles(row[key] for row in rows if not row["attack"]) for key in MEMBER_FIGURES
        },
        "versions": [
            {
                **{key: record[key] for key in ("version", "saved_count", "preview_bytes")},
                "seconds": round(record["time"] - run.creation_time, 1),
                "loss": losses.get(version),
            }
            for version, record in run.publications.items()
        ],
        "members": sorted(rows, key=lambda row: row["index"]),
    }


def plot_loss(report: Record, marks: list[tuple[str, str]], path: Path) -> None:
    """Draws the held-out loss against wall-clock time, with a vertical line for each mark."""
    points = [(0, report["base_loss"]), (report["opening_seconds"] / 60, report["base_loss"])]
    points += [(version["seconds"] / 60, version["loss"]) for version in report["versions"] if version["loss"]]
    figure = Figure(figsize=(8, 4), layout="constrained")
    axes = figure.subplots()
    axes.plot(*zip(*points, strict=True), marker=".", markersize=3, markevery=slice(2, None))
    for seconds, label in [(report["opening_seconds"], "round 1 opens"), *marks]:
        axes.axvline(float(seconds) / 60, color="gray", linestyle=":")
        position = {"transform": axes.get_xaxis_transform(), "rotation": 90, "ha": "right", "va": "top"}
        axes.text(float(seconds) / 60, 0.93, label, fontsize=9, color="dimgray", **position)
    axes.set(xlabel="Minutes since run create", ylabel="Held-out loss (nats per token)", xlim=(0, None))
    axes.set_title(f"{len(report['members'])} members; one point per evaluated version")
    figure.savefig(path, dpi=110)


def write_member_rows(rows: list[Record], path: Path) -> None:
    """Writes the members' figures as CSV."""
    with path.open("w", newline="") as file:
        writer = csv.DictWriter(file, list(rows[0]), lineterminator="\n")
        writer.writeheader()
        writer.writerows(rows)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+", help="named operator, member-* or after a server")
    parser.add_argument("--target-loss", type=float, default=0, help="report the time to this test loss")
    parser.add_argument("--plot", type=Path, help="image file to write")
    parser.add_argument("--mark", nargs=2, action="append", default=[], metavar=("SECONDS", "LABEL"))
    parser.add_argument("--members-csv", type=Path, help="file to write with one row per member")
    parser.add_argument("--tables", type=Path, help="Markdown file to write with the time of each phase")
    arguments = parser.parse_args()
    run_logs = RunLogs(arguments.directories)
    result = create_report(run_logs, arguments.target_loss)
    if arguments.tables:
        arguments.tables.write_text(format_tables(run_logs))
    if arguments.plot:
        plot_loss(result, arguments.mark, arguments.plot)
    if arguments.members_csv:
        write_member_rows(result["members"], arguments.members_csv)
    print(json.dumps({key: value for key, value in result.items() if key != "members"}))
