"""The operator's side of a simulation, through the documented commands."""

import contextlib
import logging
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from sparsemerge.agent.binary import find_binary, run_command, stop_process
from sparsemerge.errors import SparsemergeError
from sparsemerge.simulation.clock import RunClock
from sparsemerge.simulation.options import SimulationOptions
from sparsemerge.simulation.population import SimulatedMember

logger = logging.getLogger(__name__)

# Members train in turns, so a round must close by its quorum, however long the training takes.
DEADLINE_SECONDS = 86400
# Training ends by its step count. This only makes the cluster's timeout outlast a round's training.
TRAINING_SECONDS = 900
DURATION_TOLERANCE_ROUNDS = 0.25
# With fewer members, a run with the default minimum_updates would never start.
SMALL_RUN_MEMBER_COUNT, SMALL_RUN_MINIMUM_UPDATES = 6, 3


class Cluster:
    """A running cluster, given by its operator directory."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.pause_count = 0

    def run_command(self, *arguments: str | Path) -> Any:
        """Runs an operator command and returns its JSON result."""
        return run_command(*arguments, "--cluster", self.directory)

    def invite_members(self, members: list[SimulatedMember], csv_path: Path) -> dict[str, str]:
        """Returns the invitation of each member name."""
        if self.run_command("member", "list"):
            raise SparsemergeError(f"the cluster {self.directory} already has members; simulate on a new cluster")
        csv_path.write_text("name,contracts\n" + "".join(f"{item.name},{item.contract_count}\n" for item in members))
        return {item["name"]: item["invitation"] for item in self.run_command("member", "invite", "--csv", csv_path)}

    def create_run(self, options: SimulationOptions, adapter_directory: Path, clock: RunClock) -> None:
        """Creates a run whose first round opens when every member has joined."""
        overrides = dict(item.partition("=")[::2] for item in options.set or [])
        values: dict[str, Any] = {
            "rounds": options.rounds,
            "minimum_members": options.members,
            "deadline_seconds": DEADLINE_SECONDS,
        }
        if options.members < SMALL_RUN_MEMBER_COUNT:
            values["minimum_updates"] = min(SMALL_RUN_MINIMUM_UPDATES, options.members)
        if options.step_seconds:
            values |= {"planned_clock": "true", "slowest_link_mbit": clock.bits_per_second / 1e6}
        else:
            values["local_steps"] = options.local_steps
            if "deadline_seconds" not in overrides:
                values["training_seconds"] = TRAINING_SECONDS
        if options.duration_seconds:
            values["duration_seconds"] = options.duration_seconds - clock.map_download_seconds
            if values["duration_seconds"] <= 0:
                raise SparsemergeError(
                    f"--duration-seconds is {options.duration_seconds:g}, but the download of the coordinate map "
                    f"alone takes {clock.map_download_seconds:.0f} s"
                )
        settings = [f"{key}={value}" for key, value in (values | overrides).items()]
        self.run_command("run", "create", "--adapter", adapter_directory, *(f"--set={item}" for item in settings))

    def set_remaining_seconds(self, run: dict[str, Any], remaining_seconds: float) -> None:
        """Corrects the duration of `run`, whose planned clock omits empty rounds and transfers that outlast a round."""
        duration_seconds = run.get("trained_seconds", 0) + remaining_seconds
        round_seconds = run["round"]["descriptor"]["round_seconds"]
        error_seconds = abs(duration_seconds - run["settings"]["duration_seconds"])
        if error_seconds > DURATION_TOLERANCE_ROUNDS * round_seconds and remaining_seconds > 2 * round_seconds:
            self.run_command("run", "update", f"--set=duration_seconds={duration_seconds}")

    def poll_version(self, version: int) -> dict[str, Any] | None:
        """Returns the status if `version` is published and its successor's round is open or the run has finished.

        A run that has paused itself is resumed, and counted in the result's `pause_count`.
        """
        status = self.run_command("status")
        run = status["runs"][-1]
        if run["state"] == "paused":
            logger.warning("the run paused itself at version %d because its loss rose; resuming it", run["version"])
            self.run_command("run", "resume")
            self.pause_count += 1
        elif run["version"] >= version and (run["state"] == "finished" or run.get("round", {}).get("open")):
            return {**status, "pause_count": self.pause_count}
        return None


@contextlib.contextmanager
def open_cluster(options: SimulationOptions, directory: Path, log_directory: Path) -> Iterator[Cluster]:
    """Yields the cluster of --cluster, or runs a local one in `directory`."""
    if options.cluster:
        yield Cluster(options.cluster)
        return
    command = [find_binary(), "cluster", "up", "--cluster", str(directory), "--exit-with-stdin", "--json"]
    command += ["--coordinators=1", "--aggregators=1"]  # Versions do not depend on these, and replicas take CPU time.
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
