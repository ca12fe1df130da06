"""Trains several members in each pass over one frozen base model.

An adapter is a row of a float32 matrix, apart from the model, so that one frozen base serves many members and
rounding to a 16-bit model dtype never accumulates.
"""

import dataclasses
import functools
import random
from pathlib import Path
from typing import Any

import torch
from peft import PeftModel
from torch.optim.adamw import adamw

from sparsemerge.agent.tensor_files import read_tensor
from sparsemerge.simulation.dataset import Examples
from sparsemerge.training.coordinate_map import CoordinateMap
from sparsemerge.training.layout import AdapterLayout
from sparsemerge.training.predictions import Predictions, compute_predictions
from sparsemerge.training.rehearsal import Rehearsal

ADAM_EPSILON = 1e-8


@dataclasses.dataclass(frozen=True)
class Batch:
    """Sequences of one or more members, in equal consecutive parts.

    Without `labels`, each position predicts the next token. With `labels`, each sequence predicts its class.
    """

    tokens: torch.Tensor
    attention_mask: torch.Tensor | None = None
    labels: torch.Tensor | None = None

    @classmethod
    def from_examples(cls, examples: Examples) -> "Batch":
        return cls(
            torch.from_numpy(examples.tokens).long(),
            None if examples.attention_mask is None else torch.from_numpy(examples.attention_mask),
            None if examples.labels is None else torch.from_numpy(examples.labels),
        )


@dataclasses.dataclass(frozen=True)
class OptimizerState:
    """One member's AdamW state, which persists between rounds."""

    first_moment: torch.Tensor
    second_moment: torch.Tensor
    step_count: torch.Tensor
    betas: tuple[float, float]

    @classmethod
    def from_vector(cls, vector: torch.Tensor, betas: tuple[float, float]) -> "OptimizerState":
        """Views a float32 vector of 2 * parameter_count + 1 elements. All zeros is the initial state."""
        first_moment, second_moment = vector[:-1].chunk(2)
        return cls(first_moment, second_moment, vector[-1], betas)


class BatchedTrainer:
    """Trains and evaluates flat adapters on one model, whose own adapter values are ignored."""

    def __init__(self, model: PeftModel, layout: AdapterLayout) -> None:
        self.model = model
        self.layout = layout
        self.coordinate_map = CoordinateMap({})
        self.device = layout.tensors[0].device

    def read_adapter(self, path: Path) -> torch.Tensor:
        """Returns the flat adapter in a tensor file, on the model's device."""
        return read_tensor(path, torch.empty(self.layout.parameter_count)).to(self.device)

    def run_step(
        self,
        adapters: torch.Tensor,
        states: list[OptimizerState],
        batch: Batch,
        learning_rates: list[float],
        has_preconditioner: bool = True,
    ) -> None:
        """Applies one AdamW step in place to each row of `adapters`.

        More than one row requires a model whose trainable layers accept a leading member dimension.
        """
        gradients = self.compute_gradients(adapters, batch)
        if has_preconditioner:
            parts = (part for _, part in self.layout.split_values(gradients))
            self.coordinate_map.precondition_gradients(dict(zip(self.layout.names, parts, strict=True)))
        self.apply_gradients(adapters, states, gradients, learning_rates)

    def compute_gradients(self, adapters: torch.Tensor, batch: Batch) -> torch.Tensor:
        """Returns the gradient of each member's mean loss with respect to its row of `adapters`."""
        leaf = adapters.detach().requires_grad_()
        logits, targets = self._compute_logits(leaf.squeeze(0), batch)
        with torch.no_grad():
            # The gradient of the cross-entropy is softmax - one_hot. Forming it directly avoids four passes over the
            # logits, which are the largest tensor of a step.
            gradient = logits.softmax(-1)
            gradient.scatter_(-1, targets, gradient.gather(-1, targets) - 1)
        logits.backward(gradient)
        assert leaf.grad is not None
        return leaf.grad.mul_(len(adapters) / len(targets))

    def apply_gradients(
        self, adapters: torch.Tensor, states: list[OptimizerState], gradients: torch.Tensor, learning_rates: list[float]
    ) -> None:
        """Applies the step of torch.optim.AdamW to each row, with a state that can be in shared memory."""
        for adapter, state, gradient, learning_rate in zip(adapters, states, gradients, learning_rates, strict=True):
            adamw(
                [adapter],
                [gradient],
                [state.first_moment],
                [state.second_moment],
                [],
                [state.step_count],
                fused=True,
                amsgrad=False,
                beta1=state.betas[0],
                beta2=state.betas[1],
                lr=learning_rate,
                weight_decay=0.0,
                eps=ADAM_EPSILON,
                maximize=False,
            )

    @torch.no_grad()
    def evaluate_batch(self, adapter: torch.Tensor, batch: Batch) -> torch.Tensor:
        """Returns the mean cross-entropy of each sequence, on the CPU."""
        logits, targets = self._compute_logits(adapter, batch)
        sequence_count = len(batch.tokens)
        losses = [
            torch.nn.functional.cross_entropy(sequence_logits.float(), sequence_targets.squeeze(-1))
            for sequence_logits, sequence_targets in zip(
                logits.chunk(sequence_count), targets.chunk(sequence_count), strict=True
            )
        ]
        return torch.stack(losses).cpu()

    @torch.no_grad()
    def compute_predictions(self, adapter: torch.Tensor, tokens: torch.Tensor) -> Predictions:
        """Returns what step-size control compares."""
        return compute_predictions(self.model, tokens, functools.partial(self._call_model, adapter))

    def measure_divergence(self, reference: torch.Tensor, adapter: torch.Tensor, tokens: torch.Tensor) -> float:
        """Returns the divergence of the predictions of `adapter` from those of `reference`."""
        return self.compute_predictions(reference, tokens).compute_divergence(self.compute_predictions(adapter, tokens))

    def correct_adapter(
        self, adapter: torch.Tensor, rehearsal: Rehearsal, token_count: int, seed: int, anneal: float = 1
    ) -> None:
        """Applies the rehearsal of a round of `token_count` tokens in place."""
        leaf = adapter.detach().requires_grad_()
        parts = dict(zip(self.layout.names, (part for _, part in self.layout.split_values(adapter)), strict=True))
        call_model = functools.partial(self._call_model, leaf)
        rehearsal.correct_tensors(call_model, [leaf], parts, token_count, random.Random(seed), anneal)

    def _call_model(self, values: torch.Tensor, **inputs: Any) -> Any:
        entries = zip(self.layout.names, self.layout.model_names, self.layout.split_values(values), strict=True)
        parameters = {}
        for name, model_name, (tensor, part) in entries:
            plain = self.coordinate_map.map_tensor(name, part if tensor.requires_grad else part.detach())
            parameters[model_name] = plain.to(tensor.dtype)
        return torch.func.functional_call(self.model, parameters, kwargs=inputs)

    def _compute_logits(self, values: torch.Tensor, batch: Batch) -> tuple[torch.Tensor, torch.Tensor]:
        """Returns logits [prediction, class] and targets [prediction, 1]."""
        tokens = batch.tokens.to(self.device)
        if batch.labels is None:
            inputs, targets = {"input_ids": tokens[:, :-1]}, tokens[:, 1:]
        else:
            inputs, targets = {"input_ids": tokens}, batch.labels.to(self.device)
        if batch.attention_mask is not None:
            inputs["attention_mask"] = batch.attention_mask.to(self.device)
        logits = self._call_model(values, **inputs).logits
        return logits.flatten(0, -2), targets.reshape(-1, 1)
