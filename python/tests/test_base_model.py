"""What is reported as the base model's is computed by the base model, whatever the adapter has changed in place."""

import peft
import pytest
import torch
import transformers
from member_runs import TOKENS, compute_loss, load_export, start_run
from tiny_models import SIZES, create_model

import sparsemerge
from sparsemerge.tasks.scoring import TaskEvaluator, TaskScorer
from sparsemerge.tasks.task_file import Task, TaskExample
from sparsemerge.training.language_model import ModelOptions
from sparsemerge.training.saved_adapter import load_saved_trainer, read_plain_values


@pytest.mark.parametrize(
    "options",
    [
        {"bias": "all"},
        {"bias": "lora_only", "modules_to_save": ["norm"]},
        {"target_modules": ["embed_tokens", "q_proj"]},
        {"layer_replication": [(0, 2), (0, 3)]},
        {"layer_replication": [(0, 1), (0, 2)]},
    ],
    ids=["all biases", "some biases", "saved embeddings", "replicated layers", "dropped layer"],
)
@torch.no_grad()
def test_base_score_is_computed_by_the_base_model(tmp_path, base_directory, monkeypatch, options):
    config = transformers.LlamaConfig(**SIZES | {"num_hidden_layers": 3}, attention_bias=True, initializer_range=0.2)
    transformers.LlamaForCausalLM(config).save_pretrained(tmp_path / "base")
    transformers.AutoTokenizer.from_pretrained(base_directory).save_pretrained(tmp_path / "base")
    base_model = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "base")
    expected_logits = [base_model(TOKENS).logits]
    model = peft.get_peft_model(base_model, peft.LoraConfig(task_type="CAUSAL_LM", **options)).eval()
    for name, tensor in model.named_parameters():
        if tensor.requires_grad or "embed_tokens.base_layer" in name:
            tensor.add_(torch.randn_like(tensor) / 10)
    model.save_pretrained(tmp_path / "adapter")
    model = peft.AutoPeftModelForCausalLM.from_pretrained(tmp_path / "adapter")
    expected_logits.append(model(TOKENS).logits)

    with torch.enable_grad():
        trainer, tokenizer, _, layout = load_saved_trainer(tmp_path / "adapter", ModelOptions(precision="float32"))
    layout.load_values(read_plain_values(tmp_path / "adapter", layout))
    logits, compute_scores = [], TaskScorer.compute_scores
    monkeypatch.setattr(
        TaskScorer, "compute_scores", lambda self: logits.append(trainer.model(TOKENS).logits) or compute_scores(self)
    )
    task = Task("name", "extraction", [TaskExample("", "Law:", ("Ohio",), ())])
    TaskEvaluator([task], trainer.model, tokenizer, "completion").compare_adapter()

    torch.testing.assert_close(logits, expected_logits, rtol=0, atol=1e-3)


def test_members_base_loss_excludes_the_biases_of_the_run(consortium, base_directory):
    initial, model = create_model(base_directory, bias="all"), create_model(base_directory, bias="all")
    expected = compute_loss(model)
    member_directory = start_run(consortium, initial, base_directory, rounds=3, local_steps=4)
    optimizer, losses = torch.optim.SGD(model.parameters(), lr=0.3), []

    def evaluate_model():
        losses.append(compute_loss(model))
        return losses[-1]

    with sparsemerge.Member(member_directory) as member:
        for index in range(3):  # The later calls begin with the trained biases.
            if index == 2:
                model = load_export(consortium, base_directory)
                model.set_adapter("default")
            losses.clear()
            for current_round in member.iterate_rounds(model, evaluate=evaluate_model):
                for _ in current_round.iterate_steps():
                    model(TOKENS, labels=TOKENS).loss.backward()
                    optimizer.step()
                    optimizer.zero_grad()
            assert losses[0] == pytest.approx(expected, abs=1e-5)
            assert compute_loss(model) < expected - 0.01


def test_float32_score_of_a_tied_head_has_no_rounding(tmp_path, base_directory):
    config = transformers.LlamaConfig(**SIZES, tie_word_embeddings=True, initializer_range=0.2)
    transformers.LlamaForCausalLM(config).bfloat16().save_pretrained(tmp_path / "base")
    transformers.AutoTokenizer.from_pretrained(base_directory).save_pretrained(tmp_path / "base")
    model = create_model(tmp_path / "base", target_modules=["q_proj", "lm_head"], init_lora_weights=False)
    model.save_pretrained(tmp_path / "adapter", save_embedding_layers=False)

    trainer, _, _, layout = load_saved_trainer(tmp_path / "adapter", ModelOptions(device="cpu", precision="float32"))
    layout.load_values(read_plain_values(tmp_path / "adapter", layout))

    torch.testing.assert_close(trainer.model(TOKENS).logits, model(TOKENS).logits, rtol=0, atol=1e-4)
