"""Lets a model answer the examples of a task by greedy decoding."""

import contextlib
import dataclasses
import functools
import itertools
import logging
import math
import statistics
from collections.abc import Sequence

import regex
from peft import PeftModel
from transformers import LogitsProcessorList, PreTrainedTokenizerBase

from sparsemerge.errors import SparsemergeError
from sparsemerge.tasks.choices import ChoiceConstraint, Choices
from sparsemerge.tasks.task_file import Task, TaskExample
from sparsemerge.tasks.words import UNSPACED_CHARACTER
from sparsemerge.training.base_model import use_base_model
from sparsemerge.training.chat_rendering import TEMPLATE_ERRORS, ChatRenderer
from sparsemerge.training.examples import IGNORED_LABEL, Example, encode_text, get_prefix
from sparsemerge.training.generation import generate_answers, list_end_tokens
from sparsemerge.training.models import get_position_limit
from sparsemerge.training.progress_log import ProgressLog
from sparsemerge.training.settings import list_record_kinds

logger = logging.getLogger(__name__)

BATCH_TOKEN_COUNT = 4096
# An answer may have this many tokens, plus half as many again as the longest correct answer of its task.
EXTRA_ANSWER_TOKEN_COUNT = 8
# Raise it if the same model can get another score, so that a run's stored curve is measured again.
SCORING_VERSION = 2
# The characters at the end of a prompt that can affect the tokens of its answer.
CONTEXT_LENGTH = 32
# No space follows a line break, an opening bracket or quotation mark, or a script without spaces.
UNSPACED_PROMPT_END = regex.compile(
    rf"""(?r)(?:[\n\t\p{{Ps}}\p{{Pi}}\u3000-\u303f\uff00-\uff65]|{UNSPACED_CHARACTER}|[\s:=]["'\p{{Sc}}])\Z"""
)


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
        self._renderer, self._prefix = ChatRenderer(tokenizer), get_prefix(tokenizer)
        self._responses: dict[str, tuple[list[int], list[int]]] = {}
        self._end_tokens = list_end_tokens(model, tokenizer) + self._list_turn_end_tokens()
        if not self._end_tokens:
            raise SparsemergeError("--tasks needs a base model with an end-of-text token")
        self._prompts = [self._encode_prompt(example) for example in task.examples]
        answers = [(item, text) for item in task.examples for text in item.choices or item.answers]
        self._answer_limit = (
            EXTRA_ANSWER_TOKEN_COUNT + max(len(self._encode_answer(*item)) for item in answers) * 3 // 2
        )
        # A model without a template does not end its answer, but continues the document.
        self._ends_at_line = not uses_template and not any("\n" in text for _, text in answers)
        # Otherwise, the answer is the first line with text.
        self._admits_empty_answer = not all(text for _, text in answers)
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
        prompts, examples = (
            [self._prompts[index] for index in indices],
            [self.task.examples[index] for index in indices],
        )
        generate = functools.partial(generate_answers, self._model, prompts, self._end_tokens, self._answer_limit)
        if self.task.type == "classification":
            choices = list(map(self._encode_choices, examples))
            constraint = ChoiceConstraint(choices, self._tokenizer, max(map(len, prompts)), self._end_tokens[0])
            answers = generate(logits_processor=LogitsProcessorList([constraint]))
            return [constraint.find_choice(row, answer) for row, answer in enumerate(answers)]
        answers = [[token for token in answer if token not in self._end_tokens] for answer in generate()]
        decoded = self._tokenizer.batch_decode(answers, skip_special_tokens=True, clean_up_tokenization_spaces=False)
        texts = [text if self._admits_empty_answer else text.lstrip() for text in decoded]
        return [text.partition("\n")[0] if self._ends_at_line else text for text in texts]

    def _encode_prompt(self, example: TaskExample) -> list[int]:
        if not self._uses_template:  # Tokens begin with their space, so a final one belongs to the answer.
            return self._prefix + self._encode_text(example.prompt.rstrip(" "))
        try:
            return self._renderer.encode_prompt(example.prompt)
        except TEMPLATE_ERRORS as error:
            raise SparsemergeError(f"the chat template refuses {example.location}: {error}") from error

    def _encode_answer(self, example: TaskExample, answer: str) -> list[int]:
        if self._uses_template:
            return self._encode_response(answer)[0]
        needs_space = answer and not UNSPACED_PROMPT_END.search(example.prompt)
        return self._encode_continuation(example, f" {answer}" if needs_space else answer)

    def _encode_choices(self, example: TaskExample) -> Choices:
        """Without a template, the model decides whether a space precedes its answer."""
        if self._uses_template:
            return {tuple(self._encode_answer(example, text)): text for text in example.choices}
        pairs = itertools.product(example.choices, ("", " "))
        return {tuple(self._encode_continuation(example, space + text)): text for text, space in pairs}

    def _encode_continuation(self, example: TaskExample, text: str) -> list[int]:
        """Returns the tokens of `text` after the prompt. SentencePiece adds a space to a text that is encoded alone."""
        for context in (example.prompt.rstrip(" ")[-CONTEXT_LENGTH:], "\n"):
            prefix, tokens = self._encode_text(context), self._encode_text(context + text)
            if tokens[: len(prefix)] == prefix:  # Otherwise one token spans both parts.
                return tokens[len(prefix) :]
        return self._encode_text(text)

    def _encode_response(self, answer: str) -> tuple[list[int], list[int]]:
        """Returns the tokens of `answer` in the chat template, and those with which the template ends that turn."""
        if answer not in self._responses:
            self._responses[answer] = self._encode_text(answer), []
            with contextlib.suppress(*TEMPLATE_ERRORS):  # A template need not render responses.
                tokens = self._renderer.encode_response(answer) if answer else []
                for count in range(len(tokens), 0, -1):
                    text = self._tokenizer.decode(tokens[:count], clean_up_tokenization_spaces=False)
                    if text.lstrip() == answer:
                        self._responses[answer] = tokens[:count], tokens[count:]
                    if len(text) <= len(answer):
                        break
        return self._responses[answer]

    def _list_turn_end_tokens(self) -> list[int]:
        """Returns the template's token that ends a response. A generation_config can omit it."""
        added_tokens = self._tokenizer.added_tokens_decoder
        tokens = self._encode_response("Yes")[1] if self._uses_template else []
        return [token for token in tokens if token in added_tokens and added_tokens[token].special][:1]


class TaskEvaluator:
    """Compares the successive adapters of `model` with its base model, which answers once."""

    def __init__(
        self, tasks: Sequence[Task], model: PeftModel, tokenizer: PreTrainedTokenizerBase, objective: str | None
    ) -> None:
        kinds = list_record_kinds(objective)
        uses_template = bool(tokenizer.chat_template) and ("chat" in kinds or "completion" not in kinds)
        if tasks and uses_template and objective is None:
            logger.warning(
                "the adapter has no sparsemerge.json with an objective, so each prompt is a user's message in the chat "
                "template; if it was trained on completions, copy that file from the run's export into its directory"
            )
        self.scorers = [TaskScorer(task, model, tokenizer, uses_template) for task in tasks]
        with use_base_model(model):
            self._base_scores = [scorer.compute_scores() for scorer in self.scorers]

    def compare_adapter(self) -> list[TaskComparison]:
        """Returns one comparison for each task."""
        pairs = zip(self.scorers, self._base_scores, strict=True)
        return [TaskComparison.from_scores(scorer.task.name, base, scorer.compute_scores()) for scorer, base in pairs]
