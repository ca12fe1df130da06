"""The conversational forms of JSON Lines."""

import contextlib
import json

import pytest

from sparsemerge.documents.contracts import read_file
from sparsemerge.documents.corpus import Corpus

USER, ASSISTANT = {"role": "user", "content": "Term?"}, {"role": "assistant", "content": "A year."}
UNTRAINED = ASSISTANT | {"weight": 0}
CALL = {"role": "assistant", "tool_calls": [{"function": {"name": "search", "arguments": {}}}]}
TOOLS = [{"type": "function", "function": {"name": "find"}}]


def read_record(directory, record):
    (directory / "a.jsonl").write_text(json.dumps(record))
    (result,) = read_file(directory / "a.jsonl")
    return result


@pytest.mark.parametrize(
    ("record", "expected"),
    [
        ({"prompt": [USER], "completion": [ASSISTANT]}, [USER, ASSISTANT]),
        ({"messages": [USER, ASSISTANT | {"weight": "0"}, ASSISTANT | {"role": " AI "}]}, [USER, UNTRAINED, ASSISTANT]),
        ({"prompt": "Term?", "completion": [ASSISTANT]}, [USER, ASSISTANT]),
        ({"prompt": [USER, ASSISTANT, USER], "completion": "A year."}, [USER, UNTRAINED, USER, ASSISTANT]),
        ({"messages": [USER | {"content": [{"type": "text", "text": "Term?"}]}, ASSISTANT]}, [USER, ASSISTANT]),
        (
            {"conversations": [{"from": "human", "value": "Term?"}, {"from": "gpt", "value": "A year."}]},
            [USER, ASSISTANT],
        ),
        (
            {"system": "Be brief.", "messages": [USER, ASSISTANT]},
            [{"role": "system", "content": "Be brief."}, USER, ASSISTANT],
        ),
        ({"messages": [USER, UNTRAINED, USER, ASSISTANT | {"weight": 1}]}, [USER, UNTRAINED, USER, ASSISTANT]),
        (
            {"messages": [USER, ASSISTANT | {"train": False}, ASSISTANT | {"weight": None}]},
            [USER, UNTRAINED, ASSISTANT],
        ),
        (
            {"messages": [USER, CALL | {"content": None}, ASSISTANT]},
            [USER, CALL | {"content": ""}, ASSISTANT],
        ),
        (
            {"messages": [USER | {"name": "Ada", "tool_calls": None}, ASSISTANT | {"reasoning_content": "Clause 2."}]},
            [USER | {"name": "Ada"}, ASSISTANT | {"reasoning_content": "Clause 2."}],
        ),
        (
            {"system": "Be brief.", "prompt": [USER], "completion": [ASSISTANT]},
            [{"role": "system", "content": "Be brief."}, USER, ASSISTANT],
        ),
    ],
)
def test_conversation_is_read(tmp_path, record, expected):
    assert read_record(tmp_path, record).training_record == {"messages": expected}


@pytest.mark.parametrize(
    "message",
    [
        {"role": "assistant", "tool_calls": [{"function": {"name": "find", "arguments": '{"topic": "rent"}'}}]},
        {"role": "assistant", "tool_calls": '[{"function": {"name": "find", "arguments": {"topic": "rent"}}}]'},
        {"role": "assistant", "tool_calls": [{"name": "find", "arguments": '{"topic": "rent"}'}]},
        {"role": "assistant", "function_call": {"name": "find", "arguments": '{"topic": "rent"}'}},
        {"from": "function_call", "value": '{"name": "find", "arguments": {"topic": "rent"}}'},
    ],
)
def test_every_form_of_a_tool_call_has_its_arguments_as_an_object(tmp_path, message):
    _, response = read_record(tmp_path, {"messages": [USER, message]}).training_record["messages"]
    assert (response["role"], response["content"], response.get("weight")) == ("assistant", "", None)
    assert [call["function"] for call in response["tool_calls"]] == [{"name": "find", "arguments": {"topic": "rent"}}]


@pytest.mark.parametrize("fields", [{"tools": TOOLS}, {"tools": json.dumps(TOOLS)}, {"functions": [{"name": "find"}]}])
def test_record_keeps_its_tools_and_other_variables(tmp_path, fields):
    record = {"id": 7, "prompt": "Term?", "messages": [USER, ASSISTANT], "enable_thinking": False, "documents": None}
    expected = {"messages": [USER, ASSISTANT], "tools": TOOLS, "enable_thinking": False}
    assert read_record(tmp_path, record | fields).training_record == expected


def test_conversations_that_differ_only_in_metadata_are_copies(tmp_path):
    fields = [{}, {"source": "a"}, {"source": "b"}, {"tools": TOOLS}]
    (path := tmp_path / "records.jsonl").write_text(
        "\n".join(json.dumps({"messages": [USER, ASSISTANT]} | item) for item in fields)
    )
    with contextlib.closing(Corpus(tmp_path / "corpus.sqlite")) as corpus:
        corpus.scan_files(path)
        assert corpus.count_contracts("chat") == 2


def test_instruction_is_read_as_a_prompt(tmp_path):
    contract = read_record(tmp_path, {"instruction": "Term?", "input": "Clause 1.", "output": "A year."})
    assert contract.training_record == {"prompt": "Term?\n\nClause 1.\n\n", "completion": "A year."}


@pytest.mark.parametrize(
    ("messages", "expected"),
    [
        ([USER, UNTRAINED], '"weight" other than 0'),
        ([USER, ASSISTANT | {"weight": 0.5}], "expected 0 or 1"),
        ([USER | {"content": [{"type": "image_url", "image_url": {}}]}, ASSISTANT], "text parts"),
        ([USER, "A year."], "messages[1] needs"),
    ],
)
def test_unusable_conversation_names_the_cause(tmp_path, messages, expected):
    assert expected in read_record(tmp_path, {"messages": messages}).detail
