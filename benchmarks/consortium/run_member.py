"""Enrols one member and runs its agent and trainer until the run finishes. Repeat the command after a power loss."""

import argparse
import contextlib
import csv
import json
import os
import re
import subprocess
import sys
from pathlib import Path
from typing import Any, TextIO

from link import BYTES_PER_MEGABIT, Link
from supervise import append_event, supervise_command

# The trainer's estimate of a step's processor time. The measured steps correct it from the first round on.
CALIBRATION_FILE_NAME = "step-cpu-seconds"
TLS_RECORD_BYTES = 1 << 14


def parse_arguments() -> argparse.Namespace:
    """Returns the command line's values."""
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other flags go to sparsemerge-train.")
    parser.add_argument("--index", type=int, required=True, help="this member's index in --workload, from 0")
    parser.add_argument("--invitations", type=Path, required=True, help="CSV output of `member invite`")
    parser.add_argument("--workload", type=Path, required=True, help="directory that prepare.py wrote")
    parser.add_argument("--directory", type=Path, required=True, help="member directory")
    parser.add_argument("--output", type=Path, required=True, help="directory for logs and measurements")
    parser.add_argument("--link-mbit", type=float, required=True, help="limit of uploads and downloads together")
    parser.add_argument("--link-scale", type=float, default=1, help="emulated adapter size over the real one")
    parser.add_argument(
        "--step-seconds",
        type=float,
        help="limit the trainer's whole processor time so that the fastest member's step takes this long, and apply "
        "both limits only while the run is running (default: the fastest member has all processors)",
    )
    arguments, trainer_flags = parser.parse_known_args()
    arguments.trainer_flags = trainer_flags
    return arguments


def enrol_member(arguments: argparse.Namespace, name: str) -> None:
    """Joins the cluster."""
    with arguments.invitations.open(encoding="utf-8-sig") as file:
        invitations = {row["name"]: row["invitation"] for row in csv.DictReader(file)}
    command = ["sparsemerge", "member", "join", "-", "--directory", arguments.directory]
    subprocess.run(command, input=invitations[name], text=True, check=True)
    with (arguments.directory / "member.toml").open("a") as file:
        # A TLS record is readable only when it is complete, and it can share the link with one other.
        record_seconds = 2 * TLS_RECORD_BYTES * arguments.link_scale / (arguments.link_mbit * BYTES_PER_MEGABIT)
        print(f"extra_stall_seconds = {round(record_seconds)}", file=file)
    (arguments.output / "tensorboard").mkdir(exist_ok=True)
    (arguments.directory / "tensorboard").symlink_to(arguments.output.resolve() / "tensorboard")
    os.sync()


class MemberLimits:
    """Limits the member's link, and chooses its share of processor time."""

    def __init__(self, arguments: argparse.Namespace, speed: float, agent_log: TextIO) -> None:
        self._arguments, self._link = arguments, Link(arguments.link_scale)
        self._step_seconds = arguments.step_seconds and arguments.step_seconds / speed
        self._share = 0 if self._step_seconds else speed
        self._agent_log, self._run_state = agent_log, ""
        self._record = self.read_record()
        config_path = arguments.directory / "member.toml"
        proxy_line = f'proxy = "http://127.0.0.1:{self._link.server_port}"'
        config_path.write_text(re.sub(r"(?m)^proxy = .*", proxy_line, config_path.read_text()))
        self.choose_share()

    def read_record(self) -> dict[str, Any]:
        """Returns the trainer's counts of steps and of their seconds."""
        record = {}
        with contextlib.suppress(FileNotFoundError, json.JSONDecodeError):
            record = json.loads((self._arguments.directory / "training.json").read_text())
        return {key: round(record.get(key, 0), 3) for key in ("step_count", "training_seconds")}

    def choose_share(self) -> float:
        """Returns the share for the next time slice."""
        if self._step_seconds:
            self._run_state = [self._run_state, *re.findall(r'"run_state":"(\w+)"', self._agent_log.read())][-1]
            path = self._arguments.output / CALIBRATION_FILE_NAME
            if self._run_state != "running" or not path.exists():
                return 1
            self._share = self._share or float(path.read_text() or 0) / self._step_seconds
        self._link.mbit = self._arguments.link_mbit
        if self._step_seconds and (record := self.read_record())["step_count"] > self._record["step_count"]:
            step_count, seconds = (record[key] - self._record[key] for key in ("step_count", "training_seconds"))
            self._share, self._record = self._share * (seconds / step_count / self._step_seconds) ** 0.5, record
        return self._share or 1


def run_member(arguments: argparse.Namespace) -> int:
    """Returns the trainer's exit code."""
    member = json.loads((arguments.workload / "members.json").read_text())[arguments.index]
    conditions = {name: getattr(arguments, name) for name in ("index", "link_mbit", "link_scale")}
    append_event(arguments.output, "member", **conditions, **member)
    if not (arguments.directory / "tensorboard").exists():
        enrol_member(arguments, member["name"])
    trainer_command = [sys.executable, Path(__file__).with_name("trainer.py"), "--directory", arguments.directory]
    trainer_command += ["--data", arguments.workload / f"{member['name']}.jsonl.gz", *arguments.trainer_flags]
    if member["attack"]:
        trainer_command += ["--attack", member["attack"]]
    if arguments.step_seconds:
        trainer_command += ["--calibration-file", arguments.output / CALIBRATION_FILE_NAME]
    # An agent that the trainer starts logs only warnings, and the report needs its transfer times.
    agent_command = ["sparsemerge", "member", "agent", "--exit-with-stdin", "--log-format=json"]
    log_path = arguments.output / "agent.log"
    with log_path.open("a") as log, log_path.open() as log_reader:
        limits = MemberLimits(arguments, member["speed"], log_reader)
        with subprocess.Popen([*agent_command, "--directory", arguments.directory], stdin=subprocess.PIPE, stderr=log):
            return supervise_command(trainer_command, arguments.output, limits.choose_share, limits.read_record)


if __name__ == "__main__":
    sys.exit(run_member(parse_arguments()))
