"""An adapter whose modules_to_save have buffers, one of them an integer."""

import copy

import pytest
import torch
import transformers
from peft import LoraConfig, PeftModel, get_peft_model

import sparsemerge


def test_adapter_with_batch_normalization_trains_and_equals_the_export(consortium):
    base_model = transformers.ResNetForImageClassification(
        transformers.ResNetConfig(embedding_size=8, hidden_sizes=[8], depths=[1], layer_type="basic")
    )
    images, labels = torch.randn(8, 3, 16, 16), torch.arange(8) % 2
    base_model(images)  # Changes the statistics and their counters.
    config = LoraConfig(r=4, target_modules=["convolution"], modules_to_save=["normalization", "classifier"])
    model = get_peft_model(copy.deepcopy(base_model), config).eval()
    initial_loss = model(pixel_values=images, labels=labels).loss.item()
    model.save_pretrained(consortium.directory / "initial")
    member_directory = consortium.enroll_member("firm")
    consortium.create_run(consortium.directory / "initial", rounds=3)

    optimizer = torch.optim.AdamW(model.parameters(), betas=(0.0, 0.95), weight_decay=0)
    with sparsemerge.Member(member_directory) as member:
        for current_round in member.iterate_rounds(model):
            for _ in current_round.iterate_steps():
                optimizer.param_groups[0]["lr"] = 100 * current_round.learning_rate  # The change is then scaled back.
                optimizer.zero_grad()
                model(pixel_values=images, labels=labels).loss.backward()
                optimizer.step()

    exported = PeftModel.from_pretrained(base_model, consortium.export_adapter("--last")).eval()
    output = exported(pixel_values=images, labels=labels)
    torch.testing.assert_close(output.logits, model(pixel_values=images).logits)
    assert output.loss < initial_loss
    assert {value.item() for name, value in exported.named_buffers() if name.endswith("num_batches_tracked")} == {1}


def test_training_mode_is_refused_although_the_loop_body_ends_in_evaluation_mode(consortium):
    def train_and_validate(member):
        for current_round in member.iterate_rounds(model):
            model.train()
            for _ in current_round.iterate_steps():
                model(pixel_values=torch.ones(2, 3, 16, 16))
            model.eval()

    config = transformers.ResNetConfig(embedding_size=8, hidden_sizes=[8], depths=[1], layer_type="basic")
    model = get_peft_model(
        transformers.ResNetForImageClassification(config), LoraConfig(target_modules=["convolution"])
    )
    model.eval().save_pretrained(consortium.directory / "initial")
    member_directory = consortium.enroll_member("firm")
    consortium.create_run(consortium.directory / "initial", rounds=1)
    with (
        sparsemerge.Member(member_directory) as member,
        pytest.raises(sparsemerge.SparsemergeError, match="running_mean"),
    ):
        train_and_validate(member)
