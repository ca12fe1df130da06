"""A real cluster, operated through the documented commands."""

import json
import os
import subprocess
import sysconfig
import time
from collections.abc import Callable
from pathlib import Path

from sparsemerge.agent.binary import find_binary, stop_process

REPOSITORY = Path(__file__).parents[2]
TIMEOUT_SECONDS = 240


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"the condition was false for {TIMEOUT_SECONDS} s"
        time.sleep(0.1)


class Consortium:
    """Runs commands in `directory`. With `scripts_directory`, PATH holds only the commands installed there."""

    def __init__(self, directory: Path, scripts_directory: Path | None = None) -> None:
        self.directory = directory
        self.environment = dict(os.environ)
        if scripts_directory:
            self.environment["PATH"] = str(scripts_directory)
            for name in ("SPARSEMERGE_BINARY", "PYTHONPATH"):
                self.environment.pop(name, None)
        else:
            self.environment["PATH"] = os.pathsep.join([sysconfig.get_path("scripts"), *os.get_exec_path()])
        self.binary = "sparsemerge" if scripts_directory else find_binary()
        self.processes: list[subprocess.Popen] = []

    def __enter__(self) -> "Consortium":
        self.start_cluster()
        return self

    def __exit__(self, *exception: object) -> None:
        for process in reversed(self.processes):
            stop_process(process)
        for path in self.directory.glob("*.log"):
            print(f"--- {path.name}\n{path.read_text()[-4000:]}")

    def start_cluster(self) -> None:
        flags = ["--coordinators=1", "--aggregators=1", "--exit-with-stdin", "--json"]
        self.cluster = self.start_process("cluster", self.binary, "cluster", "up", *flags, stdout=subprocess.PIPE)
        with self.cluster.stdout as output:
            assert output.readline(), self.read_log("cluster")

    def start_process(self, log_name: str, *command: str | Path, **options) -> subprocess.Popen:
        with (self.directory / f"{log_name}.log").open("ab") as log_file:
            options = {"stdin": subprocess.PIPE, "stdout": log_file, "stderr": log_file, **options}
            self.processes.append(subprocess.Popen(command, cwd=self.directory, env=self.environment, **options))
        return self.processes[-1]

    def start_trainer(self, name: str, data_path: Path, *flags: str | Path) -> subprocess.Popen:
        return self.start_process(name, "sparsemerge-train", "--data", data_path, "--directory", name, *flags)

    def read_log(self, log_name: str) -> str:
        return (self.directory / f"{log_name}.log").read_text()

    def run_command(self, *arguments: str | Path):
        command = [self.binary, *arguments, "--json"]
        result = subprocess.run(command, cwd=self.directory, env=self.environment, capture_output=True, text=True)
        assert result.returncode == 0, result.stderr
        return json.loads(result.stdout)

    def enroll_member(self, name: str, contract_count: int = 1000) -> Path:
        (invitee,) = self.run_command("member", "invite", name, f"--contracts={contract_count}")
        self.run_command("member", "join", invitee["invitation"], "--directory", name)
        return self.directory / name

    def append_policy(self, name: str, *lines: str) -> None:
        with (self.directory / name / "member.toml").open("a") as file:
            file.write("\n".join([*lines, ""]))

    def create_run(self, adapter_directory: Path, *run_flags: str, **settings: float) -> None:
        settings = {"local_steps": 4, "minimum_members": 1, "minimum_updates": 1, **settings}
        flags = [f"--set={key}={value}" for key, value in settings.items()]
        self.run_command("run", "create", "--adapter", adapter_directory, *run_flags, *flags)

    def get_run(self) -> dict:
        return self.run_command("status")["runs"][-1]

    def export_adapter(self, *flags: str) -> Path:
        self.run_command("export", "exported", *flags)
        return self.directory / "exported"
