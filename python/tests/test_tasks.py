"""`sparsemerge-evaluate --tasks`."""

import json
import random
import sys

import pytest
import torch
from consortium import TIMEOUT_SECONDS
from member_runs import start_run
from tiny_models import create_model
from transformers import AutoTokenizer

from sparsemerge.commands import evaluate
from sparsemerge.errors import SparsemergeError
from sparsemerge.tasks.scoring import TaskEvaluator
from sparsemerge.tasks.task_file import Task, TaskExample, read_tasks
from sparsemerge.training.run_record import RunRecord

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
        ("generation", ["a 30-day term of 1.5 years"], "a 30 day term of 5.1 years", 6 / 7),
        ("extraction", ["<5%"], ">5%", 1 / 2),
        ("extraction", ["2027年3月4日"], "2027年4月3日", 1 / 3),
    ],
)
def test_answer_has_the_score_of_its_metric(kind, answers, actual, expected):
    example = TaskExample("", "prompt", tuple(answers), ())
    assert Task("name", kind).score_answer(example, actual) == pytest.approx(expected)


def score_extraction(actual, expected):
    return Task("name", "extraction").score_answer(TaskExample("", "prompt", (expected,), ()), actual)


@pytest.mark.parametrize(
    "pair",
    [
        "5.1%|1.5%",
        "15%|1.5%",
        ".5|5",
        "$500,100|$100,500",
        "$9,000,000|$1,000,000",
        "9 000 000|1 000 000",
        "1.000,50|50.000,1",
        "03/04/2027|04/03/2027",
        "2027-03-04|2027-04-03",
        "10:30|30:10",
        "-5|5",
        "\u22125%|5%",
        "-$5|$5",
        "$-5|$5",
        "$100|€100",
        "5%|$5",
        "1.1|1.10",
        "1.000|1",
        "1,5|15",
        "0,500|500",
        "v1.2|v2.1",
        "1.5m|5.1m",
        "10\u201320|20\u201310",
        "1½|11/2",
        "$5-€10|$5-10",
        "5-10%|$5-10",
        "五十|十五",
        "$|€",
        "✓|✗",
    ],
)
def test_different_values_score_zero(pair):
    first, second = pair.split("|")
    assert score_extraction(first, second) == score_extraction(second, first) == 0


def test_section_number_is_not_rounded_like_an_equal_amount():
    assert score_extraction("Section 1.10 costs $1.1", "Section 1.1 costs $1.10") == pytest.approx(0.75)


def test_unit_counts_although_its_number_also_occurs_without_one():
    assert score_extraction("€30 after 30 days", "$30 after 30 days") == pytest.approx(0.75)


@pytest.mark.parametrize(
    "pair",
    [
        "1,000|1000",
        "$1,000.00.|1000",
        "1 000 000|1,000,000",
        "1'000|1000",
        "1,00,000|100000",
        "1.50%|1.5 %",
        "$12.50|12.50",
        "2.50|2.5%",
        ".5|0.5",
        "100 €|€100",
        "-$5|$-5",
        "(30)|30",
        "10\u201320|10-20",
        "5%-10%|5% - 10%",
        "5%-10%|5-10%",
        "$5 \u2013 $10|$5-10",
        "2019-2020|2019 - 2020",
        "January 5,2020|January 5, 2020",
        "1,2,3|1, 2, 3",
        "\uff11\uff12|12",
        "_Ohio_|ohio",
        "§|§",
    ],
)
def test_spellings_of_one_value_score_one(pair):
    first, second = pair.split("|")
    assert score_extraction(first, second) == score_extraction(second, first) == 1


def test_formatted_numbers_are_equal_only_if_their_values_are():
    generator = random.Random(0)
    values = [sign * value for sign in (1, -1) for value in (0.5, 1.5, 5.1, 15, 100.5, 1000, 1500, 100_500, 500_100)]
    formats = ["{:,.2f}%", "{:.1f}%", "{:,g}%", "{:g}", "{:,g}.", "({:g} %)"]
    for _ in range(2000):
        pair = generator.choices(values, k=2)
        texts = [generator.choice(formats).format(value) for value in pair]
        assert score_extraction(*texts) == (pair[0] == pair[1]), texts


def test_json_number_keeps_its_digits(tmp_path):
    (tmp_path / "tasks.jsonl").write_text('{"type": "extraction", "prompt": "Section:", "answer": [1.10, 7]}')
    assert read_tasks(tmp_path / "tasks.jsonl")[0].examples[0].answers == ("1.10", "7")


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


@pytest.mark.parametrize(
    ("run", "expected_id"),
    [("", "aa11"), ("trial", "bb22"), ("bb", "bb22"), ("aa33", "aa33"), ("aa", None), ("x", None)],
)
def test_report_is_of_the_named_run(tmp_path, monkeypatch, run, expected_id):
    directories = {"aa11": "adapter", "bb22": "experiments/trial/adapter", "aa33": "adapters/older"}
    for run_id, name in directories.items():
        (tmp_path / name).mkdir(parents=True)
        (tmp_path / name / "adapter_model.safetensors").touch()
        RunRecord(run_id, 1).write_file(tmp_path / name)
    calls = []
    monkeypatch.setattr(evaluate, "use_member_proxy", lambda _: None)
    monkeypatch.setattr(evaluate, "compare_adapter", lambda directory, *_: calls.append(directory))
    monkeypatch.setattr(evaluate, "format_comparisons", lambda *_: "")
    monkeypatch.setattr(evaluate, "report_scores", lambda _, record, __: calls.append(record.run_id))
    tasks_path = write_records(tmp_path / "tasks.jsonl")
    monkeypatch.setattr(sys, "argv", ["evaluate", f"--tasks={tasks_path}", f"--report={tmp_path}", f"--run={run}"])

    with pytest.raises(SystemExit if expected_id else SparsemergeError):
        evaluate.run_evaluation()

    assert calls == ([tmp_path / directories[expected_id], expected_id] if expected_id else [])


@pytest.mark.parametrize("flags", ["--adapter=a --run=b", "--adapter=a --plot=b", "--report=a --cluster=b", "--json"])
def test_flag_without_an_effect_is_refused(monkeypatch, capsys, flags):
    monkeypatch.setattr(sys, "argv", ["evaluate", "--tasks=absent.jsonl", *flags.split()])
    with pytest.raises(SystemExit):
        evaluate.run_evaluation()
    assert flags.split()[-1].partition("=")[0] in capsys.readouterr().err.splitlines()[-1]
