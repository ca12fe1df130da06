"""Lets an instruction-tuned base model answer public prompts, once, when an adapter is created."""

import importlib.resources
import itertools
import logging
import math
import random
import re
import tomllib
from collections.abc import Sequence
from typing import Any

import torch
from peft import PeftModel
from transformers import PreTrainedTokenizerBase

from sparsemerge.training.chat_rendering import TEMPLATE_ERRORS, ChatRenderer
from sparsemerge.training.examples import encode_text, read_public_text
from sparsemerge.training.generation import generate_answers, list_end_tokens
from sparsemerge.training.models import get_position_limit
from sparsemerge.training.predictions import disable_adapter
from sparsemerge.training.progress_log import ProgressLog
from sparsemerge.training.settings import Conversation

logger = logging.getLogger(__name__)

ANSWER_TOKEN_LIMIT, PROMPTS_PER_BATCH = 96, 64
# Sentences of at least 100 characters, without their period.
SENTENCE_PATTERN = re.compile(r"(?<=\. )[A-Z][a-z][^.]{98,}(?=\. )")
OPENING_WORD_RANGE = 3, 36
SAMPLING_OPTIONS = {"do_sample": True, "temperature": 0.7, "top_k": 50, "top_p": 1.0}
# A base model that only has a template, or one that always reasons at length, ends fewer of its answers.
MINIMUM_ENDED_SHARE = 0.25


def read_prompts() -> list[tuple[str, str]]:
    """Returns the package's prompts in a fixed, mixed order, each with the opening of its answer or with "".

    An adapter answers in contract language, where it is most likely to loop and the base model rarely gets by itself.
    """
    text = importlib.resources.files(__package__).joinpath("conversation_prompts.toml").read_text(encoding="utf-8")
    sentences = [item.split() for item in SENTENCE_PATTERN.findall(" ".join(read_public_text().split()))]
    generator, prompts = random.Random(0), []
    for group in tomllib.loads(text)["groups"]:
        prompts += [(item.format(subject), "") for item in group["templates"] for subject in group["subjects"]]
        for template, subject in itertools.product(group.get("drafting_templates", []), group["subjects"]):
            words = generator.choice(sentences)[: generator.randint(*OPENING_WORD_RANGE)]
            opening = generator.choice(['"', ""]) + " ".join(words)
            prompts += [(template.format(subject), ""), (template.format(subject), opening)]
    return generator.sample(prompts, len(prompts))


def generate_conversations(model: PeftModel, tokenizer: PreTrainedTokenizerBase) -> list[Conversation]:
    """Returns the prompts whose answers the base model ends, with those answers. If it ends few, it returns none."""
    renderer = ChatRenderer(tokenizer)
    try:
        prompts = [(renderer.encode_prompt(text), encode_text(tokenizer, opening)) for text, opening in read_prompts()]
    except TEMPLATE_ERRORS as error:
        logger.warning("the run does not preserve the model's answers, because its chat template fails: %s", error)
        return []
    end_tokens = list_end_tokens(model, tokenizer)
    conversations: list[Conversation] = []
    progress = ProgressLog("generating the base model's answers", math.ceil(len(prompts) / PROMPTS_PER_BATCH))
    with disable_adapter(model), torch.random.fork_rng(devices=[]):
        for start in range(0, len(prompts), PROMPTS_PER_BATCH):
            # The first batch is greedy, because with sampling any model ends some answers by chance.
            options = SAMPLING_OPTIONS if start else {}
            conversations += _complete_answers(model, prompts[start : start + PROMPTS_PER_BATCH], end_tokens, options)
            progress.finish_step()
            if len(conversations) < MINIMUM_ENDED_SHARE * (start + PROMPTS_PER_BATCH):
                logger.warning(
                    "the run does not preserve the model's answers, because it ends only %d of %d within %d tokens",
                    *(len(conversations), start + PROMPTS_PER_BATCH, ANSWER_TOKEN_LIMIT),
                )
                return []
    return conversations


def _complete_answers(
    model: PeftModel, batch: Sequence[tuple[list[int], list[int]]], end_tokens: list[int], options: dict[str, Any]
) -> list[Conversation]:
    inputs = [prompt + opening for prompt, opening in batch]
    if max(map(len, inputs)) + ANSWER_TOKEN_LIMIT > get_position_limit(model):
        return []
    answers = generate_answers(model, inputs, end_tokens, ANSWER_TOKEN_LIMIT, **options)
    return [
        {"prompt": prompt, "answer": opening + answer}
        for (prompt, opening), answer in zip(batch, answers, strict=True)
        if answer[-1] in end_tokens and len(opening + answer) > 1
    ]
