"""Which tokens each kind of record trains."""

import random

import pytest
import tokenizers
from transformers import AutoTokenizer, PreTrainedTokenizerFast

from sparsemerge import SparsemergeError
from sparsemerge.training.examples import IGNORED_LABEL, ExampleEncoder

MESSAGES = [
    {"role": role, "content": content}
    for role, content in [
        ("system", "Be brief."),
        ("user", "Term?"),
        ("assistant", "A year."),
        ("user", "Law?"),
        ("assistant", "Texas."),
        ("user", "Thanks."),
    ]
]


@pytest.fixture(name="tokenizer")
def prepare_tokenizer(base_directory):
    original = AutoTokenizer.from_pretrained(base_directory)
    backend = original.backend_tokenizer
    backend.add_special_tokens(["<bos>"])
    special_tokens = [("<bos>", backend.token_to_id("<bos>")), ("<end>", 0)]
    backend.post_processor = tokenizers.processors.TemplateProcessing("<bos> $A <end>", special_tokens=special_tokens)
    return PreTrainedTokenizerFast(
        tokenizer_object=backend, bos_token="<bos>", eos_token="<end>", chat_template=original.chat_template
    )


def decode_example(tokenizer, record, sequence_length=128, seed=0):
    example = ExampleEncoder(tokenizer, sequence_length).encode_record(record, random.Random(seed))
    assert len(example.input_ids) == len(example.labels) <= sequence_length + 1
    targets = [label for label in example.labels if label != IGNORED_LABEL]
    return tokenizer.decode(example.input_ids), tokenizer.decode(targets)


def test_every_text_window_starts_with_bos_and_has_no_other_special_token(tokenizer):
    records = [{"text": "The <end> of the term. " * count} for count in (1, 1, 1, 1, 50, 50)]
    examples = list(ExampleEncoder(tokenizer, 32).iterate_examples(records, random.Random(0)))
    assert len(examples) >= 3
    for example in examples:
        assert (example.input_ids[0], len(example.input_ids), example.count_targets()) == (
            tokenizer.bos_token_id,
            33,
            32,
        )
        assert set(example.input_ids[1:]).isdisjoint(tokenizer.all_special_ids)


def test_completion_trains_the_response_and_eos_also_after_a_long_prompt(tokenizer):
    record = {"prompt": "Governing law:", "completion": " Texas"}
    assert decode_example(tokenizer, record) == ("<bos>Governing law: Texas<end>", " Texas<end>")
    inputs, targets = decode_example(tokenizer, {**record, "prompt": "The Buyer shall pay. " * 200 + record["prompt"]})
    assert inputs.startswith("<bos>") and inputs.endswith("pay. Governing law: Texas<end>")
    assert targets == " Texas<end>"


def test_chat_trains_every_assistant_turn(tokenizer):
    inputs, targets = decode_example(tokenizer, {"messages": MESSAGES})
    assert inputs == tokenizer.apply_chat_template(MESSAGES[:-1], tokenize=False)
    assert targets == "A year.<end>Texas.<end>"


def test_template_that_rewrites_earlier_turns_trains_one_turn_at_a_time(tokenizer):
    marker = "{% if loop.last and message.role == 'assistant' %}!{% endif %}"
    tokenizer.chat_template = tokenizer.chat_template.replace("{{ message.content", marker + "{{ message.content")
    targets = {decode_example(tokenizer, {"messages": MESSAGES}, seed=seed)[1] for seed in range(20)}
    assert targets == {"!A year.<end>", "!Texas.<end>"}


def test_records_without_a_usable_response_are_an_error_and_not_an_endless_loop(tokenizer, caplog):
    tokenizer.chat_template = "{{ raise_exception('no system role') }}"
    records = [{"messages": MESSAGES}, {"messages": MESSAGES[:2]}] * 1000
    with pytest.raises(SparsemergeError, match="no usable response"):
        next(ExampleEncoder(tokenizer, 32).iterate_examples(records, random.Random(0)))
    assert caplog.text.count("no system role") == 1
