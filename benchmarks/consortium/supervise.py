"""Runs a command, limits its share of processor time, and records its processor time and memory."""

import argparse
import contextlib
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

# A limited process runs once per period.
PERIOD_SECONDS, LONGEST_SLICE_SECONDS = 0.3, 0.05
PROCESSOR_COUNT = int(os.environ.get("OMP_NUM_THREADS", len(os.sched_getaffinity(0))))
SAMPLE_INTERVAL_SECONDS = 10


def append_event(output_directory: Path, event: str, **fields: Any) -> None:
    """Appends one line to the directory's events.jsonl."""
    output_directory.mkdir(parents=True, exist_ok=True)
    with (output_directory / "events.jsonl").open("a") as file:
        print(json.dumps({"event": event, "time": round(time.time(), 3), **fields}), file=file)


def supervise_command(
    command: Sequence[str | Path],
    output_directory: Path,
    choose_share: Callable[[], float] = lambda: 1,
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
        _run_time_slice(process, choose_share())
    append_event(output_directory, "exit", code=process.returncode, **read_fields())
    return process.returncode


def _run_time_slice(process: subprocess.Popen[bytes], processor_share: float) -> None:
    """Lets the process run, and then stops it until it has used `processor_share` of its OMP_NUM_THREADS processors."""
    start_time, start_cpu_seconds = time.monotonic(), _read_cpu_seconds(process.pid)
    process.send_signal(signal.SIGCONT)
    time.sleep(min(LONGEST_SLICE_SECONDS, PERIOD_SECONDS * processor_share))
    if processor_share < 1:
        process.send_signal(signal.SIGSTOP)
        with contextlib.suppress(OSError):  # send_signal has reaped a process that exited.
            used_seconds = (_read_cpu_seconds(process.pid) - start_cpu_seconds) / PROCESSOR_COUNT
            time.sleep(max(0, start_time + used_seconds / processor_share - time.monotonic()))


def _read_cpu_seconds(process_id: int) -> float:
    """Reads the clock of clock_getcpuclockid(3) on Linux. /proc counts in 10 ms, which is longer than a slice."""
    return time.clock_gettime(~process_id << 3 | 2)


def _read_usage(process_id: int) -> dict[str, float]:
    peak = re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{process_id}/status").read_text())  # Absent after the exit.
    return {
        "cpu_seconds": round(_read_cpu_seconds(process_id), 2),
        "peak_rss_bytes": 1024 * int(peak[1]) if peak else 0,
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True, help="directory for the log and the samples")
    parser.add_argument("command", nargs="+")
    arguments = parser.parse_args()
    sys.exit(supervise_command(arguments.command, arguments.output))
