"""Summarizes the output directories of one run's members, servers and operator as JSON, and plots its loss."""

import argparse
import collections
import csv
import dataclasses
import functools
import json
import math
from collections.abc import Iterable
from datetime import datetime
from pathlib import Path
from typing import Any

import numpy
from link import BYTES_PER_MEGABIT
from matplotlib.figure import Figure
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

Record = dict[str, Any]
MEMBER_FIGURES = ("training_fraction", "fastest_step_seconds", "tokens_per_second", "saved_count", "peak_rss_bytes")


@dataclasses.dataclass
class ProcessLog:
    """The driver's events and the JSON log of one output directory."""

    directory: Path
    records: list[Record]

    @classmethod
    def read_directory(cls, directory: Path) -> "ProcessLog":
        """Gives each log record an `event` and a Unix `time`, as the driver's events have."""
        records = []
        for path in (*directory.glob("events.jsonl"), *directory.glob("*.log")):
            records += [json.loads(line) for line in path.read_text().splitlines() if line.startswith('{"')]
        for record in records:
            if "msg" in record:
                record.update(event=record["msg"], time=datetime.fromisoformat(record["time"]).timestamp())
        return cls(directory, sorted(records, key=lambda record: record["time"]))

    def select_events(self, event: str) -> list[Record]:
        """Returns the records of one kind, oldest first."""
        return [record for record in self.records if record["event"] == event]

    def sum_increments(self, key: str) -> float:
        """Returns the total growth of a counter that starts at 0, and that a restart can reset."""
        values = [0, *(record.get(key, 0) for record in self.records if record["event"] == "sample" or key in record)]
        return float(numpy.diff(values).clip(min=0).sum())

    @functools.cached_property
    def training_curves(self) -> EventAccumulator:
        """A member's TensorBoard scalars."""
        return EventAccumulator(str(next(self.directory.glob("tensorboard/*"))), purge_orphaned_data=False).Reload()

    def get_peak_rss(self) -> int:
        """Returns the largest high-water mark of the resident memory, in bytes."""
        return max((record["peak_rss_bytes"] for record in self.select_events("sample")), default=0)


def compute_quantiles(values: Iterable[float]) -> dict[str, float]:
    """Returns the distribution of `values`, with its mean."""
    levels, array = {"min": 0, "median": 0.5, "p99": 0.99, "max": 1}, list(values)
    figures = {name: numpy.quantile(array, level) for name, level in levels.items()} | {"mean": numpy.mean(array)}
    return {name: round(float(value), 3) for name, value in figures.items()}


def list_saved_rounds(log: ProcessLog) -> set[int]:
    """Returns the rounds for which the agent has a `saved` outcome."""
    return {record["round"] for record in log.select_events("update resolved") if record["outcome"] == "saved"}


def summarize_member(log: ProcessLog, creation_time: float, opening_time: float, end_time: float) -> Record:
    """Returns one member's conditions and MEMBER_FIGURES."""
    speeds = log.training_curves.Scalars("train/tokens_per_second")
    step_seconds = log.sum_increments("training_seconds") / log.sum_increments("step_count")
    conditions = log.select_events("member")[0]
    # On a busy machine, steps can outlast their plan. That time is not training.
    planned_seconds = conditions["step_seconds"] / conditions["speed"] if conditions["step_seconds"] else step_seconds
    training_seconds = log.sum_increments("step_count") * min(step_seconds, planned_seconds)
    return {
        **{key: conditions[key] for key in ("index", "link_mbit", "link_scale", "attack")},
        "speed": round(conditions["speed"], 2),
        # The measured step time, as if the member had a speed of 1.
        "fastest_step_seconds": round(step_seconds * conditions["speed"], 3),
        "start_count": len(log.select_events("start")),
        "first_step_seconds": round(find_first_step(log) - creation_time, 1),
        "training_fraction": round(training_seconds / (end_time - opening_time), 3),
        "tokens_per_second": round(float(numpy.median([speed.value for speed in speeds])), 1),
        "step_count": round(sum(steps.value for steps in log.training_curves.Scalars("train/steps"))),
        "saved_count": len(list_saved_rounds(log)),
        "peak_rss_bytes": log.get_peak_rss(),
    }


def find_first_step(log: ProcessLog) -> float:
    """Returns the Unix time at which the member began its first round."""
    seconds = next(record["training_seconds"] for record in log.records if "training_seconds" in record)
    return log.training_curves.Scalars("train/steps")[0].wall_time - seconds


def create_report(directories: list[Path], target_loss: float) -> Record:
    """Times are relative to `run create`. The earliest first step of any member is taken as the opening of round 1."""
    logs = {directory.name: ProcessLog.read_directory(directory) for directory in directories}
    operator = logs.pop("operator")
    members = [logs.pop(name) for name in list(logs) if name.startswith("member")]
    creation_time, opening_time = operator.select_events("create")[0]["time"], min(map(find_first_step, members))
    publications = [record for log in logs.values() for record in log.select_events("published version")]
    publications.sort(key=lambda record: record["version"])
    losses = {record["version"]: round(record["loss"], 4) for record in operator.select_events("loss")}
    rows = [summarize_member(log, creation_time, opening_time, publications[-1]["time"]) for log in members]
    groups = collections.defaultdict(list)
    for row in rows:
        if not row["attack"]:
            speed_group = "speed<0.5" if row["speed"] < 0.5 else "speed>=0.5"
            for name in ("all", f"link_mbit={row['link_mbit']:g}", speed_group):
                groups[name].append(row)
    times = {record["version"]: record["time"] - opening_time for record in publications}
    target_seconds = [round(times[version], 1) for version in times if losses.get(version, math.inf) <= target_loss]
    link_bytes_per_second = min(row["link_mbit"] / row["link_scale"] for row in rows) * BYTES_PER_MEGABIT
    return {
        "verify_exit_codes": [record["code"] for record in operator.select_events("verify")],
        "opening_seconds": round(opening_time - creation_time, 1),
        "base_loss": losses.get(0),
        "final_loss": losses.get(max(times)),
        "seconds_from_opening_to_target_loss": min(target_seconds, default=None),
        "map_download_seconds": round(operator.select_events("create")[0]["map_bytes"] / link_bytes_per_second, 1),
        "version_interval_seconds": compute_quantiles(numpy.diff(list(times.values()))),
        "versions": [
            {
                **{key: record[key] for key in ("version", "saved_count", "delta_bytes")},
                "seconds": round(record["time"] - creation_time, 1),
                "loss": losses.get(record["version"]),
                "publish_seconds": round(record["prepare_seconds"] + record["commit_seconds"], 2),
            }
            for record in publications
        ],
        "servers": {
            name: {"cpu_seconds": round(log.sum_increments("cpu_seconds"), 1), "peak_rss_bytes": log.get_peak_rss()}
            for name, log in sorted(logs.items())
        },
        "honest_members": {
            name: {"count": len(group)} | {key: compute_quantiles(row[key] for row in group) for key in MEMBER_FIGURES}
            for name, group in sorted(groups.items())
        },
        "members": sorted(rows, key=lambda row: row["index"]),
    }


def plot_loss(report: Record, marks: list[tuple[str, str]], path: Path) -> None:
    """Draws the held-out loss against wall-clock time, with a vertical line for each mark."""
    points = [(0, report["base_loss"]), (report["opening_seconds"] / 60, report["base_loss"])]
    points += [(version["seconds"] / 60, version["loss"]) for version in report["versions"] if version["loss"]]
    figure = Figure(figsize=(8, 4), layout="constrained")
    axes = figure.subplots()
    axes.plot(*zip(*points, strict=True), marker="o", markersize=4, markevery=slice(2, None))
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
    arguments = parser.parse_args()
    result = create_report(arguments.directories, arguments.target_loss)
    if arguments.plot:
        plot_loss(result, arguments.mark, arguments.plot)
    if arguments.members_csv:
        write_member_rows(result["members"], arguments.members_csv)
    print(json.dumps({key: value for key, value in result.items() if key != "members"}))
