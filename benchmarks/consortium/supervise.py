"""Runs a command, limits its share of processor time, and records its processor time and memory."""

import argparse
import json
import multiprocessing
import os
import re
import signal
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

# A limited process runs at most once per period. Shorter slices would be spent mostly on refilling the caches.
PERIOD_SECONDS, SHORTEST_SLICE_SECONDS, LONGEST_SLICE_SECONDS = 0.3, 0.007, 0.05
FORK_CONTEXT = multiprocessing.get_context("fork")
SAMPLE_INTERVAL_SECONDS = 10


def append_event(output_directory: Path, event: str, **fields: Any) -> None:
    """Appends one line to the directory's events.jsonl."""
    output_directory.mkdir(parents=True, exist_ok=True)
    with (output_directory / "events.jsonl").open("a") as file:
        print(json.dumps({"event": event, "time": round(time.time(), 3), **fields}), file=file)


def supervise_function(
    function: Callable[[], None],
    output_directory: Path,
    choose_share: Callable[[], float] = lambda: 1,
    read_fields: Callable[[], dict[str, Any]] = dict,
) -> int:
    """Calls `function` in a forked process, and returns its exit code. Events include the result of `read_fields`.

    After each time slice the process is stopped until all its threads have used `choose_share()` of one processor.
    """

    def run_with_log() -> None:
        with (output_directory / "process.log").open("a") as log:
            for stream in (sys.stdout, sys.stderr):
                os.dup2(log.fileno(), stream.fileno())
        function()

    append_event(output_directory, "start")
    process = FORK_CONTEXT.Process(target=run_with_log)
    process.start()
    sample_time = resume_time = cpu_seconds = 0.0
    while process.is_alive():
        if time.monotonic() >= sample_time:
            sample_time = time.monotonic() + SAMPLE_INTERVAL_SECONDS
            append_event(output_directory, "sample", **_read_usage(process.pid), **read_fields())
        share, previous_cpu_seconds = choose_share(), cpu_seconds
        # A late wake-up is compensated, but an idle process accumulates no credit.
        resume_time = max(resume_time, time.monotonic() - LONGEST_SLICE_SECONDS)
        _run_time_slice(process.pid, share)
        cpu_seconds = _read_cpu_seconds(process.pid)
        resume_time += (cpu_seconds - previous_cpu_seconds) / share if share < 1 else 0
        time.sleep(max(0, resume_time - time.monotonic()))
    append_event(output_directory, "exit", code=process.exitcode, **read_fields())
    return process.exitcode


def _run_time_slice(process_id: int, processor_share: float) -> None:
    os.kill(process_id, signal.SIGCONT)
    time.sleep(min(LONGEST_SLICE_SECONDS, max(SHORTEST_SLICE_SECONDS, PERIOD_SECONDS * processor_share)))
    if processor_share < 1:
        os.kill(process_id, signal.SIGSTOP)
        # The clock of a running thread is up to one scheduler tick behind.
        os.waitid(os.P_PID, process_id, os.WSTOPPED | os.WEXITED | os.WNOWAIT)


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
    sys.exit(supervise_function(lambda: os.execvp(arguments.command[0], arguments.command), arguments.output))
