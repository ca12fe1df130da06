"""Runs a command, limits its share of processor time, and records its processor time and memory."""

import argparse
import json
import os
import re
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import psutil

TIME_SLICE_SECONDS = 0.2
SAMPLE_INTERVAL_SECONDS = 10


def append_event(output_directory: Path, event: str, **fields: Any) -> None:
    """Appends one line to the directory's events.jsonl."""
    output_directory.mkdir(parents=True, exist_ok=True)
    with (output_directory / "events.jsonl").open("a") as file:
        print(json.dumps({"event": event, "time": round(time.time(), 3), **fields}), file=file)


def supervise_command(
    command: Sequence[str | Path],
    output_directory: Path,
    processor_share: float = 1,
    read_fields: Callable[[], dict[str, Any]] = dict,
) -> int:
    """Returns the command's exit code. Each sample, and the exit event, includes the result of `read_fields`."""
    append_event(output_directory, "start")
    with (output_directory / "process.log").open("a") as log:
        process = subprocess.Popen(command, stdout=log, stderr=log)
    sample_time = 0.0
    while process.poll() is None:
        if time.monotonic() >= sample_time:
            sample_time = time.monotonic() + SAMPLE_INTERVAL_SECONDS
            append_event(output_directory, "sample", **_read_usage(process.pid), **read_fields())
        _run_time_slice(process, processor_share)
    append_event(output_directory, "exit", code=process.returncode, **read_fields())
    return process.returncode


def _run_time_slice(process: subprocess.Popen[bytes], processor_share: float) -> None:
    """Lets the process run, and then stops it until its processor time is `processor_share` of the elapsed time."""
    start_time, start_cpu_seconds = time.monotonic(), _read_cpu_seconds(process.pid)
    time.sleep(TIME_SLICE_SECONDS)
    if processor_share < 1:
        used_seconds = (_read_cpu_seconds(process.pid) - start_cpu_seconds) / len(os.sched_getaffinity(0))
        try:
            process.send_signal(signal.SIGSTOP)
            time.sleep(max(0, start_time + used_seconds / processor_share - time.monotonic()))
        finally:
            process.send_signal(signal.SIGCONT)


def _read_cpu_seconds(process_id: int) -> float:
    return round(sum(psutil.Process(process_id).cpu_times()[:2]), 2)


def _read_usage(process_id: int) -> dict[str, float]:
    peak = re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{process_id}/status").read_text())  # Absent after the exit.
    return {"cpu_seconds": _read_cpu_seconds(process_id), "peak_rss_bytes": 1024 * int(peak[1]) if peak else 0}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True, help="directory for the log and the samples")
    parser.add_argument("command", nargs="+")
    arguments = parser.parse_args()
    sys.exit(supervise_command(arguments.command, arguments.output))
