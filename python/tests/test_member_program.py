"""What a program may do around its Member."""

import copy

import peft
import torch
import transformers
from member_runs import TOKENS, compute_loss, start_run
from tiny_models import create_model

import sparsemerge
from sparsemerge.training.predictions import compute_predictions


def test_program_changes_its_directory_and_copies_the_model(consortium, base_directory, monkeypatch):
    model = create_model(base_directory, init_lora_weights=False)
    member_directory = start_run(consortium, model, base_directory, rounds=1)
    monkeypatch.chdir(member_directory.parent)
    with sparsemerge.Member(member_directory.name) as member:
        monkeypatch.chdir(base_directory)
        assert member.run_directory.samefile(member_directory)
        for _ in member.iterate_rounds(model):
            snapshot, expected_loss = copy.deepcopy(model), compute_loss(model)
    assert member.final_task
    assert compute_loss(snapshot) == expected_loss


def test_classifier_without_a_padding_token_is_probed_like_single_sequences(base_directory):
    classifier = transformers.AutoModelForSequenceClassification.from_pretrained(base_directory, pad_token_id=None)
    model = peft.get_peft_model(classifier, peft.LoraConfig(task_type="SEQ_CLS", fan_in_fan_out=True)).eval()
    expected = torch.cat([model(row[None]).logits for row in TOKENS])
    torch.testing.assert_close(compute_predictions(model, TOKENS).logits, expected)
    assert model.config.pad_token_id is None
