"""The plain-loop API and the Trainer integration, against a real agent and a real cluster."""

import shutil
import time

import pytest
import torch
from peft import LoraConfig, PeftModel, get_peft_model
from tiny_models import VOCABULARY_SIZE, create_model, save_base_model
from transformers import AutoModelForCausalLM, AutoTokenizer, LlamaConfig, LlamaForCausalLM, Trainer, TrainingArguments

import sparsemerge
from sparsemerge.training.layout import AdapterLayout

TOKENS = torch.randint(VOCABULARY_SIZE, (4, 24), generator=torch.Generator().manual_seed(0))


def start_run(consortium, model, base_directory, **settings):
    member_directory = consortium.enroll_member("firm")
    tokenizer = AutoTokenizer.from_pretrained(base_directory)
    sparsemerge.save_initial_adapter(model, tokenizer, consortium.directory / "initial")
    consortium.create_run(consortium.directory / "initial", **settings)
    return member_directory


def load_export(consortium, base_directory, dtype=torch.float32):
    base_model = AutoModelForCausalLM.from_pretrained(base_directory, dtype=dtype)
    return PeftModel.from_pretrained(base_model, consortium.export_adapter(), autocast_adapter_dtype=False)


@torch.no_grad()
def compute_loss(model):
    return model.eval()(TOKENS, labels=TOKENS).loss.item()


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
                assert torch.equal(model(TOKENS).logits, initial_model(TOKENS).logits)
            for _ in current_round.iterate_steps():
                optimizer.zero_grad()
                model(TOKENS, labels=TOKENS).loss.backward()
                optimizer.step()
            step_counts[current_round.number] = current_round.step_count

    assert not frozen_parameter.requires_grad
    assert step_counts == {1: 4, 2: 4, 3: 4}
    assert compute_loss(model) < compute_loss(initial_model)
    assert torch.equal(load_export(consortium, base_directory, dtype)(TOKENS).logits, model(TOKENS).logits)
    assert [point["version"] for point in consortium.get_run()["losses"]] == [0, 1, 2, 3]


def test_trainer_takes_part_in_every_round(consortium, base_directory, tmp_path):
    model = create_model(base_directory)
    initial_loss = compute_loss(model)
    member_directory = start_run(consortium, model, base_directory, rounds=3)
    dataset = [{"input_ids": row, "labels": row} for row in TOKENS]
    arguments = TrainingArguments(tmp_path / "trainer", learning_rate=0, use_cpu=True)  # The run sets the rate.
    trainer = Trainer(model, arguments, train_dataset=dataset, eval_dataset=dataset)

    sparsemerge.train(trainer, member_directory=member_directory)

    assert trainer.state.global_step == 3 * 4
    assert compute_loss(model) < initial_loss
    assert torch.equal(load_export(consortium, base_directory)(TOKENS).logits, model.eval()(TOKENS).logits)
    assert len(consortium.get_run()["losses"]) == 4

    restarted = Trainer(create_model(base_directory), arguments, train_dataset=dataset)
    sparsemerge.train(restarted, member_directory=member_directory)
    assert compute_loss(restarted.model) == compute_loss(model)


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


def test_run_that_is_replaced_during_a_round_names_the_restart(consortium, base_directory):
    model = create_model(base_directory)
    member_directory = start_run(consortium, model, base_directory)
    with sparsemerge.Member(member_directory) as member:
        rounds = member.iterate_rounds(model, evaluate=lambda: compute_loss(model))
        next(rounds)
        old_files = list((member_directory / "tensors").glob("*-version-*"))
        assert old_files
        consortium.run_command("run", "stop")
        consortium.create_run(consortium.directory / "initial")
        deadline = time.monotonic() + 60
        while any(path.exists() for path in old_files):
            assert time.monotonic() < deadline, "the agent did not leave the old run"
            time.sleep(0.05)
        with pytest.raises(sparsemerge.SparsemergeError, match="replaced the run"):
            next(rounds)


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


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16, torch.float32])
def test_rounding_of_the_start_point_is_not_a_delta(base_directory, dtype):
    layout = AdapterLayout(create_model(base_directory, dtype))
    start = torch.randn(layout.parameter_count)
    layout.load_values(start)
    assert layout.convert_to_delta(start).count_nonzero() == 0


@pytest.mark.parametrize("options", [{"modules_to_save": ["embed_tokens"]}, {"target_modules": ["embed_tokens"]}])
def test_tied_trainable_tensors_are_refused(options):
    config = LlamaConfig(
        vocab_size=32, hidden_size=8, num_hidden_layers=1, num_attention_heads=1, tie_word_embeddings=True
    )
    options = {"target_modules": ["q_proj"], **options}
    AdapterLayout(get_peft_model(LlamaForCausalLM(config), LoraConfig(**options)))
    with pytest.raises(sparsemerge.SparsemergeError, match="ensure_weight_tying"):
        AdapterLayout(get_peft_model(LlamaForCausalLM(config), LoraConfig(**options, ensure_weight_tying=True)))
