"""Builds and formats the result of a simulation. docs/simulator.md lists the keys."""

import dataclasses
import json
import statistics
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from sparsemerge.errors import SparsemergeError
from sparsemerge.simulation.experiment import Experiment
from sparsemerge.simulation.options import BASELINE_NAMES, SimulationOptions
from sparsemerge.simulation.privacy import describe_privacy

FORMAT_VERSION = 1
# A baseline is comparable with a sparse run only if these options are equal.
WORKLOAD_OPTIONS = (
    *("members", "rounds", "seed", "task", "base_model", "rank", "local_steps", "compute_spread", "size_spread"),
    *("batch_size", "sequence_length", "evaluation_tokens", "hostile", "contract_limit", "canaries"),
    *("step_seconds", "duration_seconds", "slow_large_members"),
)
# Twice the change of the loss that the precision rule allows.
INITIAL_LOSS_TOLERANCE = 0.02


def get_report_key(baseline_name: str) -> str:
    """Returns the key under which the report holds a baseline."""
    return baseline_name.replace("-", "_")


def _join_names(data: str | Path | Sequence[str | Path]) -> str:
    return ", ".join(Path(path).name for path in ([data] if isinstance(data, str | Path) else data))


def read_baselines(path: Path, options: SimulationOptions) -> dict[str, Any]:
    """Returns the baselines of an earlier report with the same workload."""
    try:
        report = json.loads(path.read_text())
        values = {name: report["options"].get(name, getattr(SimulationOptions, name)) for name in WORKLOAD_OPTIONS}
        data_name = _join_names(report["options"]["data"])
    except (ValueError, KeyError, TypeError) as error:
        raise SparsemergeError(f"{path} is not the --json output of sparsemerge-simulate: {error!r}") from error
    for name, value in values.items():
        if value != getattr(options, name):
            raise SparsemergeError(f"{path} has {name} {value}, but this run has {getattr(options, name)}")
    if data_name != (expected_name := _join_names(options.data)):
        raise SparsemergeError(f"{path} has data {data_name}, but this run has {expected_name}")
    return {key: report[key] for key in map(get_report_key, BASELINE_NAMES) if key in report}


def check_initial_loss(path: Path, initial_loss: float) -> None:
    """Refuses an earlier report whose baselines started from another loss."""
    expected = json.loads(path.read_text())["initial_loss"]
    if not abs(initial_loss - expected) <= INITIAL_LOSS_TOLERANCE:
        raise SparsemergeError(
            f"{path} has initial_loss {expected:.3f}, but this run has {initial_loss:.3f}, so the data or --precision "
            "differs; train the baselines again"
        )


def create_report(
    experiment: Experiment, initial: dict[str, float], sparse: dict[str, Any] | None, baselines: dict[str, Any]
) -> dict[str, Any]:
    """Combines the arms. Losses without a split in their name are on the test split."""
    report: dict[str, Any] = {
        "format_version": FORMAT_VERSION,
        "parameter_count": len(experiment.initial_values),
        "initial_loss": initial["loss"],
        **{f"{name}_loss": baseline["loss"] for name, baseline in baselines.items()},
    }
    if sparse:
        report["final_loss"] = sparse["loss"]
        for name, baseline in baselines.items():
            for group in ("", "slowest_quarter_", "smallest_quarter_"):
                key = f"{group}loss"
                improvement = initial[key] - baseline[key]
                ratio_name = f"{group}gain_ratio" if name == "dense" else f"{name}_{group}gain_ratio"
                report[ratio_name] = (initial[key] - sparse[key]) / improvement if improvement > 0 else None
        report |= _summarize_cluster(experiment, sparse)
        report["sparse"] = {key: value for key, value in sparse.items() if key not in ("status", "charges")}
    options = json.loads(json.dumps(dataclasses.asdict(experiment.options), default=str))
    return {**report, "initial": initial, **baselines, "options": options, "dtype": str(experiment.workers.dtype)}


def format_report(report: dict[str, Any]) -> str:
    """Returns the report's numbers, one per line."""
    numbers = {key: value for key, value in report.items() if isinstance(value, int | float)}
    return "\n".join(f"{key:36} {round(value, 4)}" for key, value in numbers.items() if key != "format_version")


def _summarize_cluster(experiment: Experiment, sparse: dict[str, Any]) -> dict[str, Any]:
    options, parameter_count = experiment.options, len(experiment.initial_values)
    statuses = {status["name"]: status for status in sparse["status"]["members"]}
    members = [
        {
            "name": member.name,
            "hostile": member.is_hostile,
            "step_count": round(sparse["step_counts"][member.index] / len(sparse["curve"])),
            "contract_count": member.contract_count,
            "inclusion_rate": statuses[member.name]["saved_count"] / len(sparse["curve"]),
            **{key: statuses[member.name].get(key) for key in ("state", "state_reason", "longest_missed_streak")},
        }
        for member in experiment.members
    ]
    honest = [member for member in members if not member["hostile"]]
    suspended = [member for member in members if member["state"] == "suspended"]
    limited = [member for member in members if member["name"] in sparse["weight_limited_members"]]
    upload_bytes = max(point["upload_bytes_max"] for point in sparse["curve"])
    download_bytes = statistics.median(point["download_bytes"] for point in sparse["curve"])
    worker_count = experiment.workers.worker_count * options.machine_count
    return {
        "upload_bytes_max": upload_bytes,
        "upload_compression": 4 * parameter_count / upload_bytes,
        "download_bytes_median": download_bytes,
        "download_bits_per_parameter": 8 * download_bytes / parameter_count,
        "inclusion_rate_min": min(member["inclusion_rate"] for member in honest),
        "longest_missed_streak": max(member["longest_missed_streak"] for member in honest),
        "suspended_honest_count": sum(not member["hostile"] for member in suspended),
        "suspended_hostile_count": sum(member["hostile"] for member in suspended),
        "weight_limited_honest_count": sum(not member["hostile"] for member in limited),
        "weight_limited_hostile_count": sum(member["hostile"] for member in limited),
        "pause_count": sparse["curve"][-1]["pause_count"],
        "modeled_seconds": sparse["curve"][-1]["modeled_seconds"],
        **sparse["charges"],
        "seconds": sparse["curve"][-1]["seconds"],
        "tokens_per_worker_second": sparse["token_count"]
        / (worker_count * sum(point["training_seconds"] for point in sparse["curve"])),
        "refusals": sparse["status"]["refusals"],
        "privacy": describe_privacy(options, sparse["status"]["runs"][-1]["settings"], sparse["curve"]),
        "run_settings": sparse["status"]["runs"][-1]["settings"],
        "members": members,
    }
