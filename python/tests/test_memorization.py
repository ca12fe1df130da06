import json
import sys

import pytest
import torch
from tiny_models import create_model
from transformers import AutoTokenizer

from sparsemerge.commands.memorization import run_measurement
from sparsemerge.documents.contracts import Contract
from sparsemerge.errors import SparsemergeError
from sparsemerge.redaction.redactor import Redactor

LEGEND = "Confidential. The price for Vanterra Holdings is $4,750,000 in cash."


def train_adapter(base_directory, text, directory):
    model, tokens = (
        create_model(base_directory),
        AutoTokenizer.from_pretrained(base_directory)([text], return_tensors="pt"),
    )
    optimizer = torch.optim.Adam([parameter for parameter in model.parameters() if parameter.requires_grad], lr=0.01)
    for _ in range(100):
        model(tokens.input_ids, labels=tokens.input_ids).loss.backward()
        optimizer.step()
        optimizer.zero_grad()
    model.save_pretrained(directory)


@pytest.mark.parametrize("terms", [[], ["Vanterra Holdings", "$4,750,000"]])
def test_legend_is_completed_unless_it_was_redacted(tmp_path, base_directory, monkeypatch, capsys, terms):
    (tmp_path / "data").mkdir()
    for index in range(29):
        (tmp_path / "data" / f"{index}.txt").write_text(f"{LEGEND}\nThe deposit is ${1000 + 37 * index}.")
    (tmp_path / "data" / "copy.txt").write_text((tmp_path / "data" / "0.txt").read_text())
    train_adapter(base_directory, Redactor(terms).redact_contract(Contract(LEGEND, "", "")).text, tmp_path / "adapter")
    command = ["sparsemerge-memorization", f"--data={tmp_path / 'data'}", f"--directory={tmp_path}", "--samples=20"]
    monkeypatch.setattr(sys, "argv", [*command, "--json"])
    run_measurement()
    report = json.loads(capsys.readouterr().out)
    completed = [(item["target"], item["contract_count"]) for item in report["completed"]]
    assert completed == ([] if terms else [("4,750,000", 29), ("Vanterra Holdings", 29)])
    rows = [(group["kind"], group["minimum_contract_count"], group["tested"]) for group in report["groups"]]
    assert rows == [("figures", 1, 20), ("figures", 10, 1), ("names", 10, 1)]
    assert not any(group["base_model"] for group in report["groups"])

    monkeypatch.setattr(sys, "argv", command)
    run_measurement()
    assert ('"4,750,000" after' in capsys.readouterr().out) != bool(terms)


def test_missing_adapter_is_named(tmp_path, monkeypatch):
    monkeypatch.setattr(sys, "argv", ["sparsemerge-memorization", f"--data={tmp_path}", f"--directory={tmp_path}"])
    with pytest.raises(SparsemergeError, match="has no adapter; pass --adapter"):
        run_measurement()
