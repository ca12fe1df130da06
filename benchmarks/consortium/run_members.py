"""Enrols members and runs their agents and trainers until the run finishes. Repeat the command after a power loss.

Each member has three processes: its agent, its trainer, and a supervisor that limits its link.
"""

import argparse
import contextlib
import csv
import functools
import gc
import json
import re
import subprocess
import sys
import time
from pathlib import Path

from activity import ActivitySampler
from link import BYTES_PER_MEGABIT, Link
from supervise import FORK_CONTEXT, append_event, supervise_function
from trainer import PreloadedTrainer, Throttle

from sparsemerge.agent.client import AgentClient, AgentUnavailableError
from sparsemerge.durable import replace_file

TLS_RECORD_BYTES = 1 << 14
POLL_INTERVAL_SECONDS = 0.2


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    """Returns the command line's values, and the flags of sparsemerge-train."""
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other flags go to sparsemerge-train.")
    parser.add_argument("--indices", type=int, nargs="+", required=True, help="members' indices in --workload, from 0")
    parser.add_argument("--invitations", type=Path, required=True, help="CSV output of `member invite`")
    parser.add_argument("--workload", type=Path, required=True, help="directory that prepare.py wrote")
    parser.add_argument("--adapter", type=Path, required=True, help="the run's initial adapter directory")
    parser.add_argument("--directory", type=Path, required=True, help="parent of the member directories")
    parser.add_argument("--output", type=Path, required=True, help="parent of the members' log directories")
    parser.add_argument(
        "--link-mbit", type=float, nargs="+", required=True, help="limits of both directions together, assigned in turn"
    )
    parser.add_argument("--link-scale", type=float, default=1, help="emulated adapter size over the real one")
    parser.add_argument(
        "--step-seconds",
        type=float,
        help="limit each trainer's processor time so that the fastest member's step takes this long "
        "(default: the fastest member has one processor)",
    )
    return parser.parse_known_args()


def enrol_member(arguments: argparse.Namespace, name: str, directory: Path) -> None:
    """Joins the cluster."""
    with arguments.invitations.open(encoding="utf-8-sig") as file:
        invitations = {row["name"]: row["invitation"] for row in csv.DictReader(file)}
    command = ["sparsemerge", "member", "join", "-", "--directory", directory]
    subprocess.run(command, input=invitations[name], stdout=subprocess.DEVNULL, text=True, check=True)
    with (directory / "member.toml").open("a") as file:
        # A TLS record is readable only when it is complete, and it can share the link with one other.
        record_seconds = 2 * TLS_RECORD_BYTES * arguments.link_scale / (min(arguments.link_mbit) * BYTES_PER_MEGABIT)
        print(f"extra_stall_seconds = {round(record_seconds)}", file=file)


def configure_proxy(directory: Path, link: Link) -> None:
    """Makes the member's agent connect through `link`."""
    path, proxy_line = directory / "member.toml", f'proxy = "http://127.0.0.1:{link.server_port}"'
    replace_file(path, re.sub(r"(?m)^proxy = .*", proxy_line, path.read_text()).encode())


def wait_for_agent(agent: subprocess.Popen[bytes], directory: Path) -> None:
    """Returns once the agent answers. Before that, the trainer would start a second one."""
    while agent.poll() is None:
        with contextlib.suppress(AgentUnavailableError):
            AgentClient(directory).get_status()
            return
        time.sleep(POLL_INTERVAL_SECONDS)
    sys.exit(f"the agent of {directory} exited with {agent.returncode}")


def run_member(arguments: argparse.Namespace, trainer: PreloadedTrainer, index: int) -> None:
    """Supervises one member, and exits with its trainer's exit code."""
    member = json.loads((arguments.workload / "members.json").read_text())[index]
    directory, output_directory = (parent / f"member-{index}" for parent in (arguments.directory, arguments.output))
    link_mbit = arguments.link_mbit[index % len(arguments.link_mbit)]
    conditions = {"link_mbit": link_mbit, "link_scale": arguments.link_scale, "step_seconds": arguments.step_seconds}
    append_event(output_directory, "member", index=index, **conditions, **member)
    if not (directory / "member.toml").exists():
        enrol_member(arguments, member["name"], directory)
    configure_proxy(directory, Link(link_mbit, arguments.link_scale, output_directory))
    throttle, sampler = Throttle(member["speed"], arguments.step_seconds), ActivitySampler(output_directory)
    flags = [f"--directory={directory}", f"--data={arguments.workload / member['name']}.jsonl.gz"]
    run_trainer = functools.partial(trainer.run_entry_point, flags, throttle, sampler, member["attack"])
    # An agent that the trainer starts logs only warnings, and the report needs its outcomes.
    command = ["sparsemerge", "member", "agent", "--exit-with-stdin", "--log-format=json", "--directory", directory]
    with (
        (output_directory / "agent.log").open("a") as log,
        subprocess.Popen(command, stdin=subprocess.PIPE, stderr=log) as agent,
    ):
        wait_for_agent(agent, directory)
        sys.exit(supervise_function(run_trainer, output_directory, agent.pid))


def run_members(arguments: argparse.Namespace, trainer_flags: list[str]) -> bool:
    """Returns whether any member failed."""
    trainer = PreloadedTrainer(arguments.adapter, trainer_flags, has_small_share=bool(arguments.step_seconds))
    gc.freeze()  # Collections would otherwise traverse, and so copy, every inherited object.
    processes = [FORK_CONTEXT.Process(target=run_member, args=(arguments, trainer, item)) for item in arguments.indices]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    return any(process.exitcode for process in processes)


if __name__ == "__main__":
    sys.exit(run_members(*parse_arguments()))
