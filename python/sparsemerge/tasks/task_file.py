"""Reads the examples of --tasks, and scores an answer to one."""

import collections
import dataclasses
import io
import json
import unicodedata
from pathlib import Path
from typing import Any

from rapidfuzz.distance import LCSseq

from sparsemerge.documents.decoding import detect_encoding
from sparsemerge.errors import SparsemergeError
from sparsemerge.tasks.words import split_word_pair

METRICS = {"classification": "accuracy", "extraction": "word F1", "generation": "ROUGE-L"}
# The first two are also the cluster's limits.
MAXIMUM_TASK_COUNT, MAXIMUM_NAME_BYTES, MAXIMUM_FILE_BYTES = 16, 64, 64 << 20


@dataclasses.dataclass(frozen=True)
class TaskExample:
    """A prompt, every correct answer and, for a classification, every possible one."""

    location: str
    prompt: str
    answers: tuple[str, ...]
    choices: tuple[str, ...]


@dataclasses.dataclass(frozen=True)
class Task:
    """`type` is one of METRICS."""

    name: str
    type: str
    examples: list[TaskExample] = dataclasses.field(default_factory=list)

    def score_answer(self, example: TaskExample, actual: str) -> float:
        """Returns the task's metric, from 0 to 1, against the closest correct answer."""
        if self.type == "classification":
            return float(actual in example.answers)
        return max(self._compare_words(*split_word_pair(actual, answer)) for answer in example.answers)

    def _compare_words(self, actual: list[str], expected: list[str]) -> float:
        if self.type == "extraction":
            common_count = (collections.Counter(actual) & collections.Counter(expected)).total()
        else:
            common_count = LCSseq.similarity(actual, expected)
        return 2 * common_count / (len(actual) + len(expected)) if actual or expected else 1.0


def read_tasks(path: Path) -> list[Task]:
    """Returns the tasks in the order of the file. Any invalid line is an error, because it would change a score."""
    if path.stat().st_size > MAXIMUM_FILE_BYTES:
        raise SparsemergeError(f"{path} exceeds {MAXIMUM_FILE_BYTES >> 20} MiB; use fewer examples")
    tasks, location = dict[str, Task](), str(path)
    try:
        content = path.read_bytes()
        for number, line in enumerate(io.StringIO(content.decode(detect_encoding(content)[0]), newline=None), start=1):
            location = f"{path}:{number}"
            if line.strip():
                _add_example(tasks, location, json.loads(line, parse_float=str))  # 1.10 is not 1.1.
    except (ValueError, RecursionError) as error:
        raise SparsemergeError(f"{location} is not a task example: {error}") from error
    if not 0 < len(tasks) <= MAXIMUM_TASK_COUNT:
        raise SparsemergeError(f"{path} has {len(tasks)} tasks, expected 1 to {MAXIMUM_TASK_COUNT}")
    for task in (task for task in tasks.values() if task.type == "classification"):
        labels = tuple(sorted({answer for example in task.examples for answer in example.answers}))
        task.examples[:] = [dataclasses.replace(item, choices=item.choices or labels) for item in task.examples]
        if example := next((item for item in task.examples if len(item.choices) < 2), None):
            raise SparsemergeError(f'{example.location} has only one possible answer; list more in "choices"')
    return list(tasks.values())


def _add_example(tasks: dict[str, Task], location: str, record: Any) -> None:
    match record:
        case {"type": str(kind), "prompt": str(prompt), "answer": answer} if kind in METRICS and prompt.strip():
            name = unicodedata.normalize("NFC", str(record.get("task") or kind)).strip()
        case _:
            raise ValueError(f'expected a JSON object with "prompt", "answer" and a "type" of {list(METRICS)}')
    if not (name.isprintable() and 0 < len(name.encode()) <= MAXIMUM_NAME_BYTES):
        raise ValueError(f'"task" is {name[:80]!r}, expected 1 to {MAXIMUM_NAME_BYTES} bytes of printable text')
    task = tasks.setdefault(name, Task(name, kind))
    answers, choices = _list_texts(answer) or ("",), _list_texts(record.get("choices") or [])
    if task.type != kind:
        raise ValueError(f'"type" is {kind}, but an earlier example of {name!r} has {task.type}')
    if kind == "classification" and not (all(answers + choices) and set(answers) <= set(choices or answers)):
        raise ValueError(f'"answer" is {answer!r}, expected one of "choices", none of which may be empty')
    prompt = unicodedata.normalize("NFC", prompt.replace("\r\n", "\n"))
    "".join([prompt, *answers, *choices]).encode()  # Raises on an unpaired surrogate.
    task.examples.append(TaskExample(location, prompt, answers, choices if kind == "classification" else ()))


def _list_texts(value: Any) -> tuple[str, ...]:
    values = value if isinstance(value, list) else [value]
    if not all(isinstance(item, str | int | float) for item in values):
        raise ValueError(f"expected a text, a number or a list of those, not {value!r:.80}")
    return tuple(dict.fromkeys(unicodedata.normalize("NFC", str(item)).strip() for item in values))
