"""Invites the members, creates the run once their trainers wait for it, evaluates each version, and verifies."""

import argparse
import json
import random
import shutil
import subprocess
import time
from pathlib import Path
from typing import Any

import torch
import workload
from peft import PeftModel
from supervise import append_event
from transformers import AutoModelForCausalLM, AutoTokenizer

POLL_INTERVAL_SECONDS = 3
EVALUATION_LENGTH = 256
EXIT_UNREACHABLE = 3


def parse_arguments() -> argparse.Namespace:
    """Returns the command line's values."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("stages", nargs="+", choices=STAGES)
    parser.add_argument("--cluster", type=Path, required=True, help="cluster directory; exports are written beside it")
    parser.add_argument("--contracts", type=Path, required=True, help="JSON Lines file with one contract per line")
    parser.add_argument("--adapter", type=Path, required=True, help="initial adapter directory")
    parser.add_argument("--output", type=Path, required=True, help="directory for invitations and measurements")
    parser.add_argument("--members", type=int, default=400)
    parser.add_argument("--rounds", type=int, default=20)
    parser.add_argument("--first-version", type=int, default=0, help="oldest version to evaluate")
    parser.add_argument("--start-delay", type=float, default=20, help="seconds from the last enrolment to the run")
    return parser.parse_args()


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
    sections = workload.assign_sections(arguments.contracts, arguments.members)
    rows = [f"{workload.format_member_name(index)},{len(texts)}\n" for index, texts in enumerate(sections)]
    (arguments.output / "members.csv").write_text("name,contracts\n" + "".join(rows))
    run_command(arguments, "cluster", "wait")
    invitations = run_command(arguments, "member", "invite", "--csv", arguments.output / "members.csv")
    (arguments.output / "invitations.csv").write_text(invitations)


def create_run(arguments: argparse.Namespace) -> None:
    """Creates a run with default settings once --members have enrolled."""
    while sum(row["state"] == "active" for row in query_cluster(arguments, "status")["members"]) < arguments.members:
        time.sleep(POLL_INTERVAL_SECONDS)
    time.sleep(arguments.start_delay)
    append_event(arguments.output, "create")
    run_command(arguments, "run", "create", "--adapter", arguments.adapter, "--rounds", arguments.rounds)


@torch.no_grad()
def evaluate_versions(arguments: argparse.Namespace) -> None:
    """Records each export's loss on one window of every held-out contract, with stock PEFT in float32."""
    base_model = json.loads((arguments.adapter / "adapter_config.json").read_text())["base_model_name_or_path"]
    tokenizer, generator, windows = AutoTokenizer.from_pretrained(base_model), random.Random(0), []
    for tokens in tokenizer(workload.split_contracts(arguments.contracts)[1]).input_ids:
        if len(tokens) > EVALUATION_LENGTH:
            start = generator.randrange(len(tokens) - EVALUATION_LENGTH)
            windows.append(torch.tensor([tokens[start : start + EVALUATION_LENGTH]]))
    model = AutoModelForCausalLM.from_pretrained(base_model, dtype=torch.float32)
    export_directory, version = arguments.cluster.with_name("export"), arguments.first_version
    while (run := query_cluster(arguments, "run", "list")[-1])["state"] != "finished" or version <= run["version"]:
        if version > run["version"]:
            time.sleep(POLL_INTERVAL_SECONDS)
            continue
        query_cluster(arguments, "export", export_directory, "--version", version, "--force")
        adapted = PeftModel.from_pretrained(model, export_directory)
        losses = [round(adapted(input_ids=window, labels=window).loss.item(), 5) for window in windows]
        append_event(arguments.output, "loss", version=version, loss=sum(losses) / len(losses), window_losses=losses)
        model, version = adapted.unload(), version + 1
        shutil.rmtree(export_directory)


def verify_run(arguments: argparse.Namespace) -> None:
    """Saves the status, the audit log and the result of `verify`."""
    (arguments.output / "status.json").write_text(run_command(arguments, "status", "--json"))
    (arguments.output / "audit.jsonl").write_text(run_command(arguments, "audit", "--json"))
    evidence_directory = arguments.cluster.with_name("evidence")
    run_command(arguments, "evidence", evidence_directory, "--rounds", arguments.rounds)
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
