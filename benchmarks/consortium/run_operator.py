"""Invites the members, creates the run once their trainers wait for it, evaluates each version, and verifies."""

import argparse
import json
import shutil
import subprocess
import time
from pathlib import Path
from typing import Any

import numpy
import torch
from peft import PeftModel
from supervise import append_event
from transformers import AutoModelForCausalLM

POLL_INTERVAL_SECONDS = 3
EVALUATION_BATCH_SIZE = 4
EXIT_UNREACHABLE = 3
VERIFIED_ROUND_COUNT = 3


def parse_arguments() -> argparse.Namespace:
    """Returns the command line's values."""
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other flags go to `run create`.", allow_abbrev=False)
    parser.add_argument("stages", nargs="+", choices=STAGES)
    parser.add_argument("--cluster", type=Path, required=True, help="cluster directory; exports are written beside it")
    parser.add_argument("--workload", type=Path, required=True, help="directory that prepare.py wrote")
    parser.add_argument("--adapter", type=Path, required=True, help="initial adapter directory")
    parser.add_argument("--output", type=Path, required=True, help="directory for invitations and measurements")
    parser.add_argument("--start-delay", type=float, default=20, help="seconds from the last enrolment to the run")
    parser.add_argument("--evaluation-pause", type=float, default=0, help="seconds between two evaluations")
    arguments, run_flags = parser.parse_known_args()
    arguments.run_flags = run_flags
    arguments.members = json.loads((arguments.workload / "members.json").read_text())
    return arguments


def run_command(arguments: argparse.Namespace, *words: object) -> str:
    """Returns the output of an operator command."""
    command = ["sparsemerge", *map(str, words), "--cluster", arguments.cluster]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout


def query_cluster(arguments: argparse.Namespace, *words: object) -> Any:
    """Returns the JSON output of a read-only command, which is repeated while the cluster is unreachable."""
    while True:
        try:
            return json.loads(run_command(arguments, *words, "--json"))
        except subprocess.CalledProcessError as error:
            if error.returncode != EXIT_UNREACHABLE:
                raise
        time.sleep(POLL_INTERVAL_SECONDS)


def invite_members(arguments: argparse.Namespace) -> None:
    """Writes invitations.csv. Each member declares its number of sections as its contract count."""
    rows = [f"{member['name']},{member['contracts']}\n" for member in arguments.members]
    (arguments.output / "members.csv").write_text("name,contracts\n" + "".join(rows))
    run_command(arguments, "cluster", "wait")
    invitations = run_command(arguments, "member", "invite", "--csv", arguments.output / "members.csv")
    (arguments.output / "invitations.csv").write_text(invitations)


def create_run(arguments: argparse.Namespace) -> None:
    """Creates a run once all members have enrolled."""
    member_count = len(arguments.members)
    while sum(row["state"] == "active" for row in query_cluster(arguments, "status")["members"]) < member_count:
        time.sleep(POLL_INTERVAL_SECONDS)
    time.sleep(arguments.start_delay)
    append_event(arguments.output, "create")
    run_command(arguments, "run", "create", "--adapter", arguments.adapter, *arguments.run_flags)


@torch.no_grad()
def evaluate_versions(arguments: argparse.Namespace) -> None:
    """Records the test loss of the newest version until the run ends, with stock PEFT in float32."""
    base_model = json.loads((arguments.adapter / "adapter_config.json").read_text())["base_model_name_or_path"]
    tokens = torch.from_numpy(numpy.load(arguments.workload / "test.npy")).long()
    model = AutoModelForCausalLM.from_pretrained(base_model, dtype=torch.float32)
    export_directory, version = arguments.cluster.with_name("export"), 0
    while (run := query_cluster(arguments, "run", "list")[-1])["state"] != "finished" or version <= run["version"]:
        if version > run["version"]:
            time.sleep(POLL_INTERVAL_SECONDS)
            continue
        version = run["version"]
        query_cluster(arguments, "export", export_directory, "--version", version, "--force")
        adapted = PeftModel.from_pretrained(model, export_directory)
        total = sum(
            torch.nn.functional.cross_entropy(
                adapted(input_ids=batch[:, :-1]).logits.flatten(0, 1), batch[:, 1:].flatten(), reduction="sum"
            ).item()
            for batch in tokens.split(EVALUATION_BATCH_SIZE)
        )
        append_event(arguments.output, "loss", version=version, loss=total / tokens[:, 1:].numel())
        model, version = adapted.unload(), version + 1
        shutil.rmtree(export_directory)
        time.sleep(arguments.evaluation_pause)


def verify_run(arguments: argparse.Namespace) -> None:
    """Saves the status, the audit log and the result of `verify`."""
    (arguments.output / "status.json").write_text(run_command(arguments, "status", "--json"))
    (arguments.output / "audit.jsonl").write_text(run_command(arguments, "audit", "--json"))
    evidence_directory = arguments.cluster.with_name("evidence")
    run_command(arguments, "evidence", evidence_directory, "--rounds", VERIFIED_ROUND_COUNT)
    key_path = arguments.cluster / "monitor" / "cluster-key.pem"
    with (arguments.output / "verify.log").open("w") as log:
        result = subprocess.run(["sparsemerge", "verify", evidence_directory, "--cluster-key", key_path], stdout=log)
    append_event(arguments.output, "verify", code=result.returncode)


STAGES = {"invite": invite_members, "create": create_run, "evaluate": evaluate_versions, "verify": verify_run}

if __name__ == "__main__":
    command_line = parse_arguments()
    command_line.output.mkdir(parents=True, exist_ok=True)
    for stage in command_line.stages:
        STAGES[stage](command_line)
