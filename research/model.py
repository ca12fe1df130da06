"""A frozen GPT-2 that runs one LoRA adapter per member in a single batch."""

import math
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

LINEAR_NAMES = ("attn.c_attn", "attn.c_proj", "mlp.c_fc", "mlp.c_proj")


@dataclass(frozen=True)
class Bundle:
    """The base model and the token streams that research.prepare writes."""

    weights: dict[str, Tensor]
    head_count: int
    training_tokens: Tensor
    validation_tokens: Tensor


def load_bundle(path: Path, device: torch.device) -> Bundle:
    """Read a bundle and convert its weights to bfloat16."""
    with np.load(path) as archive:
        arrays = {name: torch.from_numpy(archive[name]).to(device) for name in archive.files}
    weights = {
        name: (array * arrays.get(f"{name}.scale", 1.0)).bfloat16()
        for name, array in arrays.items()
        if name.endswith((".weight", ".bias"))
    }
    return Bundle(weights, int(arrays["head_count"]), arrays["training"].long(), arrays["validation"].long())


class BatchedModel:
    """Computes losses for adapters of shape [member, parameter]. The LoRA scaling (alpha / rank) is 1."""

    def __init__(self, bundle: Bundle, rank: int) -> None:
        self.weights = bundle.weights
        self.head_count = bundle.head_count
        self.layer_count = sum(name.endswith("c_attn.weight") for name in bundle.weights)
        self.linear_names = [f"h.{layer}.{name}" for layer in range(self.layer_count) for name in LINEAR_NAMES]
        self.shapes: list[tuple[int, int]] = []
        for name in self.linear_names:
            input_size, output_size = self.weights[f"{name}.weight"].shape
            self.shapes += [(rank, input_size), (output_size, rank)]
        self.sizes = [math.prod(shape) for shape in self.shapes]

    def create_adapter(self) -> Tensor:
        """Return PEFT's default initialization: uniform A and zero B."""
        parts = [
            (torch.rand(size) * 2 - 1) / math.sqrt(shape[1]) if index % 2 == 0 else torch.zeros(size)
            for index, (size, shape) in enumerate(zip(self.sizes, self.shapes, strict=True))
        ]
        return torch.cat(parts).to(self.weights["wte.weight"].device)

    def compute_loss(self, adapters: Tensor, tokens: Tensor) -> Tensor:
        """Return the sum over members of the mean loss on tokens of shape [member, sequence, length + 1]."""
        member_count, sequence_count, length = tokens.shape[0], tokens.shape[1], tokens.shape[2] - 1
        parts = [
            part.unflatten(1, shape).mT for part, shape in zip(adapters.split(self.sizes, 1), self.shapes, strict=True)
        ]
        factors = {name: parts[2 * index : 2 * index + 2] for index, name in enumerate(self.linear_names)}

        def apply_linear(name: str, inputs: Tensor) -> Tensor:
            outputs = functional.linear(inputs, self.weights[f"{name}.weight"].T, self.weights[f"{name}.bias"])
            return torch.baddbmm(outputs, inputs @ factors[name][0], factors[name][1])

        hidden = self.weights["wte.weight"][tokens[..., :-1]] + self.weights["wpe.weight"][:length]
        hidden = hidden.flatten(1, 2)
        for layer in range(self.layer_count):
            projected = apply_linear(f"h.{layer}.attn.c_attn", self._apply_norm(f"h.{layer}.ln_1", hidden))
            heads = projected.view(member_count * sequence_count, length, 3, self.head_count, -1)
            attended = _compute_attention(*heads.permute(2, 0, 3, 1, 4)).transpose(1, 2).reshape(hidden.shape)
            hidden = hidden + apply_linear(f"h.{layer}.attn.c_proj", attended)
            expanded = apply_linear(f"h.{layer}.mlp.c_fc", self._apply_norm(f"h.{layer}.ln_2", hidden))
            hidden = hidden + apply_linear(f"h.{layer}.mlp.c_proj", functional.gelu(expanded))
        logits = self._apply_norm("ln_f", hidden) @ self.weights["wte.weight"].T
        return functional.cross_entropy(logits.flatten(0, 1).float(), tokens[..., 1:].flatten()) * member_count

    def _apply_norm(self, name: str, inputs: Tensor) -> Tensor:
        return functional.layer_norm(
            inputs, inputs.shape[-1:], self.weights[f"{name}.weight"], self.weights[f"{name}.bias"]
        )


def _compute_attention(query: Tensor, key: Tensor, value: Tensor) -> Tensor:
    # For short sequences on a CPU, the explicit form has a faster backward pass than the fused kernel.
    mask = torch.full((query.shape[2],) * 2, -math.inf, dtype=query.dtype, device=query.device).triu(1)
    return (query * query.shape[-1] ** -0.5 @ key.mT + mask).softmax(-1) @ value
