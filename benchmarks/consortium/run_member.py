"""Enrols one member and runs its agent and trainer until the run finishes. Repeat the command after a power loss."""

import argparse
import contextlib
import csv
import json
import os
import subprocess
import sys
from pathlib import Path

import workload
from supervise import append_event, supervise_command


def parse_arguments() -> argparse.Namespace:
    """Returns the command line's values."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--index", type=int, required=True, help="this member's row in --invitations, from 0")
    parser.add_argument("--invitations", type=Path, required=True, help="CSV file that run_operator.py wrote")
    parser.add_argument("--contracts", type=Path, required=True, help="JSON Lines file with one contract per line")
    parser.add_argument("--directory", type=Path, required=True, help="directory for the member's data and state")
    parser.add_argument("--output", type=Path, required=True, help="directory for logs and measurements")
    parser.add_argument("--link-mbit", type=float, required=True, help="this machine's link speed, for the report")
    parser.add_argument("--hostile-interval", type=int, default=0, help="one member in this many is hostile (none)")
    return parser.parse_args()


def enrol_member(arguments: argparse.Namespace) -> None:
    """Writes the member's sections as files, and joins the cluster."""
    with arguments.invitations.open(encoding="utf-8-sig") as file:
        invitations = [row["invitation"] for row in csv.DictReader(file)]
    (arguments.directory / "contracts").mkdir(parents=True, exist_ok=True)
    for index, text in enumerate(workload.assign_sections(arguments.contracts, len(invitations))[arguments.index]):
        (arguments.directory / "contracts" / f"{index}.txt").write_text(text, encoding="utf-8")
    command = ["sparsemerge", "member", "join", "-", "--directory", arguments.directory / "member"]
    subprocess.run(command, input=invitations[arguments.index], text=True, check=True)
    (arguments.output / "tensorboard").mkdir(exist_ok=True)
    (arguments.directory / "member" / "tensorboard").symlink_to(arguments.output.resolve() / "tensorboard")
    os.sync()


def run_member(arguments: argparse.Namespace) -> int:
    """Returns the trainer's exit code."""
    member_directory = arguments.directory / "member"
    share = workload.get_processor_share(arguments.index)
    attack = workload.get_attack(arguments.index, arguments.hostile_interval)
    append_event(
        arguments.output,
        "member",
        index=arguments.index,
        processor_share=share,
        attack=attack,
        link_mbit=arguments.link_mbit,
    )
    if not (member_directory / "tensorboard").exists():
        enrol_member(arguments)

    def read_training_seconds() -> dict[str, float]:
        with contextlib.suppress(FileNotFoundError, json.JSONDecodeError):
            record = json.loads((member_directory / "training.json").read_text())
            return {"training_seconds": round(record["training_seconds"], 2)}
        return {}

    # An agent that the trainer starts logs only warnings, and the report needs its transfer times.
    agent_command = ["sparsemerge", "member", "agent", "--exit-with-stdin", "--log-format=json"]
    trainer_command = (
        [sys.executable, Path(__file__).with_name("hostile_trainer.py"), attack] if attack else ["sparsemerge-train"]
    )
    trainer_command += ["--data", arguments.directory / "contracts", "--directory", member_directory]
    with (
        (arguments.output / "agent.log").open("a") as log,
        subprocess.Popen([*agent_command, "--directory", member_directory], stdin=subprocess.PIPE, stderr=log),
    ):
        return supervise_command(trainer_command, arguments.output, share, read_training_seconds)


if __name__ == "__main__":
    sys.exit(run_member(parse_arguments()))
