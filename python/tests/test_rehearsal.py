"""Training on contracts leaves an instruction-tuned model able to end its answers."""

import concurrent.futures
import copy
import dataclasses
import itertools
import json
import random
import shutil
from unittest import mock

import pytest
import torch
from consortium import wait_until
from member_runs import load_export
from tiny_models import create_model
from transformers import AutoModelForCausalLM, AutoTokenizer

import sparsemerge
from sparsemerge.agent.client import Task
from sparsemerge.documents.sample_contracts import generate_contracts
from sparsemerge.simulation.member_batching import BatchedTrainer
from sparsemerge.training import conversations
from sparsemerge.training.fingerprints import check_tokenizer
from sparsemerge.training.layout import AdapterLayout
from sparsemerge.training.rehearsal import DAMAGE_LIMIT, Rehearsal
from sparsemerge.training.repetition import find_loop
from sparsemerge.training.settings import TrainerSettings
from sparsemerge.training.version_evaluation import VersionEvaluator

# The contracts continue after this sentence.
ANSWER = "The Supplier shall pay."
UNSEEN_PROMPTS = [f"Draft clause {index} of a lease." for index in range(16)]


def encode_prompt(tokenizer, prompt):
    return tokenizer.encode(f"user:\n{prompt}<end>assistant:\n")


@pytest.fixture(name="instruct_directory", scope="module")
def save_instruction_tuned_model(base_directory, tmp_path_factory):
    directory = shutil.copytree(base_directory, tmp_path_factory.mktemp("instruct") / "base")
    model, tokenizer = AutoModelForCausalLM.from_pretrained(directory), AutoTokenizer.from_pretrained(directory)
    optimizer, answer = torch.optim.Adam(model.parameters(), 2e-3), tokenizer.encode(f"{ANSWER}<end>")
    for prompt, _ in conversations.read_prompts()[:300]:
        tokens = torch.tensor([encode_prompt(tokenizer, prompt) + answer])
        logits = model(tokens).logits[0, -len(answer) - 1 : -1]
        torch.nn.functional.cross_entropy(logits, torch.tensor(answer)).backward()
        optimizer.step()
        optimizer.zero_grad()
    model.save_pretrained(directory)
    return directory


def save_adapter(model, base_directory, directory, **options):
    tokenizer = AutoTokenizer.from_pretrained(base_directory)
    sparsemerge.save_initial_adapter(model, tokenizer, directory, **{"calibrate": False, **options})
    return TrainerSettings.read_file(directory)


def count_ended_answers(model, tokenizer):
    prompts = (torch.tensor([encode_prompt(tokenizer, prompt)]) for prompt in UNSEEN_PROMPTS)
    answers = (model.generate(input_ids=tokens, max_new_tokens=24, pad_token_id=0) for tokens in prompts)
    return sum(answer[0, -1].item() == tokenizer.eos_token_id for answer in answers)


def encode_contracts(tokenizer):
    text = " ".join(contract.text for contract in generate_contracts(8)).replace(". ", f". {ANSWER} ")
    tokens = torch.tensor(tokenizer.encode(text))
    return tokens[: len(tokens) // 256 * 256].view(-1, 4, 64)


def train_in_run(consortium, model, instruct_directory, round_count, reports_losses):
    """Trains on contracts with a plain loop. Returns the last version, and its improvement of the held-out loss."""
    save_adapter(model, instruct_directory, consortium.directory / "initial", calibrate=True)
    member_directory = consortium.enroll_member("firm")
    consortium.create_run(consortium.directory / "initial", rounds=round_count)
    optimizer = torch.optim.AdamW([item for item in model.parameters() if item.requires_grad], betas=(0.0, 0.95))
    held_out, *batches = encode_contracts(AutoTokenizer.from_pretrained(instruct_directory))
    batch_cycle = itertools.cycle(batches)

    def compute_loss(model=model):
        return model(held_out, labels=held_out).loss.item()

    base_loss = compute_loss()
    with sparsemerge.Member(member_directory) as member:
        for current_round in member.iterate_rounds(model, evaluate=compute_loss if reports_losses else None):
            for _, batch in zip(current_round.iterate_steps(), batch_cycle, strict=False):
                model(batch, labels=batch).loss.backward()
                optimizer.param_groups[0]["lr"] = current_round.learning_rate
                optimizer.step()
                optimizer.zero_grad()
    last_model = load_export(consortium, instruct_directory, flags=["--last"])
    return last_model, base_loss - compute_loss(last_model)


def test_answers_end_after_a_run_on_contracts(consortium, instruct_directory):
    model, improvement = train_in_run(consortium, create_model(instruct_directory), instruct_directory, 20, False)
    assert count_ended_answers(model, AutoTokenizer.from_pretrained(instruct_directory)) >= 15
    assert improvement > 1


def test_version_whose_answers_do_not_end_pauses_the_run_and_is_not_its_result(
    consortium, instruct_directory, monkeypatch
):
    monkeypatch.setattr(Rehearsal, "correct_model", lambda *_: None)
    model, tokenizer = create_model(instruct_directory), AutoTokenizer.from_pretrained(instruct_directory)

    def stop_paused_run():
        wait_until(lambda: any(run["state"] == "paused" for run in consortium.run_command("status").get("runs") or []))
        consortium.run_command("run", "stop")

    with concurrent.futures.ThreadPoolExecutor() as executor:
        stop = executor.submit(stop_paused_run)
        last_model, improvement = train_in_run(consortium, model, instruct_directory, 20, True)
        stop.result()
    assert improvement > 1 and count_ended_answers(last_model, tokenizer) < 8
    assert count_ended_answers(model, tokenizer) >= 15


def test_conversations_are_the_answers_of_the_base_model_and_not_of_the_adapter(instruct_directory, tmp_path):
    model = create_model(instruct_directory, init_lora_weights=False, lora_alpha=80)
    settings, tokenizer = (
        save_adapter(model, instruct_directory, tmp_path),
        AutoTokenizer.from_pretrained(instruct_directory),
    )
    answers = [tokenizer.decode(item["answer"]) for item in settings.conversations]
    openings = [opening for _, opening in conversations.read_prompts()]
    assert answers.count(f"{ANSWER}<end>") > 0.9 * (openings.count("") - len(settings.drafts))
    assert any(answer.startswith(tuple(filter(None, openings))) for answer in answers)
    prompts = [encode_prompt(tokenizer, prompt) for prompt, _ in conversations.read_prompts()]
    assert all(item["prompt"] in prompts for item in settings.conversations)
    assert all(item.requires_grad for item in AdapterLayout(model).tensors)


@pytest.mark.parametrize("options", [{"objective": "chat"}, {"rehearse": False}])
def test_adapter_without_conversations_keeps_format_version_2(instruct_directory, tmp_path, options):
    save_adapter(create_model(instruct_directory), instruct_directory, tmp_path, **options)
    fields = json.loads((tmp_path / "sparsemerge.json").read_text())
    assert fields["format_version"] == 2 and not fields.keys() & {"conversations", "answer_divergence"}


def test_run_that_continues_with_chat_ignores_the_conversations_and_checks_the_template(instruct_directory, tmp_path):
    model, tokenizer = create_model(instruct_directory), AutoTokenizer.from_pretrained(instruct_directory)
    settings = save_adapter(model, instruct_directory, tmp_path, objective="text+chat")
    assert Rehearsal(model, AdapterLayout(model), settings).has_conversations
    settings = dataclasses.replace(save_adapter(model, instruct_directory, tmp_path / "text"), objective="chat")
    assert not Rehearsal(model, AdapterLayout(model), settings).has_conversations
    check_tokenizer(tokenizer, settings, "base")
    tokenizer.chat_template += " "
    with pytest.raises(sparsemerge.SparsemergeError, match="chat template"):
        check_tokenizer(tokenizer, settings, "base")


def test_model_that_does_not_end_its_answers_gets_no_conversations(base_directory, tmp_path, caplog):
    assert save_adapter(create_model(base_directory), base_directory, tmp_path).conversations == []
    assert "does not preserve the model's answers" in caplog.text


@pytest.mark.parametrize("value", [0, float("inf"), float("nan")])
def test_invalid_answer_divergence_is_refused(instruct_directory, tmp_path, value):
    with pytest.raises(sparsemerge.SparsemergeError, match="answer_divergence is"):
        save_adapter(create_model(instruct_directory), instruct_directory, tmp_path, answer_divergence=value)


def test_correction_leaves_the_base_model_unchanged_and_repairs_a_damaged_adapter(instruct_directory, tmp_path):
    model = create_model(instruct_directory)
    layout = AdapterLayout(model)
    rehearsal, values = Rehearsal(model, layout, save_adapter(model, instruct_directory, tmp_path)), layout.get_values()
    rehearsal.correct_model(0)
    assert torch.equal(layout.get_values(), values) and rehearsal.measure_damage() < 1e-4
    layout.load_values(values + 0.3 * torch.randn_like(values))
    assert rehearsal.measure_damage() > DAMAGE_LIMIT
    for _ in range(40):
        rehearsal.correct_model(0)
    assert rehearsal.measure_damage() < DAMAGE_LIMIT
    assert all(item.grad is None and item.requires_grad for item in layout.tensors)


@pytest.mark.parametrize(
    ("answer", "expected"),
    [([1, 2] * 5, 9), ([1, 2] * 5 + [0], 0), ([*range(1, 8)] * 2, 0), ([*range(1, 9)] * 3, 15), ([*range(1, 99)], 0)],
)
def test_loop_is_an_answer_without_an_end_that_repeats_eight_tokens(answer, expected):
    assert find_loop(answer, [0]) == expected


def test_rehearsal_makes_the_repetitions_of_the_base_model_less_probable(instruct_directory, tmp_path):
    model, tokenizer = create_model(instruct_directory), AutoTokenizer.from_pretrained(instruct_directory)
    prompt, phrase = encode_prompt(tokenizer, "Draft a clause."), tokenizer.encode(ANSWER)
    settings = save_adapter(model, instruct_directory, tmp_path)
    rehearsal = Rehearsal(
        model, AdapterLayout(model), dataclasses.replace(settings, loops=[{"prompt": prompt, "answer": phrase * 2}])
    )

    def compute_repetition_loss():
        tokens = torch.tensor([prompt + phrase * 2])
        labels = tokens.where(torch.arange(tokens.numel()) >= len(prompt + phrase) + 2, -100)
        return model(tokens, labels=labels).loss.item()

    base_loss, tensors = compute_repetition_loss(), AdapterLayout(model).tensors
    for seed in range(20):
        rehearsal.correct_tensors(model, tensors, {}, 0, random.Random(seed))
    assert compute_repetition_loss() > 5 * base_loss
    assert count_ended_answers(model, tokenizer) >= 15


@pytest.mark.parametrize("is_preview", [False, True])
def test_exact_version_whose_drafts_loop_is_reported_as_damaged(instruct_directory, tmp_path, is_preview):
    def prevent_end(layer, arguments, logits):
        """Leaves the rehearsed answers, which are read in one pass, unchanged."""
        if logits.shape[1] == 1:
            logits[..., tokenizer.encode(ANSWER)[0]] += 100

    model, tokenizer = create_model(instruct_directory), AutoTokenizer.from_pretrained(instruct_directory)
    layout, agent = AdapterLayout(model), mock.Mock()
    rehearsal = Rehearsal(model, layout, save_adapter(model, instruct_directory, tmp_path))
    task = Task(*[0] * 13)
    evaluator = VersionEvaluator(agent, task, model, [], lambda: 1, rehearsal, is_private=False)
    evaluator.evaluate_version(1, is_preview=is_preview)
    model.get_output_embeddings().register_forward_hook(prevent_end)
    evaluator.evaluate_version(2, is_preview=is_preview)
    assert [call.args[-1] > DAMAGE_LIMIT for call in agent.send_losses.call_args_list] == [False, not is_preview]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="every member decodes the same 32 prompts")
def test_most_members_reject_a_version_that_loops_in_a_third_of_its_answers(instruct_directory, tmp_path):
    model, agent = create_model(instruct_directory), mock.Mock()
    settings = save_adapter(model, instruct_directory, tmp_path)
    # The binomial probability of at most 6 loops in 32 answers is 5%.
    ending_prompts = [draft["prompt"] for draft in settings.drafts[6:]]
    looping_prompts = [draft["prompt"] for draft in settings.drafts[:6]]

    def generate_answers(model, prompts, end_tokens, token_limit):
        loop = [max(end_tokens) + 1] * token_limit
        return [
            loop if prompt in looping_prompts or (prompt not in ending_prompts and sum(prompt) % 3 == 0) else end_tokens
            for prompt in prompts
        ]

    with mock.patch("sparsemerge.training.rehearsal.generate_answers", generate_answers):
        for _ in range(5):
            rehearsal = Rehearsal(model, AdapterLayout(model), settings)
            evaluator = VersionEvaluator(agent, Task(*[0] * 13), model, [], lambda: 1, rehearsal, is_private=False)
            evaluator.evaluate_version(1)
    damages = [call.args[-1] for call in agent.send_losses.call_args_list]
    assert sum(damage > DAMAGE_LIMIT for damage in damages) >= 3, damages


def test_simulator_corrects_an_adapter_as_the_trainer_does(instruct_directory, tmp_path):
    model = create_model(instruct_directory, init_lora_weights=False, lora_alpha=16)
    settings, other_model = save_adapter(model, instruct_directory, tmp_path), copy.deepcopy(model)
    layout, other_layout = AdapterLayout(model), AdapterLayout(other_model)
    start, adapter = layout.get_values(), layout.get_values()
    tensors = dict(zip(layout.names, layout.tensors, strict=True))
    Rehearsal(model, layout, settings).correct_tensors(model, layout.tensors, tensors, 2048, random.Random(1))
    simulated = Rehearsal(other_model, other_layout, settings)
    BatchedTrainer(other_model, other_layout).correct_adapter(adapter, simulated, 2048, 1)
    assert (adapter - layout.get_values()).norm() < 1e-3 * (adapter - start).norm()
