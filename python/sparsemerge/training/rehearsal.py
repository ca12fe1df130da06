"""Keeps the answers of an instruction-tuned model close to its base model's, and measures how far they have moved.

It reads only the weights and public conversations, so it needs no optimizer and spends no privacy budget.
journal/preserving-answers.md has the measurements behind the values.
"""

import math
import random
from collections.abc import Callable, Sequence
from typing import Any

import torch
from peft import PeftModel
from torch.nn.utils import parametrize

from sparsemerge.training.base_model import disable_adapter
from sparsemerge.training.conversations import ANSWER_TOKEN_LIMIT
from sparsemerge.training.coordinate_map import is_output_factor
from sparsemerge.training.generation import generate_answers
from sparsemerge.training.layout import AdapterLayout
from sparsemerge.training.predictions import disable_dropout
from sparsemerge.training.processes import broadcast_tensor, count_processes, run_on_main
from sparsemerge.training.repetition import find_loop, iterate_repeating_tokens
from sparsemerge.training.settings import Conversation, TrainerSettings

# The first conversations are only measured, and the others only rehearsed.
HELD_OUT_COUNT = 16
# A round rehearses one conversation per this many trained tokens, and more while their ends are damaged.
TOKENS_PER_CONVERSATION, CONVERSATION_LIMIT = 1024, 8
# The share of the excess over `answer_divergence` by which a member shrinks the adapter. The run's gain multiplies it.
SHRINKAGE_RATE = 0.15
# The divergence treats all tokens as one class, except this many that the base model finds most probable.
CANDIDATE_COUNT = 64
# An answer's divergence below this may be a rounding error, whose ratio to its gradient is arbitrary.
NEGLIGIBLE_DIVERGENCE = 1e-3
# In a loop, a token loses this logit if it completes a repetition of this many tokens.
REPETITION_PENALTY, REPETITION_LENGTH = 6.0, 3
DAMAGE_LIMIT = 1.0
# Either is a damage of 1: this divergence per token, or this added loss of an answer's end token, in nats.
DAMAGING_DIVERGENCE, DAMAGING_END_LOSS = 0.4, 0.5
# So is this added share of loops among the drafts.
DAMAGING_LOOP_SHARE = 0.2
# A run settles near its `answer_divergence`. If the operator raises that, only this multiple of it is a damage of 1.
DAMAGING_RATIO = 4


class Rehearsal:
    """Compares a model with its base model on the run's conversations. Without any, it does nothing."""

    def __init__(self, model: PeftModel, layout: AdapterLayout, settings: TrainerSettings) -> None:
        self._model = model
        self._layout = layout
        self._conversations = settings.conversations if settings.preserves_answers else []
        self._loops, self._drafts = settings.loops, settings.drafts
        self._divergence_limit = settings.answer_divergence
        self._base_predictions: dict[int, tuple[torch.Tensor, torch.Tensor]] = {}

    @property
    def has_conversations(self) -> bool:
        """Whether there is anything to rehearse."""
        return len(self._conversations) > HELD_OUT_COUNT

    @torch.no_grad()
    def measure_damage(self) -> float:
        """Returns 0 for the base model, and over DAMAGE_LIMIT for weights with which many answers no longer end."""
        if not self.has_conversations:
            return 0
        with disable_dropout(self._model):
            results = [self._compare_answer(self._model, index) for index in range(HELD_OUT_COUNT)]
        divergences, end_losses = zip(*results, strict=True)
        divergence, end_loss = torch.cat(divergences).mean(), torch.stack(end_losses).mean()
        limit = max(DAMAGING_DIVERGENCE, DAMAGING_RATIO * self._divergence_limit)
        return (divergence.clamp(min=0) / limit + end_loss.clamp(min=0) / DAMAGING_END_LOSS).item()

    @torch.no_grad()
    def measure_loop_damage(self) -> float:
        """Returns the damage that only greedy decoding shows, and that adds to measure_damage. It is much slower."""
        if not (self.has_conversations and self._drafts):
            return 0
        end_tokens = sorted({item["answer"][-1] for item in self._conversations})
        with parametrize.cached():
            prompts = [item["prompt"] for item in self._drafts]
            answers = generate_answers(self._model, prompts, end_tokens, ANSWER_TOKEN_LIMIT)
        count = sum(find_loop(answer, end_tokens) > 0 for answer in answers)
        base_count = sum(find_loop(item["answer"], end_tokens) > 0 for item in self._drafts)
        return max(0, count - base_count) / len(answers) / DAMAGING_LOOP_SHARE

    def correct_model(self, token_count: int, anneal: float = 1) -> None:
        """Applies correct_tensors to the model after a round of `token_count` tokens. Every process calls it."""
        layout = self._layout
        trainable = {name: item for name, item in zip(layout.names, layout.tensors, strict=True) if item.requires_grad}
        leaves = [*trainable.values()]
        run_on_main(lambda: self.correct_tensors(self._model, leaves, trainable, token_count, random.Random(), anneal))
        if count_processes() > 1:
            layout.load_values(broadcast_tensor(layout.get_values()))

    def correct_tensors(
        self,
        call_model: Callable[..., Any],
        leaves: Sequence[torch.Tensor],
        named_tensors: dict[str, torch.Tensor],
        token_count: int,
        generator: random.Random,
        anneal: float = 1,
    ) -> None:
        """Moves `leaves`, which `call_model` reads, toward the base model. `named_tensors` share their memory.

        A gradient step per conversation restores what all answers have lost, such as their end. The remaining
        divergence has too many directions for a few conversations to find, so above its limit the adapter shrinks.
        Training makes loops more likely, and in one the base model is no guide, so there its repetitions are penalized.
        `anneal` scales all as it does the training steps, which they would otherwise undo at the end of a run.
        """
        indices = range(HELD_OUT_COUNT, len(self._conversations))
        divergences = []
        with disable_dropout(self._model), torch.enable_grad():
            if self._loops:
                index = len(self._conversations) + generator.randrange(len(self._loops))
                _take_polyak_step(self._compare_answer(call_model, index)[0].sum(), leaves, anneal)
            for index in generator.sample(indices, min(CONVERSATION_LIMIT, len(indices))):
                divergence, end_loss = self._compare_answer(call_model, index)
                _take_polyak_step(divergence.sum(), leaves, anneal)
                divergences.append(divergence.detach())
                if end_loss < DAMAGING_END_LOSS and len(divergences) >= token_count // TOKENS_PER_CONVERSATION:
                    break
        if (mean := torch.cat(divergences).mean().item()) > self._divergence_limit:
            excess = 1 - math.sqrt(self._divergence_limit / mean)
            for name in filter(is_output_factor, named_tensors):
                named_tensors[name].detach().mul_(1 - anneal * SHRINKAGE_RATE * excess)

    def _compare_answer(self, call_model: Callable[..., Any], index: int) -> tuple[torch.Tensor, torch.Tensor]:
        """Returns the divergence from the base model at each token of an answer, and the added loss of the last.

        The indices of the loops follow those of the conversations.
        """
        conversation = [*self._conversations, *self._loops][index]
        if index not in self._base_predictions:  # A member's own base model can be quantized.
            with torch.no_grad(), disable_adapter(self._model):
                base = self._predict_answer(self._model, conversation)
            if index >= len(self._conversations):
                for position, token in iterate_repeating_tokens(conversation["answer"], REPETITION_LENGTH):
                    base[position, token] -= REPETITION_PENALTY
                base = base.log_softmax(1)
            answer = torch.tensor(conversation["answer"], device=base.device)[:, None]
            # The answer's own token is the first candidate.
            candidates = base.scatter(1, answer, math.inf).topk(min(CANDIDATE_COUNT, base.shape[1] - 1)).indices
            self._base_predictions[index] = candidates, _group_tokens(base, candidates)
        candidates, expected = self._base_predictions[index]
        losses = expected - _group_tokens(self._predict_answer(call_model, conversation), candidates)
        return (expected.exp() * losses).sum(1), losses[-1, 0]

    def _predict_answer(self, call_model: Callable[..., Any], conversation: Conversation) -> torch.Tensor:
        """Returns the log-probabilities [position, token] of an answer, each given the tokens before it."""
        prompt, answer = conversation["prompt"], conversation["answer"]
        logits = call_model(input_ids=torch.tensor([prompt + answer[:-1]], device=self._model.device)).logits
        return logits[0, -len(answer) :].log_softmax(-1, torch.float32)


def _take_polyak_step(loss: torch.Tensor, leaves: Sequence[torch.Tensor], factor: float) -> None:
    """Takes `factor` times the shortest step that would bring a linear `loss` to its minimum of 0."""
    gradients = torch.autograd.grad(loss, leaves, materialize_grads=True)
    squared_norm = torch.nn.utils.get_total_norm(gradients).item() ** 2
    if loss > NEGLIGIBLE_DIVERGENCE and 0 < squared_norm < math.inf:
        torch._foreach_sub_([leaf.detach() for leaf in leaves], gradients, alpha=factor * loss.item() / squared_norm)


def _group_tokens(log_probabilities: torch.Tensor, candidates: torch.Tensor) -> torch.Tensor:
    """Returns the log-probabilities of the candidates and, in the last column, of all other tokens together."""
    others = log_probabilities.scatter(1, candidates, -math.inf).logsumexp(1, keepdim=True)
    return torch.cat([log_probabilities.gather(1, candidates), others], 1)
