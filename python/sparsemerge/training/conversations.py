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
from sparsemerge.training.examples import read_public_text
from sparsemerge.training.predictions import disable_adapter, disable_dropout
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
    renderer, variables = ChatRenderer(tokenizer), {"enable_thinking": False, "thinking": False}
    try:
        prompts = [
            Conversation(
                prompt=renderer.encode_prompt([{"role": "user", "content": text}], variables),
                answer=tokenizer.encode(opening, add_special_tokens=False),
            )
            for text, opening in read_prompts()
        ]
    except TEMPLATE_ERRORS as error:
        logger.warning("the run does not preserve the model's answers, because its chat template fails: %s", error)
        return []
    end_tokens = model.generation_config.eos_token_id
    end_tokens = {*(end_tokens if isinstance(end_tokens, list) else [end_tokens]), tokenizer.eos_token_id} - {None}
    conversations: list[Conversation] = []
    progress = ProgressLog("generating the base model's answers", math.ceil(len(prompts) / PROMPTS_PER_BATCH))
    with disable_adapter(model), disable_dropout(model), torch.random.fork_rng(devices=[]):
        for start in range(0, len(prompts), PROMPTS_PER_BATCH):
            # The first batch is greedy, because with sampling any model ends some answers by chance.
            batch, options = (
                prompts[start : start + PROMPTS_PER_BATCH],
                SAMPLING_OPTIONS if start else {"do_sample": False},
            )
            conversations += _complete_answers(model, batch, sorted(end_tokens), options)
            progress.finish_step()
            if len(conversations) < MINIMUM_ENDED_SHARE * (start + PROMPTS_PER_BATCH):
                logger.warning(
                    "the run does not preserve the model's answers, because it ends only %d of %d within %d tokens",
                    *(len(conversations), start + PROMPTS_PER_BATCH, ANSWER_TOKEN_LIMIT),
                )
                return []
    return conversations


def _complete_answers(
    model: PeftModel, batch: Sequence[Conversation], end_tokens: list[int], options: dict[str, Any]
) -> list[Conversation]:
    prompts = [item["prompt"] + item["answer"] for item in batch]
    width = max(map(len, prompts))
    position_limit = getattr(model.config.get_text_config(), "max_position_embeddings", math.inf)
    if not end_tokens or width + ANSWER_TOKEN_LIMIT > position_limit:
        return []
    tokens = torch.tensor([[-1] * (width - len(prompt)) + prompt for prompt in prompts], device=model.device)
    sequences = model.generate(
        input_ids=tokens.where(tokens >= 0, end_tokens[0]),
        attention_mask=(tokens >= 0).long(),
        max_new_tokens=ANSWER_TOKEN_LIMIT,
        eos_token_id=end_tokens,
        pad_token_id=end_tokens[0],
        use_cache=True,
        num_beams=1,
        **options,
    )
    conversations: list[Conversation] = []
    for item, new_tokens in zip(batch, sequences[:, width:].tolist(), strict=True):
        answer = item["answer"] + new_tokens
        if end_index := next((index for index, token in enumerate(answer) if token in end_tokens), 0):
            conversations.append({"prompt": item["prompt"], "answer": answer[: end_index + 1]})
    return conversations
