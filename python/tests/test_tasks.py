"""`sparsemerge-evaluate --tasks`."""

import json
import sys

import pytest
import torch
from consortium import TIMEOUT_SECONDS
from member_runs import start_run
from tiny_models import create_model
from transformers import AutoTokenizer

from sparsemerge.errors import SparsemergeError
from sparsemerge.tasks.scoring import TaskEvaluator
from sparsemerge.tasks.task_file import Task, TaskExample, read_tasks

RECORDS = [
    {"task": "clause $type$", "type": "classification", "prompt": "The tenant shall pay.\nType:", "answer": "rent"},
    {"task": "clause $type$", "type": "classification", "prompt": "Notices are written.\nType:", "answer": "rent free"},
    {"task": "<b>party</b>", "type": "extraction", "prompt": "Müller delivers. Who?", "answer": ["Müller", "he"]},
    {"type": "generation", "prompt": "Draft a term:", "answer": "This agreement ends after one year."},
]


def write_records(path, records=RECORDS, encoding="utf-8", newline="\n"):
    path.write_text("".join(json.dumps(item, ensure_ascii=False) + "\n\n" for item in records), encoding, None, newline)
    return path


@pytest.mark.parametrize(
    ("kind", "answers", "actual", "expected"),
    [
        ("classification", ["rent"], "rent free", 0),
        ("extraction", ["New York law"], "law, NEW york.", 1),
        ("extraction", ["Delaware", "the State of New York"], "New York", 4 / 7),
        ("extraction", [""], "", 1),
        ("extraction", [""], "Delaware", 0),
        ("generation", ["a b c d"], "d c b a", 1 / 4),
        ("generation", ["甲方支付租金"], "乙方支付", 3 / 5),
    ],
)
def test_answer_has_the_score_of_its_metric(kind, answers, actual, expected):
    example = TaskExample("", "prompt", tuple(answers), ())
    assert Task("name", kind).score_answer(example, actual) == pytest.approx(expected)


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16", "cp1252"])
def test_file_from_windows_gives_the_same_tasks(tmp_path, encoding):
    expected = read_tasks(write_records(tmp_path / "tasks.jsonl"))
    assert expected[0].examples[0].choices == ("rent", "rent free")
    assert read_tasks(write_records(tmp_path / "tasks.jsonl", encoding=encoding, newline="\r\n")) == expected


@pytest.mark.parametrize(
    ("changes", "expected_message"),
    [
        ({"type": "summary"}, r"jsonl:3 .*\"type\""),
        ({"type": "extraction"}, "earlier example"),
        ({"choices": ["lease", "sale"]}, 'one of "choices"'),
        ({"answer": None}, "not None"),
        ({"task": "two\nlines"}, "printable"),
        ({}, "only one possible answer"),
    ],
)
def test_invalid_example_is_refused_with_its_cause(tmp_path, changes, expected_message):
    with pytest.raises(SparsemergeError, match=expected_message):
        read_tasks(write_records(tmp_path / "tasks.jsonl", [RECORDS[0], RECORDS[0] | changes]))


@pytest.mark.parametrize("objective", ["completion", "chat"])
def test_adapter_that_has_learned_the_answers_has_full_scores(tmp_path, base_directory, objective):
    model = create_model(base_directory, r=32, lora_alpha=32, modules_to_save=["lm_head"])
    tasks, tokenizer = (
        read_tasks(write_records(tmp_path / "tasks.jsonl")),
        AutoTokenizer.from_pretrained(base_directory),
    )
    evaluator = TaskEvaluator(tasks, model, tokenizer, objective)
    examples = [example for scorer in evaluator.scorers for example in scorer.list_training_examples()]
    assert ("assistant" in tokenizer.decode(examples[0].input_ids)) == (objective == "chat")
    assert all(item.score == item.base_score < 1 for item in evaluator.compare_adapter()[1:])
    optimizer = torch.optim.Adam([item for item in model.parameters() if item.requires_grad], lr=0.005)
    for _ in range(60):
        optimizer.zero_grad()
        sum(
            model(torch.tensor([item.input_ids]), labels=torch.tensor([item.labels])).loss for item in examples
        ).backward()
        optimizer.step()

    assert [item.score for item in evaluator.compare_adapter()] == [1, 1, 1]


def test_prompt_beyond_the_context_is_refused(tmp_path, base_directory):
    tasks = read_tasks(write_records(tmp_path / "tasks.jsonl", [RECORDS[3] | {"prompt": "word " * 1100}]))
    with pytest.raises(SparsemergeError, match=r"jsonl:1 has .* at most 1024"):
        TaskEvaluator(tasks, create_model(base_directory), AutoTokenizer.from_pretrained(base_directory), "text")


def test_operator_and_member_get_the_same_scores_into_the_status(consortium, base_directory):
    def start_evaluator(log_name, *flags):
        script = "from sparsemerge.commands.evaluate import main; main()"
        flags = ("--tasks=tasks.jsonl", "--precision=float32", *flags)
        return consortium.start_process(log_name, sys.executable, "-c", script, *flags)

    member_directory = start_run(consortium, create_model(base_directory), base_directory, "completion", rounds=3)
    write_records(consortium.directory / "tasks.jsonl")
    data = [{"prompt": f"{index}. Draft a term:", "completion": " This agreement ends."} for index in range(40)]
    follower = start_evaluator("follower")
    trainer = consortium.start_trainer(member_directory.name, write_records(consortium.directory / "data.jsonl", data))
    assert trainer.wait(TIMEOUT_SECONDS) == follower.wait(TIMEOUT_SECONDS) == 0
    assert start_evaluator("member", f"--report={member_directory}").wait(TIMEOUT_SECONDS) == 0

    status = consortium.run_command("status")
    expected = [score | {"version": 3, "report_count": 1} for score in status["evaluation"]["points"][-1]["scores"]]
    assert len(expected) == 3 and status["runs"][-1]["member_tasks"] == sorted(expected, key=lambda item: item["task"])
    assert status["members"][0]["loss_gain"] == pytest.approx(-status["runs"][-1]["current_loss"]["change"])
    assert "ROUGE-L" in consortium.read_log("member")
