"""Mixed precision and attention kernels that a caller of the Python API has chosen."""

import copy
import os
import subprocess
import sys
from pathlib import Path

import peft
import pytest
import torch
import transformers
from member_runs import TOKENS, check_equal_logits, load_export, start_run
from tiny_models import create_model
from transformers.integrations.sdpa_attention import sdpa_attention_forward

import sparsemerge
from sparsemerge.training.gradient_check import select_attention_kernel
from sparsemerge.training.models import keep_quantized_layers_differentiable
from sparsemerge.training.precision import check_precision

# Accelerate's state is global, so a Trainer with mixed precision needs its own process.
TRAINER_SCRIPT = """
import sys, sparsemerge, transformers
from tiny_models import create_model
rows = [{"input_ids": [1, 2, 3, 4], "labels": [1, 2, 3, 4]}] * 4
arguments = transformers.TrainingArguments(sys.argv[3], use_cpu=True, report_to="none")
trainer = transformers.Trainer(create_model(sys.argv[1]), arguments, train_dataset=rows)
sparsemerge.train(trainer, member_directory=sys.argv[2])
"""


@pytest.fixture
def sensitive_directory(base_directory, tmp_path):
    model = create_model(base_directory).unload()
    model.transformer.h[0].attn.c_proj.bias.data += 100  # Layer normalization removes it, after bfloat16 has rounded.
    model.save_pretrained(tmp_path / "sensitive")
    return tmp_path / "sensitive"


def train_under_autocast(model, member_directory, is_whole_loop=False):
    optimizer = torch.optim.AdamW(model.parameters())
    outer_autocast = torch.autocast("cpu", torch.bfloat16, enabled=is_whole_loop, cache_enabled=False)
    with sparsemerge.Member(member_directory) as member, outer_autocast:
        for current_round in member.iterate_rounds(model):
            for _ in current_round.iterate_steps():
                optimizer.param_groups[0]["lr"] = current_round.learning_rate
                optimizer.zero_grad()
                with torch.autocast("cpu", torch.bfloat16):
                    loss = model(TOKENS, labels=TOKENS).loss
                loss.backward()
                optimizer.step()


def count_accepted_deltas(consortium, member_directory):
    return consortium.run_command("member", "status", "--directory", member_directory)["accepted_sequence"]


def test_autocast_that_changes_the_predictions_is_refused(consortium, base_directory, sensitive_directory, tmp_path):
    member_directory = start_run(consortium, create_model(sensitive_directory), base_directory, rounds=1)
    for is_whole_loop in (False, True):
        with pytest.raises(sparsemerge.SparsemergeError, match="bfloat16 changes this model's predictions"):
            train_under_autocast(create_model(sensitive_directory), member_directory, is_whole_loop)
    result = subprocess.run(
        [sys.executable, "-c", TRAINER_SCRIPT, sensitive_directory, member_directory, tmp_path / "output"],
        cwd=Path(__file__).parent,
        env={**os.environ, "ACCELERATE_MIXED_PRECISION": "bf16"},
        capture_output=True,
        text=True,
    )
    assert "bfloat16 changes this model's predictions" in result.stderr
    assert count_accepted_deltas(consortium, member_directory) == 0


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_autocast_that_preserves_the_predictions_trains(consortium, base_directory, dtype):
    initial_model = create_model(base_directory, modules_to_save=["ln_f"])
    member_directory = start_run(consortium, initial_model, base_directory, rounds=2)
    train_under_autocast(create_model(base_directory, dtype, modules_to_save=["ln_f"]), member_directory)
    assert count_accepted_deltas(consortium, member_directory) == 2


def test_16_bit_evaluation_does_not_round_the_model(consortium, base_directory, tmp_path):
    member_directory = start_run(consortium, create_model(base_directory), base_directory, rounds=1)
    rows = [{"input_ids": row, "labels": row} for row in TOKENS]
    for _ in range(2):  # The second Trainer starts after the run has finished.
        arguments = transformers.TrainingArguments(tmp_path, use_cpu=True, report_to="none", bf16_full_eval=True)
        trainer = transformers.Trainer(create_model(base_directory), arguments, train_dataset=rows, eval_dataset=rows)
        sparsemerge.train(trainer, member_directory=member_directory)
        assert {parameter.dtype for parameter in trainer.model.parameters()} == {torch.float32}
    check_equal_logits(trainer.model, load_export(consortium, base_directory))


@pytest.mark.parametrize("is_bypassed", [False, True], ids=["corrected", "replaced"])
def test_model_with_large_logits_has_correct_gradients_and_other_models_are_unchanged(
    consortium, base_directory, tmp_path, caplog, is_bypassed
):
    transformers.AttentionInterface.register("direct", sdpa_attention_forward)
    base_model = transformers.AutoModelForCausalLM.from_pretrained(base_directory)
    for block in base_model.transformer.h:  # The keys share a large component, as those of Pythia do.
        block.attn.c_attn.bias.data[:64], block.attn.c_attn.bias.data[64:128] = 3, 10_000
    base_model.save_pretrained(tmp_path / "changed")
    model = create_model(tmp_path / "changed", init_lora_weights=False)
    model.config._attn_implementation = implementation = "direct" if is_bypassed else "sdpa"
    reference = copy.deepcopy(model).double()
    reference(TOKENS, labels=TOKENS).loss.backward()
    member_directory = start_run(consortium, model, base_directory, calibrate=False, rounds=1)
    original_attention = torch.nn.functional.scaled_dot_product_attention

    with sparsemerge.Member(member_directory) as member:
        for _ in member.iterate_rounds(model):
            model(TOKENS, labels=TOKENS).loss.backward()
            assert torch.nn.functional.scaled_dot_product_attention is original_attention
            assert transformers.AttentionInterface()["sdpa"] is sdpa_attention_forward
            break

    actual, expected = (
        torch.cat([parameter.grad.flatten() for parameter in item.parameters() if parameter.requires_grad])
        for item in (model, reference)
    )
    assert (actual - expected).norm() < 0.01 * expected.norm()
    assert model.config._attn_implementation == implementation
    assert ("using slower kernels" in caplog.text) == is_bypassed
    assert torch.backends.cuda.flash_sdp_enabled()


def test_rounded_float32_products_that_change_the_predictions_are_refused(base_directory, sensitive_directory):
    def round_output(module, inputs, output):  # Most CPUs ignore the setting.
        return output if torch.get_float32_matmul_precision() == "highest" else output.bfloat16().float()

    robust_model, sensitive_model = create_model(base_directory), create_model(sensitive_directory)
    for model in (robust_model, sensitive_model):
        model.transformer.h[0].attn.c_proj.register_forward_hook(round_output)
    check_precision(sensitive_model, TOKENS.tolist())
    torch.set_float32_matmul_precision("medium")
    try:
        check_precision(robust_model, TOKENS.tolist())
        with pytest.raises(sparsemerge.SparsemergeError, match="reduced precision of float32 products"):
            check_precision(sensitive_model, TOKENS.tolist())
        assert torch.get_float32_matmul_precision() == "medium"
    finally:
        torch.set_float32_matmul_precision("highest")


def test_gradient_check_admits_a_model_that_runs_only_under_autocast(base_directory, caplog):
    model = create_model(base_directory)
    head = model.get_output_embeddings()
    head.weight = torch.nn.Parameter(head.weight.bfloat16(), requires_grad=False)
    with select_attention_kernel(model, TOKENS.tolist()):
        assert "gradients are not checked" in caplog.text


@pytest.mark.parametrize(
    ("is_quantized", "error", "is_kept"), [(True, 0.03, True), (True, 0.3, False), (False, 0.03, False)]
)
def test_gradient_check_allows_for_the_rounding_of_quantized_layers(
    base_directory, monkeypatch, is_quantized, error, is_kept
):
    def compute_attention(*arguments, **options):  # The rounding of a model this small stays below 1%.
        output = original_attention(*arguments, **options)
        if torch.backends.cuda.flash_sdp_enabled():
            output.register_hook(lambda gradient: (1 + error) * gradient)
        return output

    original_attention = torch.nn.functional.scaled_dot_product_attention
    monkeypatch.setattr(torch.nn.functional, "scaled_dot_product_attention", compute_attention)
    quantization = transformers.BitsAndBytesConfig(
        load_in_4bit=True, bnb_4bit_quant_type="nf4", bnb_4bit_compute_dtype=torch.bfloat16
    )
    base_model = transformers.AutoModelForCausalLM.from_pretrained(
        base_directory, dtype=torch.float32, quantization_config=quantization if is_quantized else None
    )
    model = peft.get_peft_model(base_model, peft.LoraConfig(target_modules=["c_attn"], task_type="CAUSAL_LM"))
    keep_quantized_layers_differentiable(model)
    with select_attention_kernel(model, TOKENS.tolist()):
        assert torch.backends.cuda.flash_sdp_enabled() == is_kept


@pytest.mark.skipif(not hasattr(torch.backends, "fp32_precision"), reason="this PyTorch has a single setting")
@pytest.mark.parametrize(
    ("setting", "enabled", "disabled"), [("fp32_precision", "tf32", "ieee"), ("cuda.matmul.allow_tf32", True, False)]
)
def test_caller_can_disable_tf32_after_the_precision_check(setting, enabled, disabled):
    script = f"""
import torch
from sparsemerge.training.precision import check_precision

torch.backends.{setting} = {enabled!r}
check_precision(None, [], torch.bfloat16)
assert torch.backends.cuda.matmul.fp32_precision == "tf32"
torch.backends.{setting} = {disabled!r}
assert torch.get_float32_matmul_precision() == "highest"
"""
    subprocess.run([sys.executable, "-c", script], check=True)
