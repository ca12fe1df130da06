"""The score of a model whose greedy answer is known."""

import string

import pytest
import torch
from tiny_models import VOCABULARY_SIZE, create_model
from tokenizers import SentencePieceBPETokenizer
from transformers import AutoTokenizer, PreTrainedTokenizerFast

from sparsemerge.documents.sample_contracts import generate_contracts
from sparsemerge.tasks.scoring import TaskEvaluator
from sparsemerge.tasks.task_file import Task, TaskExample

CHOICES = ("Yes", "Yes, with consent", "No", "1", "1.5", "10")


@pytest.fixture(params=["byte-level", "SentencePiece"])
def tokenizer(request, base_directory):
    if request.param == "byte-level":
        return AutoTokenizer.from_pretrained(base_directory)
    encoder = SentencePieceBPETokenizer()
    texts = [contract.text for contract in generate_contracts(20)] + [string.printable]
    encoder.train_from_iterator(
        texts, VOCABULARY_SIZE - 8, min_frequency=1, special_tokens=["<end>"], show_progress=False
    )
    return PreTrainedTokenizerFast(tokenizer_object=encoder._tokenizer, eos_token="<end>")


def score_text(base_directory, tokenizer, text, example, kind="classification", objective="completion"):
    """Scores a model that predicts the tokens of `text`. After any other token, it prefers a wrong choice."""
    model, tokens = create_model(base_directory), tokenizer.encode(text, add_special_tokens=False)
    fallback = torch.zeros(VOCABULARY_SIZE)
    fallback[tokenizer.encode("Type: No, with consent.5", add_special_tokens=False)] = 1

    def replace_logits(_module, _arguments, options, output):
        sequence.extend(options["input_ids"][0].tolist())
        output.logits[0, -1] = fallback
        if sequence == tokens[: len(sequence)] != tokens:
            output.logits[0, -1, tokens[len(sequence)]] = 10

    sequence = []
    (scorer,) = TaskEvaluator([Task("name", kind, [example])], model, tokenizer, objective).scorers
    model.get_base_model().register_forward_hook(replace_logits, with_kwargs=True)
    return scorer.compute_scores()[0]


@pytest.mark.parametrize("ending", ["\nNext", "\n\n", "<end>", ". It is", ", it is", " (see below)"])
@pytest.mark.parametrize("prompt", ["Type: ", "Type:\n", 'Type: "'])
def test_greedy_choice_is_the_answer(base_directory, tokenizer, prompt, ending):
    for answer in CHOICES:
        example = TaskExample("", prompt.rstrip(" "), (answer,), CHOICES)
        assert score_text(base_directory, tokenizer, prompt + answer + ending, example) == 1, answer
    example = TaskExample("", prompt.rstrip(" "), ("Yes",), CHOICES)
    assert score_text(base_directory, tokenizer, f"{prompt}Yes, with consent{ending}", example) == 0


def test_start_of_a_word_is_not_a_choice(base_directory, tokenizer):
    example = TaskExample("", "Type:", ("Notice period",), ("No", "Notice period"))
    assert score_text(base_directory, tokenizer, "Type: Notice\n", example) == 1


@pytest.mark.parametrize("kind", ["classification", "extraction"])
@pytest.mark.parametrize("separator", ["", " "])
def test_response_ends_with_the_templates_token(base_directory, tokenizer, kind, separator):
    tokenizer.add_special_tokens({"additional_special_tokens": ["<turn>"]})
    if tokenizer.convert_tokens_to_ids("<turn>") >= VOCABULARY_SIZE:
        tokenizer = AutoTokenizer.from_pretrained(base_directory, eos_token="~")
        tokenizer.add_special_tokens({"additional_special_tokens": ["|"]})
    end = tokenizer.all_special_tokens[-1]
    tokenizer.chat_template = (
        "{% for message in messages %}{{ message.role }}:" + separator + "{{ message.content }}" + end + "{% endfor %}"
        "{% if add_generation_prompt %}assistant:{% endif %}"
    )
    text = f"user:{separator}Type?{end}assistant:{separator}Yes{end}, with consent"
    example = TaskExample("", "Type?", ("Yes",), CHOICES if kind == "classification" else ())
    assert score_text(base_directory, tokenizer, text, example, kind, "chat") == 1


@pytest.mark.parametrize("answer", ["", "Ohio"])
def test_line_break_is_an_empty_answer_only_if_the_task_has_one(base_directory, tokenizer, answer):
    example = TaskExample("", "Law:", (answer,), ())
    assert score_text(base_directory, tokenizer, "Law:\nOhio\n", example, "extraction") == 1


def test_mixed_objective_without_chat_has_no_template(base_directory):
    tokenizer, example = AutoTokenizer.from_pretrained(base_directory), TaskExample("", "Law:", ("Ohio",), ())
    assert score_text(base_directory, tokenizer, "Law: Ohio\n", example, "extraction", "text+completion") == 1
