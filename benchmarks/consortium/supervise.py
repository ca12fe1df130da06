"""Runs a command, and samples the processor time, memory and thread states of the process and its machine."""

import argparse
import collections
import contextlib
import json
import multiprocessing
import os
import re
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import psutil

FORK_CONTEXT = multiprocessing.get_context("fork")
SAMPLE_INTERVAL_SECONDS, STATE_INTERVAL_SECONDS = 10, 0.47


def append_event(output_directory: Path, event: str, **fields: Any) -> None:
    """Appends one line to the directory's events.jsonl."""
    output_directory.mkdir(parents=True, exist_ok=True)
    with (output_directory / "events.jsonl").open("a") as file:
        print(json.dumps({"event": event, "time": round(time.time(), 3), **fields}), file=file)


def supervise_function(function: Callable[[], None], output_directory: Path, agent_id: int | None = None) -> int:
    """Calls `function` in a forked process, and returns its exit code. Also samples the process `agent_id`."""

    def run_with_log() -> None:
        with (output_directory / "process.log").open("a") as log:
            for stream in (sys.stdout, sys.stderr):
                os.dup2(log.fileno(), stream.fileno())
        function()

    append_event(output_directory, "start")
    process = FORK_CONTEXT.Process(target=run_with_log)
    process.start()
    process_ids = {"process": process.pid} | ({"agent": agent_id} if agent_id else {})
    states, sample_time = {name: collections.Counter() for name in process_ids}, 0.0
    while process.is_alive():
        for name, process_id in process_ids.items():
            states[name][_read_state(process_id)] += 1
        if time.monotonic() >= sample_time:
            usage = {name: _read_usage(process_id) | states[name] for name, process_id in process_ids.items()}
            append_event(output_directory, "sample", machine=_read_machine_usage(), **usage)
            sample_time = time.monotonic() + SAMPLE_INTERVAL_SECONDS
        time.sleep(STATE_INTERVAL_SECONDS)  # After an exec, join ignores its timeout.
    append_event(output_directory, "exit", code=process.exitcode)
    return process.exitcode


def _read_state(process_id: int) -> str:
    """Returns whether any thread is in an uninterruptible wait, as during fsync, or else whether any is runnable."""
    letters = set()
    for path in Path(f"/proc/{process_id}/task").glob("*/stat"):
        with contextlib.suppress(OSError):  # The thread has ended.
            letters.add(path.read_text().rpartition(")")[2].split()[0])
    return "disk_count" if "D" in letters else "running_count" if "R" in letters else "sleeping_count"


def _read_machine_usage() -> dict[str, Any]:
    times, interfaces = psutil.cpu_times(), psutil.net_io_counters(pernic=True)
    return {
        "name": os.uname().nodename,
        "total_seconds": round(sum(times), 1),
        "idle_seconds": round(times.idle + times.iowait, 1),
        "steal_seconds": round(times.steal, 1),
        "sent_bytes": max(counters.bytes_sent for name, counters in interfaces.items() if name != "lo"),
    }


def _read_usage(process_id: int) -> dict[str, float]:
    peak = re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{process_id}/status").read_text())  # Absent after the exit.
    return {
        "cpu_seconds": round(sum(psutil.Process(process_id).cpu_times()[:2]), 2),
        "peak_rss_bytes": 1024 * int(peak[1]) if peak else 0,
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True, help="directory for the log and the samples")
    parser.add_argument("command", nargs="+")
    arguments = parser.parse_args()
    sys.exit(supervise_function(lambda: os.execvp(arguments.command[0], arguments.command), arguments.output))
