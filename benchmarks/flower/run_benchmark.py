"""Measure stock Flower FedAvg on the adapter of `sparsemerge bench`, and print one JSON object.

Needs Linux, iproute2 and a network namespace of its own, so that Flower can reach nothing but loopback:

    python3 -m venv /tmp/flower && /tmp/flower/bin/pip install flwr==1.42.0 psutil
    unshare --map-root-user --net /tmp/flower/bin/python benchmarks/flower/run_benchmark.py --members 8

journal/flower-comparison.md describes the method.
"""

import argparse
import contextlib
import json
import os
import re
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from dataclasses import asdict
from importlib.metadata import version
from itertools import pairwise
from pathlib import Path

import psutil
from dense_fedavg.workload import LAYER_COUNT, Workload

APP_DIRECTORY = Path(__file__).resolve().parent
HOST, SERVER_PORT, FIRST_MEMBER_PORT = "127.0.0.1", 8000, 9000
SERVER_ADDRESS = f"{HOST}:{SERVER_PORT}"
SAMPLE_PERIOD_SECONDS = 0.2
# One TCP connection in the output of `ss`: local address, owner and byte counters.
CONNECTION_PATTERN = re.compile(r"(\S+) +\S+ +users:.*?pid=(\d+).*?bytes_acked:(\d+) bytes_received:(\d+)")


class Federation:
    """The Flower processes of one run and their resource use."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.server_cpu_seconds: dict[int, float] = {}
        self.server_peak_bytes: dict[int, int] = {}
        self.connection_bytes: dict[tuple[str, str], tuple[int, int]] = {}

    def start_process(self, name: str, *command: str) -> None:
        """Start command with its own Flower home directory and log file."""
        environment = os.environ | {
            "FLWR_TELEMETRY_ENABLED": "0",
            "FLWR_DISABLE_UPDATE_CHECK": "1",
            "FLWR_HOME": str(self.directory / name),
            "OPENBLAS_NUM_THREADS": "1",  # FedAvg needs no BLAS, which starts a thread per core in every process.
            "PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}",
        }
        with (self.directory / f"{name}.log").open("wb") as log:
            self.processes[name] = subprocess.Popen(command, cwd=APP_DIRECTORY, env=environment, stdout=log, stderr=log)

    def sample_usage(self) -> None:
        """Read the counters of the server's process tree and of the members' connections to the server."""
        server = psutil.Process(self.processes["server"].pid)
        for process in [server, *server.children(recursive=True)]:
            with contextlib.suppress(psutil.NoSuchProcess, FileNotFoundError, ProcessLookupError):
                times = process.cpu_times()
                self.server_cpu_seconds[process.pid] = times.user + times.system
                if match := re.search(r"VmHWM:\s+(\d+) kB", Path(f"/proc/{process.pid}/status").read_text()):
                    self.server_peak_bytes[process.pid] = 1024 * int(match[1])
        member_pids = {process.pid for name, process in self.processes.items() if name.startswith("member")}
        command = ["ss", "--tcp", "--info", "--processes", "--numeric", "--oneline", f"dport = :{SERVER_PORT}"]
        for address, pid, sent, received in CONNECTION_PATTERN.findall(subprocess.check_output(command, text=True)):
            if int(pid) in member_pids:
                self.connection_bytes[address, pid] = int(sent), int(received)

    def get_totals(self) -> dict[str, float]:
        """Return the cumulative counters of the last sample."""
        return {
            "server_cpu_seconds_per_update": sum(self.server_cpu_seconds.values()),
            "upload_bytes_per_update": sum(sent for sent, _ in self.connection_bytes.values()),
            "download_bytes_per_update": sum(received for _, received in self.connection_bytes.values()),
        }

    def stop_processes(self) -> None:
        """Kill every descendant of this process."""
        descendants = psutil.Process().children(recursive=True)
        for process in descendants:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
        psutil.wait_procs(descendants, timeout=10)


def start_server(federation: Federation, runtime: str, workload_path: Path) -> None:
    """Start the SuperLink, or the deprecated server."""
    if runtime == "deployment":
        command = ["flower-superlink", "--insecure", "--disable-runtime-dependency-installation"]
        command += ["--host", HOST, "--port", str(SERVER_PORT)]
    else:
        command = ["python", "-m", "dense_fedavg.deprecated", "server", SERVER_ADDRESS, str(workload_path)]
    federation.start_process("server", *command)


def start_member(federation: Federation, runtime: str, member_index: int) -> None:
    """Start a SuperNode, or a deprecated client."""
    if runtime == "deployment":
        command = ["flower-supernode", "--insecure", "--superlink", SERVER_ADDRESS, "--host", HOST]
        command += ["--port", str(FIRST_MEMBER_PORT + member_index), "--node-config", f"member-index={member_index}"]
    else:
        command = ["python", "-m", "dense_fedavg.deprecated", "client", SERVER_ADDRESS, str(member_index)]
    federation.start_process(f"member-{member_index}", *command)


def submit_run(federation: Federation, workload_path: Path) -> None:
    """Submit the app to the SuperLink. The command streams the ServerApp's log and exits when the run ends."""
    home_directory = federation.directory / "run"
    home_directory.mkdir()
    (home_directory / "config.toml").write_text(
        f'[superlink]\ndefault = "bench"\n[superlink.bench]\naddress = "{SERVER_ADDRESS}"\ninsecure = true\n'
    )
    federation.start_process("run", "flwr", "run", ".", "bench", "--stream", "-c", f'workload-path="{workload_path}"')


def is_server_listening() -> bool:
    with socket.socket() as connection:
        return connection.connect_ex((HOST, SERVER_PORT)) == 0


def measure_run(options: argparse.Namespace, directory: Path) -> dict[str, object]:
    """Run the workload. The report of a failed run has an error and covers the rounds that completed."""
    progress_path, workload_path = directory / "progress.txt", directory / "workload.json"
    progress_path.touch()
    workload = Workload(options.members, options.rounds, options.layers, options.flat, str(progress_path))
    workload_path.write_text(json.dumps(asdict(workload)))
    report: dict[str, object] = {"flower": version("flwr"), "runtime": options.runtime, "members": options.members}
    report |= {"flat": options.flat, "parameters": sum(tensor.size for tensor in workload.create_adapter().values())}
    federation, deadline = Federation(directory), time.monotonic() + options.timeout_seconds
    totals: list[dict[str, float]] = []
    available_bytes = [psutil.virtual_memory().available]

    def wait_until(condition: Callable[[], bool]) -> None:
        while True:
            exited = [name for name, process in federation.processes.items() if process.poll() is not None]
            if condition():
                return
            if exited:
                raise RuntimeError(f"{exited[0]} exited: {(directory / f'{exited[0]}.log').read_text()[-800:]}")
            available_bytes.append(psutil.virtual_memory().available)
            if available_bytes[-1] < options.reserve_gib * 2**30:
                raise RuntimeError(f"available memory fell below --reserve-gib {options.reserve_gib}")
            if time.monotonic() > deadline:
                raise RuntimeError(f"the run exceeded --timeout-seconds {options.timeout_seconds}")
            time.sleep(SAMPLE_PERIOD_SECONDS)
            federation.sample_usage()

    try:
        start_server(federation, options.runtime, workload_path)
        wait_until(is_server_listening)
        for member_index in range(options.members):
            start_member(federation, options.runtime, member_index)
        if options.runtime == "deployment":
            submit_run(federation, workload_path)
        while len(totals) <= options.rounds:
            wait_until(lambda: len(progress_path.read_text().split()) > len(totals))
            federation.sample_usage()
            totals.append(federation.get_totals())
    except RuntimeError as error:
        report["error"] = str(error)
    finally:
        federation.stop_processes()

    version_times = map(float, progress_path.read_text().split())
    report["round_seconds"] = [round(end - start, 2) for start, end in pairwise(version_times)]
    if update_count := max(0, len(totals) - 1) * options.members:
        report |= {key: round((totals[-1][key] - totals[0][key]) / update_count, 3) for key in totals[0]}
    return report | {
        "server_peak_rss_bytes": max(federation.server_peak_bytes.values(), default=0),
        "server_peak_rss_sum_bytes": sum(federation.server_peak_bytes.values()),
        "machine_peak_memory_bytes": available_bytes[0] - min(available_bytes),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--members", type=int, required=True)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--runtime", choices=["deployment", "deprecated"], default="deployment")
    parser.add_argument("--flat", action="store_true", help="send one array instead of the adapter's tensors")
    parser.add_argument("--layers", type=int, default=LAYER_COUNT, help="the default gives 40,000,000 parameters")
    parser.add_argument("--timeout-seconds", type=float, default=900)
    parser.add_argument("--reserve-gib", type=float, default=8, help="abort when less memory is available")
    options = parser.parse_args()
    if options.members < 2 or options.rounds < 1 or options.layers < 1:
        parser.error("expected --members of at least 2, and --rounds and --layers of at least 1")
    if any(interface.isup for interface in psutil.net_if_stats().values()):
        parser.error("expected a new network namespace; prefix the command with `unshare --map-root-user --net`")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tempfile.TemporaryDirectory(prefix="flower-bench-") as directory:
        report = measure_run(options, Path(directory))
    print(json.dumps(report))
    sys.exit(1 if "error" in report else 0)


if __name__ == "__main__":
    main()
