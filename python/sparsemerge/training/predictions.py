"""A model's predictions on public text, and the divergence by which calibration and step-size control compare them.

A language model is compared by the KL divergence per token. Any other model may have a new head, whose output says
nothing about damage to the features below it, so the relative change of its last hidden state counts as well.
"""

import contextlib
import dataclasses
from collections.abc import Callable, Iterator
from typing import Any

import torch

# The nats per token that a change of the hidden state by its own size counts for.
FEATURE_DIVERGENCE = 2.0


@dataclasses.dataclass(frozen=True)
class Predictions:
    """Logits [prediction, class] and last hidden states [token, feature]. A model has at least one of them."""

    logits: torch.Tensor | None
    features: torch.Tensor | None

    def compute_divergence(self, other: "Predictions") -> float:
        """Returns the divergence of `other` from these predictions, in nats per prediction."""
        divergence = 0.0
        if self.logits is not None and other.logits is not None:
            # Small parts bound the temporary tensors for a large vocabulary.
            for parts in zip(self.logits.split(16), other.logits.split(16), strict=True):
                expected, actual = (logits.log_softmax(-1, torch.float32) for logits in parts)
                divergence -= actual.sub_(expected).mul_(expected.exp_()).sum().item() / len(self.logits)
        if self.features is not None and other.features is not None:
            change = (other.features.float() - self.features.float()) / _compute_feature_size(self.features)
            divergence += FEATURE_DIVERGENCE * change.square().sum(-1).mean().item()
        return divergence

    def sample_loss(self) -> torch.Tensor:
        """Returns the summed loss for random targets. Its gradient's second moment is the divergence's curvature."""
        losses = []
        if self.logits is not None:
            targets = sample_classes(self.logits)
            losses.append(torch.nn.functional.cross_entropy(self.logits.float(), targets, reduction="sum"))
        if self.features is not None:
            scaled = self.features.float() * (2 * FEATURE_DIVERGENCE) ** 0.5 / _compute_feature_size(self.features)
            losses.append((scaled * torch.randn_like(scaled)).sum())
        return torch.stack(losses).sum()


def sample_classes(logits: torch.Tensor) -> torch.Tensor:
    """Returns one random class for each row of logits [prediction, class]."""
    # torch.multinomial draws a random number for each class, which takes longer than a small model's pass.
    sums = logits.detach().softmax(-1, torch.float32).cumsum_(-1)
    return torch.searchsorted(sums, torch.rand_like(sums[:, -1:]) * sums[:, -1:])[:, 0]


def accepts_text(model: Any) -> bool:
    """Returns whether token ids alone are a valid input. A dual encoder such as CLIP also needs its other input."""
    return getattr(model, "main_input_name", None) == "input_ids" and not hasattr(model, "get_text_features")


def compute_predictions(model: Any, tokens: torch.Tensor, call_model: Callable[..., Any] | None = None) -> Predictions:
    """Runs `model`, or `call_model` in its place, on tokens [sequence, position]."""
    has_features = model.get_output_embeddings() is None
    if has_features and model.config.is_encoder_decoder:  # Its classification head reads the state at the EOS token.
        tokens = torch.nn.functional.pad(tokens[:, :-1], (0, 1), value=model.config.eos_token_id)
    if any(type(module).__name__.endswith("ForMultipleChoice") for module in list_modules(model)):
        tokens = tokens[:, None]  # [sequence, choice, position]
    inputs: dict[str, Any] = {"input_ids": tokens.to(model.device), "output_hidden_states": has_features}
    if model.config.is_encoder_decoder:
        inputs["decoder_input_ids"] = inputs["input_ids"]
    with _allow_unpadded_batch(model.config) if has_features else contextlib.nullcontext():
        output = (call_model or model)(**inputs, return_dict=True)
    logits, hidden_states = output.get("logits"), output.get("decoder_hidden_states") or output.get("hidden_states")
    return Predictions(
        None if logits is None else logits.flatten(0, -2), hidden_states[-1].flatten(0, -2) if has_features else None
    )


@contextlib.contextmanager
def _allow_unpadded_batch(config: Any) -> Iterator[None]:
    """A decoder classifier refuses several sequences unless it has a pad_token_id. No token has the id -1."""
    if is_missing := getattr(config, "pad_token_id", 0) is None:
        config.pad_token_id = -1
    try:
        yield
    finally:
        if is_missing:
            config.pad_token_id = None


@contextlib.contextmanager
def disable_dropout(model: torch.nn.Module) -> Iterator[None]:
    """Puts the model in evaluation mode, and restores each module's mode on exit."""
    training_modules = [module for module in list_modules(model) if module.training]
    if training_modules:
        model.eval()
    try:
        yield
    finally:
        for module in training_modules:
            module.training = True


def list_modules(model: torch.nn.Module) -> list[Any]:
    """Returns all modules, a shared one repeatedly. It is several times faster than modules(), which builds names."""
    modules = [model]
    for module in modules:
        modules += [child for child in module._modules.values() if child is not None]
    return modules


def _compute_feature_size(features: torch.Tensor) -> torch.Tensor:
    return features.detach().float().var(0).sum().sqrt()
