"""Which tokens each kind of record trains."""

import itertools
import random
from unittest import mock

import pytest
import tokenizers
from transformers import AutoTokenizer, PreTrainedTokenizerFast

from sparsemerge import SparsemergeError
from sparsemerge.training.contract_training import iterate_training_examples
from sparsemerge.training.examples import IGNORED_LABEL, ExampleEncoder, encode_text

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


def test_every_text_window_starts_with_bos_and_has_eos_only_after_a_passage(tokenizer):
    records = [{"text": "The <end> of the term. " * count} for count in (1, 1, 1, 1, 50, 50)]
    examples = list(ExampleEncoder(tokenizer, 32).iterate_examples(records, random.Random(0)))
    assert len(examples) >= 3
    for example in examples:
        assert (example.input_ids[0], len(example.input_ids), example.count_targets()) == (
            tokenizer.bos_token_id,
            33,
            32,
        )
        assert tokenizer.bos_token_id not in example.input_ids[1:]
    assert sum(example.input_ids.count(tokenizer.eos_token_id) for example in examples) == 4


def test_short_passages_are_separated_and_none_is_dropped(tokenizer):
    texts = [f"Clause {index}." for index in range(50)]
    examples = ExampleEncoder(tokenizer, 32).iterate_examples(({"text": text} for text in texts * 2), random.Random(0))
    tokens = [token for example in examples for token in example.input_ids[1:]]
    assert tokenizer.decode(tokens).split("<end>")[:50] == texts


def test_a_window_counts_as_its_share_of_a_passage(tokenizer):
    encoder, text = ExampleEncoder(tokenizer, 32), "The term. " * 200
    list(encoder.iterate_examples([{"text": text}, {"text": "Clause."}], random.Random(0)))
    token_count = len(tokenizer.encode(text, add_special_tokens=False)) + 1
    assert encoder.passage_count == pytest.approx(1 + 32 / token_count)


@pytest.mark.parametrize("position", [0, 0.5, 0.999999])
def test_positioned_window_needs_only_a_part_of_the_passage(tokenizer, position):
    text = "".join(f"{number} " for number in range(1000, 2000))
    with mock.patch("sparsemerge.training.examples.encode_text", wraps=encode_text) as recorded_encode:
        encoder = ExampleEncoder(tokenizer, 32)
    (example,) = encoder.iterate_examples([{"text": text, "window_position": position}], random.Random(0))
    window = tokenizer.decode(example.input_ids[1:])
    assert len(recorded_encode.call_args.args[1]) < len(text) / 10
    assert window.endswith("<end>") == (position > 0.5)
    assert text.index(window.removesuffix("<end>")) / len(text) == pytest.approx(position, abs=0.02)
    assert encoder.passage_count == pytest.approx(len(window) / len(text), rel=0.25)


def test_repeated_passes_over_the_passages_train_on_new_windows(tokenizer, tmp_path):
    texts = {key: "".join(f"{number} " for number in range(key * 1000, key * 1000 + 200)) for key in range(1, 21)}
    corpus = mock.Mock(path=tmp_path / "corpus.sqlite", get_record=lambda key: {"text": texts[key]})
    corpus.list_passages = lambda *_, limit, after=0: [key for key in texts if key > after][:limit]
    examples = iterate_training_examples(corpus, ExampleEncoder(tokenizer, 64), "text", "position")
    windows = [tokenizer.decode(example.input_ids[1:]) for example in itertools.islice(examples, 5 * len(texts))]
    numbers = [number for window in windows for number in window.split()[1:-1]]
    assert len(set(numbers)) == len(numbers) > 5 * len(windows)


def test_completion_trains_the_response_and_eos(tokenizer):
    record = {"prompt": "Governing law:", "completion": " Texas"}
    assert decode_example(tokenizer, record) == ("<bos>Governing law: Texas<end>", " Texas<end>")


@pytest.mark.parametrize("is_chat", [False, True])
def test_long_record_keeps_its_whole_prompt_or_is_skipped_with_a_warning(tokenizer, caplog, is_chat):
    def create_record(prompt, completion):
        messages = [{"role": "user", "content": prompt}, {"role": "assistant", "content": completion}]
        return {"path": "a.jsonl"} | (
            {"messages": messages} if is_chat else {"prompt": prompt, "completion": completion}
        )

    long_text = " The Buyer shall pay." * 200
    for seed in range(5):
        inputs, targets = decode_example(tokenizer, create_record("Who pays?", long_text), seed=seed)
        assert "Who pays?" in inputs and long_text.startswith(targets)
    assert "'a.jsonl' lose" in caplog.text
    record = create_record(f"Who pays?{long_text}", " The Buyer.")
    assert ExampleEncoder(tokenizer, 128).encode_record(record, random.Random(0)) is None
    assert "'a.jsonl' are skipped" in caplog.text


def test_skipped_records_count_towards_a_pass(tokenizer):
    records = [{"prompt": "Who pays?" * count, "completion": " The Buyer."} for count in (200, 200, 1)]
    encoder = ExampleEncoder(tokenizer, 128)
    assert len(list(encoder.iterate_examples(records, random.Random(0)))) == 1
    assert encoder.passage_count == len(records)


def test_response_with_weight_0_is_context_but_no_target(tokenizer):
    inputs, targets = decode_example(
        tokenizer, {"messages": [*MESSAGES[:2], MESSAGES[2] | {"weight": 0}, *MESSAGES[3:]]}
    )
    assert "A year." in inputs and targets == "Texas.<end>"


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
