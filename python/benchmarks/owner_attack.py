"""Measures how often a member finds the owner of a known text, from what a real cluster shows it.

Each member trains on its own passages in every round. The first member scores all of them on every version, and guesses
each one's owner by correlation. Set SPARSEMERGE_BINARY to compare releases.
"""

import argparse
import contextlib
import itertools
import json
import random
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy
import torch
from peft import LoraConfig, PeftModel, get_peft_model
from transformers import AutoModelForCausalLM, AutoTokenizer

import sparsemerge
from sparsemerge.agent.binary import find_binary, run_command, stop_process
from sparsemerge.agent.client import AgentClient, AgentUnavailableError, Task, start_agent
from sparsemerge.training.layout import AdapterLayout

PASSAGE_TOKEN_COUNT, STEP_COUNT, LEARNING_RATE = 24, 2, 1e-3
LARGEST_ENUMERATED_ROSTER = 16


def compute_losses(model: PeftModel, tokens: torch.Tensor) -> torch.Tensor:
    """Returns the mean loss of each row."""
    logits = model(tokens[:, :-1]).logits
    return (
        torch.nn.functional.cross_entropy(logits.flatten(0, 1), tokens[:, 1:].flatten(), reduction="none")
        .view(len(tokens), -1)
        .mean(1)
    )


def wait_for_task(client: AgentClient, previous: Task | None) -> Task:
    """Returns the task of a later round than that of `previous`."""
    while True:
        with contextlib.suppress(AgentUnavailableError):
            if (task := client.get_task(previous)) and task.version > (previous.version if previous else -1):
                return task
        time.sleep(0.05)


def train_rounds(model: PeftModel, passages: torch.Tensor, clients: list[AgentClient], seed: int) -> numpy.ndarray:
    """Returns the loss of each passage in each version. The members submit in a random order."""
    generator, losses, task = random.Random(seed), [], None
    while True:
        tasks = [wait_for_task(client, task) for client in clients]
        task = tasks[0]
        layout = AdapterLayout(model, json.loads(Path(task.specification_path).read_bytes())["tensors"])
        layout.load_values(torch.from_numpy(numpy.fromfile(task.version_path, numpy.float32)))
        with torch.no_grad():
            losses.append(torch.stack([compute_losses(model, tokens) for tokens in passages]))
        if task.state == "finished":
            return torch.stack(losses).numpy()
        for tokens, own_task in zip(passages, tasks, strict=True):
            layout.load_values(start := torch.from_numpy(numpy.fromfile(own_task.start_path, numpy.float32)))
            optimizer = torch.optim.Adam(layout.tensors, LEARNING_RATE)
            for _ in range(STEP_COUNT):
                optimizer.zero_grad()
                compute_losses(model, tokens).mean().backward()
                optimizer.step()
            (layout.get_values() - start).numpy().tofile(own_task.result_path)
        for index in generator.sample(range(len(clients)), len(clients)):
            clients[index].submit_delta(tasks[index], STEP_COUNT)
            time.sleep(0.05)


def read_inclusion(path: Path, weights: list[int]) -> list[float]:
    """Returns what a manifest or an excerpt shows of each member's inclusion, to an attacker who knows all weights."""
    response: dict[str, Any] = json.loads(path.read_bytes())
    excerpt = response["excerpt"]["body"] if "excerpt" in response else None
    listed = {update["member"] - 1 for update in (excerpt["manifest"] if excerpt else response["body"])["updates"]}
    if not excerpt or len(weights) > LARGEST_ENUMERATED_ROSTER:
        return [float(index in listed) for index in range(len(weights))]
    subsets = numpy.array([row for row in itertools.product((0, 1), repeat=len(weights)) if row[0] == len(listed)])
    errors = abs(subsets @ weights - excerpt["saved_weight"])
    return list(subsets[errors == errors.min()].mean(0))


def compute_accuracy(gains: numpy.ndarray, features: numpy.ndarray) -> float:
    """Returns how often gains[round, owner, passage] correlates most with features[round, owner]. Ties are shared."""
    centered = features - features.mean(0)
    scores = numpy.einsum("rop,rc->opc", gains, centered / (numpy.linalg.norm(centered, axis=0) + 1e-9)).round(6)
    is_best = scores == scores.max(-1, keepdims=True)
    return float(numpy.einsum("opo->op", is_best / is_best.sum(-1, keepdims=True)).mean())


def run_attack(arguments: argparse.Namespace, resources: contextlib.ExitStack) -> dict[str, float]:
    """Runs a cluster in the working directory, and returns the share of correct guesses of each attack."""
    generator = random.Random(arguments.seed)
    torch.manual_seed(arguments.seed)
    tokenizer = AutoTokenizer.from_pretrained(arguments.base_model)
    base_model = AutoModelForCausalLM.from_pretrained(arguments.base_model, dtype=torch.float32)
    model = get_peft_model(base_model, LoraConfig(r=16, target_modules="all-linear", task_type="CAUSAL_LM")).eval()
    sparsemerge.save_initial_adapter(model, tokenizer, "initial", calibrate=False)
    texts = [json.loads(line)["text"] for line in arguments.data.read_text().splitlines()]
    texts = generator.sample([text for text in texts if len(text) > 5000], arguments.members * arguments.passages)
    tokens = [tokenizer(text[3000:4000]).input_ids[1 : PASSAGE_TOKEN_COUNT + 1] for text in texts]
    passages = torch.tensor(tokens).view(arguments.members, arguments.passages, -1)

    command = [find_binary(), "cluster", "up", "--coordinators=1", "--aggregators=1", "--exit-with-stdin", "--json"]
    cluster = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    resources.callback(stop_process, cluster)
    cluster.stdout.readline()
    weights = [generator.randrange(50_000, 200_000) if arguments.unequal else 50_000 for _ in passages]
    for index, weight in enumerate(weights):
        (invitee,) = run_command("member", "invite", f"firm-{index}", f"--contracts={weight}")
        run_command("member", "join", invitee["invitation"], f"--directory={index}")
        resources.callback(stop_process, start_agent(Path(str(index))))
    settings = [f"rounds={arguments.rounds}", f"local_steps={STEP_COUNT}", f"minimum_members={arguments.members}"]
    settings += ["screening=false", "training_seconds=500", f"weight_cap_ratio={int(not arguments.unequal)}"]
    settings += ["minimum_updates=3"] * (arguments.members < 6)
    run_command("run", "create", "--adapter=initial", *(f"--set={setting}" for setting in settings + arguments.set))
    clients = [AgentClient(Path(str(index))) for index in range(arguments.members)]
    gains = -numpy.diff(train_rounds(model, passages, clients, arguments.seed), axis=0)[:, 1:]
    gains -= gains.mean((1, 2), keepdims=True)
    gains -= gains.mean(0)

    run_command("member", "evidence", "evidence", "--directory=0")
    paths = [Path("evidence", "manifests", f"{version + 1}.json") for version in range(len(gains))]
    return {
        "chance": 1 / (arguments.members - 1),
        "manifests": compute_accuracy(gains, numpy.array([read_inclusion(path, weights) for path in paths])[:, 1:]),
        # This attacker already knows the owner of one passage of each member.
        "reference_passage": compute_accuracy(gains[:, :, 1:], gains[:, :, 0]),
    }


def main() -> None:
    """Prints the result as JSON."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data", type=lambda text: Path(text).absolute(), required=True, help="contracts as .jsonl")
    parser.add_argument("--base-model", default="EleutherAI/pythia-14m")
    parser.add_argument("--members", type=int, default=4)
    parser.add_argument("--passages", type=int, default=8, help="per member")
    parser.add_argument("--rounds", type=int, default=30)
    parser.add_argument("--unequal", action="store_true", help="weigh the members by contract counts")
    parser.add_argument("--set", action="append", default=[], help="a further setting of the run")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory), contextlib.ExitStack() as resources:
        print(json.dumps(run_attack(arguments, resources)))


if __name__ == "__main__":
    main()
