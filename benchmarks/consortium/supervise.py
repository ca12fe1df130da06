"""Runs a command and records its processor time and memory."""

import argparse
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
SAMPLE_INTERVAL_SECONDS = 10


def append_event(output_directory: Path, event: str, **fields: Any) -> None:
    """Appends one line to the directory's events.jsonl."""
    output_directory.mkdir(parents=True, exist_ok=True)
    with (output_directory / "events.jsonl").open("a") as file:
        print(json.dumps({"event": event, "time": round(time.time(), 3), **fields}), file=file)


def supervise_function(
    function: Callable[[], None], output_directory: Path, read_fields: Callable[[], dict[str, Any]] = dict
) -> int:
    """Calls `function` in a forked process, and returns its exit code. Events include the result of `read_fields`."""

    def run_with_log() -> None:
        with (output_directory / "process.log").open("a") as log:
            for stream in (sys.stdout, sys.stderr):
                os.dup2(log.fileno(), stream.fileno())
        function()

    append_event(output_directory, "start")
    process = FORK_CONTEXT.Process(target=run_with_log)
    process.start()
    while process.is_alive():
        append_event(output_directory, "sample", **_read_usage(process.pid), **read_fields())
        process.join(SAMPLE_INTERVAL_SECONDS)
    append_event(output_directory, "exit", code=process.exitcode, **read_fields())
    return process.exitcode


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
