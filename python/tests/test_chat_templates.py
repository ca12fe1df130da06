"""A conversation is trained on as its template renders it. The templates imitate the rules of published ones."""

import json
import random

import pytest
from transformers import AutoTokenizer

from sparsemerge.documents.contracts import read_file
from sparsemerge.training.examples import IGNORED_LABEL, ExampleEncoder

SYSTEM = {"role": "system", "content": "Be brief."}
USER, ASSISTANT = {"role": "user", "content": "Term?"}, {"role": "assistant", "content": "A year."}
CALL = {"role": "assistant", "tool_calls": [{"function": {"name": "find", "arguments": '{"topic": "rent"}'}}]}
TOOLS = [{"type": "function", "function": {"name": "find"}}]


def create_template(body="{{ message.content }}", header="", generation_prompt=""):
    return (
        f"{header}{{% for message in messages %}}[{{{{ message.role }}}}]{body}<end>{{% endfor %}}"
        f"{{% if add_generation_prompt %}}[assistant]{generation_prompt}{{% endif %}}"
    )


@pytest.fixture(name="render_record")
def prepare_renderer(base_directory, tmp_path):
    def render_record(template, *messages, seed=0, **fields):
        """Returns the text of the example with its targets in angle quotes, or None if the record is skipped."""
        tokenizer = AutoTokenizer.from_pretrained(base_directory)
        tokenizer.chat_template = template
        (tmp_path / "a.jsonl").write_text(json.dumps({"messages": messages, **fields}))
        (contract,) = read_file(tmp_path / "a.jsonl")
        example = ExampleEncoder(tokenizer, 256).encode_record(contract.training_record, random.Random(seed))
        if example is None:
            return None
        parts = zip(map(tokenizer.decode, example.input_ids), example.labels, strict=True)
        return "".join(text if label == IGNORED_LABEL else f"«{text}»" for text, label in parts).replace("»«", "")

    return render_record


def test_path_of_a_record_is_no_variable_of_the_template(base_directory):
    tokenizer = AutoTokenizer.from_pretrained(base_directory)
    tokenizer.chat_template = create_template(header="{{ path }}")
    record = {"messages": [USER, ASSISTANT], "path": "Zanzibar"}
    example = ExampleEncoder(tokenizer, 256).encode_record(record, random.Random(0))
    assert tokenizer.decode(example.input_ids).startswith("[user]")


@pytest.mark.parametrize("name", ["reasoning_content", "thinking"])
def test_reasoning_is_a_target(render_record, name):
    text = render_record(
        create_template(f"{{{{ message.{name} }}}}{{{{ message.content }}}}"), USER, ASSISTANT | {name: "2. "}
    )
    assert text == "[user]Term?<end>[assistant]«2. A year.<end>»"


@pytest.mark.parametrize(
    ("header", "fields", "expected"),
    [
        ("{{ tools[0].function.name }}", {"tools": TOOLS}, "find"),
        ("{{ documents[0].text }}", {"documents": [{"text": "Lease"}]}, "Lease"),
        ("{{ enable_thinking }}", {"chat_template_kwargs": {"enable_thinking": False}}, "False"),
        ("{{ reasoning_effort }}", {"reasoning_effort": "low"}, "low"),
        (
            "{{ eos_token }}",
            {"eos_token": "x", "documents": ["a.pdf"], "tokenize": True, "chat_template": "x"},
            "<end>",
        ),
    ],
)
def test_fields_of_the_record_are_variables_of_the_template(render_record, header, fields, expected):
    text = render_record(create_template(header=header), USER, ASSISTANT, **fields)
    assert text == expected + "[user]Term?<end>[assistant]«A year.<end>»"


@pytest.mark.parametrize(
    "expression",
    [
        "{{ call.function.arguments | tojson }}",
        "{{ '' + call.function.arguments }}",
        '{% for name, value in call.function.arguments.items() %}{"{{ name }}": "{{ value }}"}{% endfor %}',
    ],
)
def test_tool_call_is_a_target_with_its_arguments_encoded_once(render_record, expression):
    template = create_template(
        "{{ message.content }}{% for call in message.tool_calls %}" + expression + "{% endfor %}"
    )
    assert render_record(template, USER, CALL) == '[user]Term?<end>[assistant]«{"topic": "rent"}<end>»'


def test_field_that_the_template_lacks_is_reported_and_leaves_no_empty_target(render_record, caplog):
    text = render_record(create_template(), USER, CALL, USER, ASSISTANT, tools=TOOLS)
    assert text == "[user]Term?<end>[assistant]<end>[user]Term?<end>[assistant]«A year.<end>»"
    assert "lose ['tools', 'tool_calls']" in caplog.text


def test_every_response_follows_a_system_message_that_moves_to_the_last_question(render_record):
    template = (
        "{% for message in messages[1:] %}{% if message.role == 'user' %}[INST]{{ messages[0].content if loop.last }}"
        "{{ message.content }}[/INST]{% else %} {{ message.content }}<end>{% endif %}{% endfor %}"
    )
    assert {render_record(template, SYSTEM, USER, ASSISTANT, USER, ASSISTANT, seed=seed) for seed in range(8)} == {
        "[INST]Be brief.Term?[/INST]« A year.<end>»",
        "[INST]Term?[/INST] A year.<end>[INST]Be brief.Term?[/INST]« A year.<end>»",
    }


@pytest.mark.parametrize(("generation_prompt", "expected"), [("<think></think>",) * 2, ("<think>\n", "")])
def test_response_follows_the_generation_prompt_unless_that_leaves_a_tag_open(
    render_record, generation_prompt, expected
):
    text = render_record(create_template(generation_prompt=generation_prompt), USER, ASSISTANT)
    assert text == f"[user]Term?<end>[assistant]{expected}«A year.<end>»"


def test_template_that_reads_only_content_parts_gets_the_text(render_record):
    template = create_template("{% for part in message.content %}{{ part.text }}{% endfor %}")
    assert render_record(template, USER, ASSISTANT) == "[user]Term?<end>[assistant]«A year.<end>»"
