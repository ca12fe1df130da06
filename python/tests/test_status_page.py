"""The losses of real trainers, as the operator sees them."""

import json
import subprocess
import urllib.request

import pytest
from consortium import TIMEOUT_SECONDS
from tiny_models import create_model
from transformers import AutoTokenizer

import sparsemerge

ROUND_COUNT = 4


def test_page_and_status_show_the_trainers_losses(consortium, base_directory, contracts_directory):
    adapter_directory = consortium.directory / "initial"
    tokenizer = AutoTokenizer.from_pretrained(base_directory)
    sparsemerge.save_initial_adapter(create_model(base_directory), tokenizer, adapter_directory, sequence_length=64)
    names = ["first", "second"]
    for name in names:
        consortium.enroll_member(name)
    consortium.create_run(adapter_directory, rounds=ROUND_COUNT, minimum_members=2, minimum_updates=2)
    for trainer in [consortium.start_trainer(name, contracts_directory) for name in names]:
        assert trainer.wait(TIMEOUT_SECONDS) == 0

    dashboard = consortium.start_process("dashboard", consortium.binary, "dashboard", stdout=subprocess.PIPE)
    with dashboard.stdout as output:
        page_url = output.readline().decode().strip()
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"{page_url}report.json") as response:
        page_report = json.load(response)
    dashboard.terminate()

    run = consortium.run_command("status", "--strict")["runs"][-1]
    assert page_report["runs"] == [run]
    assert page_report["warnings"] == []
    reported = [(point["version"], point["report_count"]) for point in run["losses"]]
    assert reported == [(version, len(names)) for version in range(ROUND_COUNT + 1)]
    assert run["losses"][0]["change"] == pytest.approx(0, abs=1e-3)
    assert run["current_loss"] == run["losses"][-1]
    assert run["current_loss"]["loss"] < run["losses"][0]["loss"]
    assert run["best_version"] == min(run["losses"], key=lambda point: point["change"])["version"]
