"""The plain-loop API and the Trainer integration, against a real agent and a real cluster."""

import shutil
import time

import numpy
import pytest
import torch
from member_runs import TOKENS, check_equal_logits, compute_loss, load_export, start_run
from peft import LoraConfig, PeftModel, get_peft_model
from tiny_models import create_model, save_base_model
from transformers import AutoModelForCausalLM, AutoTokenizer, LlamaConfig, LlamaForCausalLM

import sparsemerge
from sparsemerge.agent.client import AgentClient
from sparsemerge.training.layout import AdapterLayout

FIXED_RATE = {"learning.learning_rate": 1e-3}


@pytest.mark.parametrize(
    ("dtype", "adapter_name", "lora_options"),
    [
        (torch.float32, "default", {"use_dora": True, "target_modules": ["c_attn", "wpe"]}),
        (torch.bfloat16, "contracts", {"modules_to_save": ["ln_f"]}),
        (torch.float16, "default", {"modules_to_save": ["lm_head"]}),
    ],
)
def test_plain_loop_ends_with_the_logits_of_the_export(consortium, base_directory, dtype, adapter_name, lora_options):
    initial_model = create_model(base_directory, dtype, adapter_name, **lora_options)
    member_directory = start_run(consortium, initial_model, base_directory, rounds=3)
    model = create_model(base_directory, dtype, "local_name", **lora_options)
    frozen_parameter = next(parameter for name, parameter in model.named_parameters() if "lora_A" in name)
    frozen_parameter.requires_grad_(False)
    optimizer = torch.optim.SGD([parameter for parameter in model.parameters() if parameter.requires_grad], 0.05)
    step_counts = {}

    with sparsemerge.Member(member_directory) as member:
        for current_round in member.iterate_rounds(model, evaluate=lambda: compute_loss(model)):
            if current_round.number == 1:
                check_equal_logits(model, initial_model)
            for _ in current_round.iterate_steps():
                optimizer.zero_grad()
                model(TOKENS, labels=TOKENS).loss.backward()
                optimizer.step()
            step_counts[current_round.number] = current_round.step_count

    assert not frozen_parameter.requires_grad
    assert step_counts == {1: 4, 2: 4, 3: 4}
    assert compute_loss(model) < compute_loss(initial_model)
    check_equal_logits(model, load_export(consortium, base_directory, dtype))
    assert [point["version"] for point in consortium.get_run()["losses"]] == [0, 1, 2, 3]


def test_preflight_names_each_mismatch(consortium, base_directory, tmp_path):
    member_directory = start_run(consortium, create_model(base_directory), base_directory, rounds=1)
    other_directory = save_base_model(tmp_path / "other", seed=1, vocabulary_size=400)
    tokenizer = AutoTokenizer.from_pretrained(base_directory)
    cases = [
        (create_model(other_directory), tokenizer, "base model differs.*wte.weight has other values"),
        (create_model(base_directory), AutoTokenizer.from_pretrained(other_directory), "tokenizer .* differs"),
        (create_model(base_directory, r=4), tokenizer, r"layout differs.*\[4, 64\] here and \[8, 64\] in the run"),
        (create_model(base_directory, lora_alpha=99), tokenizer, "lora_alpha is 99"),
    ]
    with sparsemerge.Member(member_directory) as member:
        for model, case_tokenizer, expected in cases:
            with pytest.raises(sparsemerge.SparsemergeError, match=expected):
                next(member.iterate_rounds(model, case_tokenizer))
        for dtype in (torch.bfloat16, torch.float16):
            base_model = AutoModelForCausalLM.from_pretrained(base_directory, dtype=dtype)
            model = get_peft_model(base_model, member.get_adapter_config())
            assert next(member.iterate_rounds(model, tokenizer)).number == 1
        assert member.get_status()["accepted_sequence"] == 0


def test_run_that_is_replaced_during_a_round_ends_with_its_result(consortium, base_directory):
    model = create_model(base_directory)
    member_directory = start_run(consortium, model, base_directory)
    with sparsemerge.Member(member_directory) as member:
        rounds = member.iterate_rounds(model, evaluate=lambda: compute_loss(model))
        next(rounds)
        old_files = list((member_directory / "tensors").glob("*-version-*"))
        assert old_files
        run_id = consortium.run_command("run", "stop")["id"]
        consortium.create_run(consortium.directory / "initial")
        deadline = time.monotonic() + 60
        while any(path.exists() for path in old_files):
            assert time.monotonic() < deadline, "the agent did not leave the old run"
            time.sleep(0.05)
        assert list(rounds) == []
        assert (member.final_task.run_id, member.final_task.state, member.result_version) == (run_id, "finished", 1)


def test_directory_admits_one_trainer_and_a_copy_has_its_own_agent(consortium, tmp_path):
    member_directory = consortium.enroll_member("firm")
    with sparsemerge.Member(member_directory) as member:
        member.get_status()
        with pytest.raises(sparsemerge.SparsemergeError, match="another trainer"):
            sparsemerge.Member(member_directory)
        shutil.copytree(member_directory, tmp_path / "copy", ignore=shutil.ignore_patterns("*.sock"))
        with sparsemerge.Member(tmp_path / "copy") as copy:
            assert copy.get_status()["directory"] == str(tmp_path / "copy")


def test_directory_without_a_member_names_the_join_command(tmp_path):
    with pytest.raises(sparsemerge.SparsemergeError, match="member join"):
        sparsemerge.Member(tmp_path / "absent")


@pytest.mark.skipif(not hasattr(LoraConfig, "ensure_weight_tying"), reason="this PEFT release ties no adapters")
@pytest.mark.parametrize("options", [{"modules_to_save": ["embed_tokens"]}, {"target_modules": ["embed_tokens"]}])
def test_tied_trainable_tensors_are_refused(options):
    config = LlamaConfig(
        vocab_size=32, hidden_size=8, num_hidden_layers=1, num_attention_heads=1, tie_word_embeddings=True
    )
    options = {"target_modules": ["q_proj"], **options}
    AdapterLayout(get_peft_model(LlamaForCausalLM(config), LoraConfig(**options)))
    with pytest.raises(sparsemerge.SparsemergeError, match="ensure_weight_tying"):
        AdapterLayout(get_peft_model(LlamaForCausalLM(config), LoraConfig(**options, ensure_weight_tying=True)))


@pytest.fixture(name="deltas")
def record_deltas(monkeypatch):
    """The step count and the delta of each submission."""
    recorded, submit_delta = [], AgentClient.submit_delta

    def record_delta(client, task, step_count, **fields):
        recorded.append((step_count, torch.from_numpy(numpy.fromfile(task.result_path, numpy.float32))))
        submit_delta(client, task, step_count, **fields)

    monkeypatch.setattr(AgentClient, "submit_delta", record_delta)
    return recorded


def add_per_step(member_directory, model, parameter, change, step_seconds=0.0):
    """Step-size control rescales the sum, unless the run has FIXED_RATE."""
    with sparsemerge.Member(member_directory) as member:
        for current_round in member.iterate_rounds(model, evaluate=lambda: compute_loss(model)):
            for index in current_round.iterate_steps():
                if index == 0:
                    yield member.get_status()["task_id"]
                parameter.data += change
                time.sleep(step_seconds)


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16])
def test_16_bit_adapter_reports_small_steps_and_no_rounding(consortium, base_directory, deltas, dtype):
    options = {"modules_to_save": ["ln_f"], "target_modules": ["c_attn", "wpe"]}
    member_directory = start_run(
        consortium, create_model(base_directory, **options), base_directory, rounds=2, **FIXED_RATE
    )
    model = create_model(base_directory, dtype, **options)
    next(parameter for name, parameter in model.named_parameters() if "lora_A" in name).requires_grad_(False)
    parameter = model.transformer.ln_f.modules_to_save["default"].weight

    list(add_per_step(member_directory, model, parameter, 2**-14))  # Neither dtype can add this to 1.

    assert [delta[delta != 0].tolist() for _, delta in deltas] == [[4 * 2**-14] * 64] * 2
    assert {parameter.dtype for parameter in model.parameters()} == {dtype}


@pytest.mark.parametrize("calibrate", [False, True])
def test_adapter_that_is_saved_during_a_round_is_ordinary(consortium, base_directory, tmp_path, calibrate):
    model = create_model(base_directory, torch.bfloat16, init_lora_weights=False, modules_to_save=["ln_f"])
    with sparsemerge.Member(start_run(consortium, model, base_directory, calibrate=calibrate)) as member:
        for _ in member.iterate_rounds(model):
            model.save_pretrained(tmp_path / "saved")
            break
    base_model = AutoModelForCausalLM.from_pretrained(base_directory, dtype=torch.bfloat16)
    check_equal_logits(model, PeftModel.from_pretrained(base_model, tmp_path / "saved", autocast_adapter_dtype=False))


def test_steps_that_never_change_the_adapter_are_an_error(consortium, base_directory):
    model = create_model(base_directory)
    member_directory = start_run(consortium, model, base_directory, rounds=5)
    with pytest.raises(sparsemerge.SparsemergeError, match="4 steps of round 2 did not change the adapter"):
        list(add_per_step(member_directory, model, torch.zeros(1), 1.0))
