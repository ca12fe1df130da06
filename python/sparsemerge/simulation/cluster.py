"""The operator's side of a simulation, through the documented commands."""

import contextlib
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from sparsemerge.agent.binary import find_binary, run_command, stop_process
from sparsemerge.errors import SparsemergeError
from sparsemerge.simulation.options import SimulationOptions
from sparsemerge.simulation.population import SimulatedMember

# Members train in turns, so a round must close by its quorum, however long the training takes.
DEADLINE_SECONDS = 86400
MINIMUM_UPDATES = 3


class Cluster:
    """A running cluster, given by its operator directory."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def run_command(self, *arguments: str | Path) -> Any:
        """Runs an operator command and returns its JSON result."""
        return run_command(*arguments, "--cluster", self.directory)

    def invite_members(self, members: list[SimulatedMember], csv_path: Path) -> dict[str, str]:
        """Returns the invitation of each member name."""
        if self.run_command("member", "list"):
            raise SparsemergeError(f"the cluster {self.directory} already has members; simulate on a new cluster")
        csv_path.write_text("name,contracts\n" + "".join(f"{item.name},{item.contract_count}\n" for item in members))
        return {item["name"]: item["invitation"] for item in self.run_command("member", "invite", "--csv", csv_path)}

    def create_run(self, options: SimulationOptions, adapter_directory: Path) -> None:
        """Creates a run whose first round opens when every member has joined."""
        settings = [
            f"rounds={options.rounds}",
            f"minimum_members={options.members}",
            f"minimum_updates={min(MINIMUM_UPDATES, options.members)}",
            f"deadline_seconds={DEADLINE_SECONDS}",
            f"local_steps={options.local_steps}",
            *(options.set or []),
        ]
        self.run_command("run", "create", "--adapter", adapter_directory, *(f"--set={item}" for item in settings))


@contextlib.contextmanager
def open_cluster(options: SimulationOptions, directory: Path, log_directory: Path) -> Iterator[Cluster]:
    """Yields the cluster of --cluster, or runs 3 coordinators and 4 aggregators in `directory`."""
    if options.cluster:
        yield Cluster(options.cluster)
        return
    command = [find_binary(), "cluster", "up", "--cluster", str(directory), "--exit-with-stdin", "--json"]
    if options.rendezvous:
        command += ["--host", options.rendezvous.rpartition(":")[0]]
    log_path = log_directory / "cluster.log"
    with (
        log_path.open("wb") as log_file,
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log_file) as process,
    ):
        try:
            assert process.stdout is not None
            if not process.stdout.readline():
                raise SparsemergeError(f"`sparsemerge cluster up` failed: {log_path.read_text().strip()}")
            yield Cluster(directory)
        finally:
            stop_process(process)
