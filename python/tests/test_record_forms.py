"""The conversational forms of JSON Lines."""

import json

import pytest

from sparsemerge.documents.contracts import read_file

USER, ASSISTANT = {"role": "user", "content": "Term?"}, {"role": "assistant", "content": "A year."}
UNTRAINED = ASSISTANT | {"weight": 0}
CALL = {"role": "assistant", "tool_calls": [{"function": {"name": "search", "arguments": {}}}]}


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
            [USER, CALL | {"content": "", "weight": 0}, ASSISTANT],
        ),
    ],
)
def test_conversation_is_read(tmp_path, record, expected):
    assert read_record(tmp_path, record).training_record == {"messages": expected}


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
