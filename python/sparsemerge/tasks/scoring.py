"""Lets a model answer the examples of a task by greedy decoding."""

import dataclasses
import functools
import math
import statistics
from collections.abc import Sequence

import torch
from peft import PeftModel
from transformers import PreTrainedTokenizerBase

from sparsemerge.errors import SparsemergeError
from sparsemerge.tasks.task_file import Task, TaskExample
from sparsemerge.training.chat_rendering import TEMPLATE_ERRORS, ChatRenderer
from sparsemerge.training.examples import IGNORED_LABEL, Example, encode_text, get_prefix
from sparsemerge.training.generation import generate_answers, list_end_tokens
from sparsemerge.training.models import get_position_limit
from sparsemerge.training.progress_log import ProgressLog

BATCH_TOKEN_COUNT = 4096
# An answer may have this many tokens, plus half as many again as the longest correct answer of its task.
EXTRA_ANSWER_TOKEN_COUNT = 8


@dataclasses.dataclass(frozen=True)
class TaskComparison:
    """Mean scores. `standard_error` is that of their difference, or None for a single example."""

    task: str
    base_score: float
    score: float
    standard_error: float | None

    @classmethod
    def from_scores(cls, task: str, base_scores: Sequence[float], scores: Sequence[float]) -> "TaskComparison":
        """Pairs the scores of each example."""
        differences = [score - base_score for base_score, score in zip(base_scores, scores, strict=True)]
        error = statistics.stdev(differences) / math.sqrt(len(scores)) if len(scores) > 1 else None
        return cls(task, statistics.fmean(base_scores), statistics.fmean(scores), error)


class TaskScorer:
    """Scores `model` with whatever adapter it has. With `uses_template`, a prompt is a user's message."""

    def __init__(self, task: Task, model: PeftModel, tokenizer: PreTrainedTokenizerBase, uses_template: bool) -> None:
        self.task, self._model, self._tokenizer, self._uses_template = task, model, tokenizer, uses_template
        self._encode_text = functools.partial(encode_text, tokenizer)
        self._end_tokens = list_end_tokens(model, tokenizer)
        if not self._end_tokens:
            raise SparsemergeError("--tasks needs a base model with an end-of-text token")
        self._renderer, self._prefix = ChatRenderer(tokenizer), get_prefix(tokenizer)
        self._prompts = [self._encode_prompt(example) for example in task.examples]
        answers = [(item, text) for item in task.examples for text in item.choices or item.answers]
        self._answer_limit = (
            EXTRA_ANSWER_TOKEN_COUNT + max(len(self._encode_answer(*item)) for item in answers) * 3 // 2
        )
        # A model without a template does not end its answer, but continues the document.
        self._ends_at_line = not uses_template and not any("\n" in text for _, text in answers)
        position_limit = get_position_limit(model)
        for example, prompt in zip(task.examples, self._prompts, strict=True):
            if len(prompt) + self._answer_limit > position_limit:
                raise SparsemergeError(
                    f"{example.location} has {len(prompt)} tokens and an answer up to {self._answer_limit}, "
                    f"but the base model reads at most {position_limit}; shorten it"
                )

    def list_training_examples(self) -> list[Example]:
        """Returns each prompt with its first correct answer, on which a loss can be measured."""
        answers = [[*self._encode_answer(item, item.answers[0]), self._end_tokens[0]] for item in self.task.examples]
        pairs = zip(self._prompts, answers, strict=True)
        return [Example(prompt + answer, [IGNORED_LABEL] * len(prompt) + answer) for prompt, answer in pairs]

    def compute_scores(self) -> list[float]:
        """Returns the score of each example."""
        remaining = sorted(range(len(self._prompts)), key=lambda index: -len(self._prompts[index]))
        batches = []
        while remaining:
            count = max(1, BATCH_TOKEN_COUNT // (len(self._prompts[remaining[0]]) + self._answer_limit))
            batches.append(remaining[:count])
            del remaining[:count]
        answers, progress = dict[int, str](), ProgressLog(f"answering {self.task.name!r}", len(batches))
        for indices in batches:
            answers.update(zip(indices, self._generate_answers(indices), strict=True))
            progress.finish_step()
        return [self.task.score_answer(example, answers[index]) for index, example in enumerate(self.task.examples)]

    def _generate_answers(self, indices: Sequence[int]) -> list[str]:
        prompts, end_token = [self._prompts[index] for index in indices], self._end_tokens[0]
        width = max(map(len, prompts))
        examples = [self.task.examples[index] for index in indices]
        choices = [{(*self._encode_answer(item, text), end_token): text for text in item.choices} for item in examples]

        def list_allowed_tokens(row: int, sequence: torch.Tensor) -> list[int]:
            start = tuple(sequence[width:].tolist())
            matches = (choice for choice in choices[row] if choice[: len(start)] == start and choice != start)
            return sorted({choice[len(start)] for choice in matches}) or [end_token]

        options = {"prefix_allowed_tokens_fn": list_allowed_tokens} if choices[0] else {}
        answers = generate_answers(self._model, prompts, self._end_tokens, self._answer_limit, **options)
        answers = [[token for token in answer if token not in self._end_tokens] for answer in answers]
        if choices[0]:
            return [texts.get((*answer, end_token), "") for texts, answer in zip(choices, answers, strict=True)]
        decoded = self._tokenizer.batch_decode(answers, skip_special_tokens=True)
        return [text.lstrip().partition("\n")[0] if self._ends_at_line else text for text in decoded]

    def _encode_prompt(self, example: TaskExample) -> list[int]:
        if not self._uses_template:  # Tokens begin with their space, so a final one belongs to the answer.
            return self._prefix + self._encode_text(example.prompt.rstrip(" "))
        try:
            return self._renderer.encode_prompt(example.prompt)
        except TEMPLATE_ERRORS as error:
            raise SparsemergeError(f"the chat template refuses {example.location}: {error}") from error

    def _encode_answer(self, example: TaskExample, answer: str) -> list[int]:
        needs_space = answer and not self._uses_template and not example.prompt.endswith("\n")
        return self._encode_text(f" {answer}" if needs_space else answer)


class TaskEvaluator:
    """Compares the successive adapters of `model` with its base model, which answers once."""

    def __init__(
        self, tasks: Sequence[Task], model: PeftModel, tokenizer: PreTrainedTokenizerBase, objective: str | None
    ) -> None:
        uses_template = bool(tokenizer.chat_template) and objective != "completion"
        self.scorers = [TaskScorer(task, model, tokenizer, uses_template) for task in tasks]
        with model.disable_adapter():
            self._base_scores = [scorer.compute_scores() for scorer in self.scorers]

    def compare_adapter(self) -> list[TaskComparison]:
        """Returns one comparison for each task."""
        pairs = zip(self.scorers, self._base_scores, strict=True)
        return [TaskComparison.from_scores(scorer.task.name, base, scorer.compute_scores()) for scorer, base in pairs]
