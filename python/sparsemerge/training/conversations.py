"""Lets an instruction-tuned base model answer public prompts, once, when an adapter is created."""

import dataclasses
import importlib.resources
import itertools
import logging
import math
import random
import re
import tomllib

from peft import PeftModel
from transformers import PreTrainedTokenizerBase

from sparsemerge.errors import SparsemergeError
from sparsemerge.training.base_model import disable_adapter
from sparsemerge.training.chat_rendering import TEMPLATE_ERRORS, ChatRenderer
from sparsemerge.training.examples import encode_text, read_public_text
from sparsemerge.training.fingerprints import compute_tokenizer_digest
from sparsemerge.training.generation import generate_answers, list_end_tokens
from sparsemerge.training.models import get_position_limit, keep_quantized_layers_differentiable
from sparsemerge.training.progress_log import ProgressLog
from sparsemerge.training.repetition import LOOP_LENGTH, find_loop
from sparsemerge.training.settings import Conversation, TrainerSettings

logger = logging.getLogger(__name__)

ANSWER_TOKEN_LIMIT, PROMPTS_PER_BATCH, DRAFT_COUNT = 96, 64, 32
# Sentences of at least 100 characters, without their period.
SENTENCE_PATTERN = re.compile(r"(?<=\. )[A-Z][a-z][^.]{98,}(?=\. )")
OPENING_WORD_RANGE = 3, 36
# A base model that only has a template, or one that always reasons at length, ends fewer of its answers.
MINIMUM_ENDED_SHARE = 0.25


def read_prompts() -> list[tuple[str, str]]:
    """Returns the package's prompts in a fixed order, each with the opening of its answer or with "".

    An adapter answers in contract language, where it is most likely to loop and the base model rarely gets by itself.
    The first DRAFT_COUNT prompts ask for contract language, and the others are mixed.
    """
    text = importlib.resources.files(__package__).joinpath("conversation_prompts.toml").read_text(encoding="utf-8")
    sentences = [item.split() for item in SENTENCE_PATTERN.findall(" ".join(read_public_text().split()))]
    generator, prompts, drafts = random.Random(0), [], []
    for group in tomllib.loads(text)["groups"]:
        prompts += [(item.format(subject), "") for item in group["templates"] for subject in group["subjects"]]
        for template, subject in itertools.product(group.get("drafting_templates", []), group["subjects"]):
            words = generator.choice(sentences)[: generator.randint(*OPENING_WORD_RANGE)]
            prompts.append((template.format(subject), generator.choice(['"', ""]) + " ".join(words)))
            drafts.append((template.format(subject), ""))
    generator.shuffle(drafts)
    prompts += drafts[DRAFT_COUNT:]
    return drafts[:DRAFT_COUNT] + generator.sample(prompts, len(prompts))


def add_conversations(
    model: PeftModel, tokenizer: PreTrainedTokenizerBase, settings: TrainerSettings
) -> TrainerSettings:
    """Adds the base model's greedy answers, unless the run is meant to change them or the model ends few of them."""
    is_chat_model = model.active_peft_config.task_type == "CAUSAL_LM" and getattr(tokenizer, "chat_template", None)
    if not is_chat_model or not settings.preserves_answers:
        return settings
    keep_quantized_layers_differentiable(model)
    try:
        conversations = _generate_conversations(model, tokenizer, end_tokens := list_end_tokens(model, tokenizer))
    except SparsemergeError as error:
        logger.warning("the run does not preserve the model's answers, because %s", error)
        return settings
    drafts, others = conversations[:DRAFT_COUNT], conversations[DRAFT_COUNT:]
    return dataclasses.replace(
        settings,
        conversations=[item for item in others if item["answer"][-1] in end_tokens and len(item["answer"]) > 1],
        loops=[
            {"prompt": item["prompt"], "answer": item["answer"][: position + LOOP_LENGTH]}
            for item in others
            if (position := find_loop(item["answer"], end_tokens))
        ],
        drafts=drafts,
        # A later run can continue with the objective "chat".
        tokenizer_digest=compute_tokenizer_digest(tokenizer, covers_template=True),
    )


def _generate_conversations(
    model: PeftModel, tokenizer: PreTrainedTokenizerBase, end_tokens: list[int]
) -> list[Conversation]:
    renderer = ChatRenderer(tokenizer)
    try:
        prompts = [(renderer.encode_prompt(text), encode_text(tokenizer, opening)) for text, opening in read_prompts()]
    except TEMPLATE_ERRORS as error:
        raise SparsemergeError(f"its chat template fails: {error}") from error
    inputs = [prompt + opening for prompt, opening in prompts]
    if (length := max(map(len, inputs)) + ANSWER_TOKEN_LIMIT) > get_position_limit(model):
        raise SparsemergeError(f"it reads fewer than the {length} tokens of a conversation")
    answers: list[list[int]] = []
    progress = ProgressLog("generating the base model's answers", math.ceil(len(inputs) / PROMPTS_PER_BATCH))
    with disable_adapter(model):
        while batch := inputs[len(answers) : len(answers) + PROMPTS_PER_BATCH]:
            answers += generate_answers(model, batch, end_tokens, ANSWER_TOKEN_LIMIT)
            progress.finish_step()
            if (count := sum(answer[-1] in end_tokens for answer in answers)) < MINIMUM_ENDED_SHARE * len(answers):
                raise SparsemergeError(f"it ends only {count} of {len(answers)} within {ANSWER_TOKEN_LIMIT} tokens")
    pairs = zip(prompts, answers, strict=True)
    return [{"prompt": prompt, "answer": opening + answer} for (prompt, opening), answer in pairs]
