"""Runs the `sparsemerge` binary."""

import json
import os
import shutil
import subprocess
import sysconfig
from pathlib import Path
from typing import Any

from sparsemerge.errors import SparsemergeError

STOP_TIMEOUT_SECONDS = 30
# A command that exits with this code has printed its findings.
EXIT_CHECK_FAILED = 5


def find_binary() -> str:
    """Returns $SPARSEMERGE_BINARY if set, or else the binary installed with this package or found on PATH."""
    name = os.environ.get("SPARSEMERGE_BINARY", "sparsemerge")
    path = shutil.which(name, path=os.pathsep.join([sysconfig.get_path("scripts"), *os.get_exec_path()]))
    if path is None:
        raise SparsemergeError(
            f"the executable {name!r} was not found; reinstall the wheel, or set SPARSEMERGE_BINARY to its path"
        )
    return path


def run_command(*arguments: str | Path) -> Any:
    """Runs `sparsemerge ARGUMENTS --json` and returns the decoded output."""
    result = subprocess.run([find_binary(), *arguments, "--json"], capture_output=True, text=True)
    if result.returncode not in (0, EXIT_CHECK_FAILED):
        raise SparsemergeError(f"`sparsemerge {arguments[0]}` exited with {result.returncode}: {result.stderr.strip()}")
    return json.loads(result.stdout)


def stop_process(process: subprocess.Popen[bytes]) -> None:
    """Sends SIGTERM, then SIGKILL after STOP_TIMEOUT_SECONDS, and waits for the exit."""
    process.terminate()
    try:
        process.wait(STOP_TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired:
        process.kill()
        process.wait()
    if process.stdin:
        process.stdin.close()
