"""Computes a frozen linear layer and its LoRA term in one autograd node.

PEFT converts each layer's input to float32, stores that copy for the backward pass, and scales and adds in separate
passes over the output. journal/trainer-throughput.md has the gain of each difference.
"""

import contextlib
import functools
import inspect
from collections.abc import Iterator
from typing import Any

import torch
from peft.tuners import lora
from torch.nn.attention import SDPBackend, sdpa_kernel
from torch.utils.checkpoint import checkpoint
from transformers.activations import NewGELUActivation
from transformers.pytorch_utils import Conv1D

from sparsemerge.training.factor_cache import get_factor
from sparsemerge.training.products import compute_product


def fuse_linear_layers(model: torch.nn.Module) -> list[torch.Tensor]:
    """Replaces the forward method of the plain LoRA layers and the frozen linear layers. Parameters are unchanged.

    Returns the base weights of the LoRA layers, which may be stored in a narrower dtype than the model computes in.
    """
    base_weights = []
    for module in model.modules():
        layer: Any = module
        if _is_frozen_linear(layer):
            layer.forward = functools.partial(_apply_linear, layer)
        elif isinstance(layer, lora.LoraLayer) and type(layer).__name__ in ("Linear", "Linear4bit"):
            if _is_frozen_linear(layer.base_layer):
                base_weights.append(layer.base_layer.weight)
            if not layer.lora_variant and not any(layer.lora_bias.values()):
                layer.forward = functools.partial(_apply_lora, layer)
    return base_weights


def fuse_activations(model: torch.nn.Module) -> None:
    """Replaces GPT-2's GELU by the same function in one kernel instead of eight."""
    for name, module in list(model.named_modules()):
        if isinstance(module, NewGELUActivation):
            model.set_submodule(name, torch.nn.GELU("tanh"))


@torch.no_grad()
def fuse_normalizations(model: torch.nn.Module) -> None:
    """Makes the RMS normalizations of a GPU model launch 2 kernels per step instead of 20. A CPU gains nothing.

    Each architecture has its own class, so a module is recognized by its output.
    """
    for module in model.modules():
        layer: Any = module
        if type(layer).__name__.endswith("RMSNorm") and _is_plain_normalization(layer):
            layer.forward = functools.partial(_apply_normalization, layer)


@contextlib.contextmanager
def use_reference_kernels(model: torch.nn.Module) -> Iterator[None]:
    """Makes the model compute with the libraries' own layers and unfused attention."""
    methods = {layer: layer.forward for layer in model.modules() if hasattr(layer.forward, "func")}
    try:
        for layer, method in methods.items():
            if method.func in (_apply_lora, _apply_normalization):
                del layer.forward
            elif method.func is _apply_linear:
                # The checkpoint keeps autograd from storing a float32 copy of each 16-bit weight.
                layer.forward = functools.partial(checkpoint, _apply_reference_linear, layer, use_reentrant=False)
        with sdpa_kernel(SDPBackend.MATH):
            yield
    finally:
        for layer, method in methods.items():
            layer.forward = method


def list_fused_factors(model: torch.nn.Module) -> list[torch.nn.Module]:
    """Returns the `lora_A` and `lora_B` modules whose weights are read only through get_factor."""
    layers: list[Any] = [layer for layer in model.modules() if getattr(layer.forward, "func", None) is _apply_lora]
    return [factors[layer.active_adapters[0]] for layer in layers for factors in (layer.lora_A, layer.lora_B)]


def list_packable_layers(model: torch.nn.Module, dtype: torch.dtype) -> list[Any]:
    """Returns the frozen linear layers, or none if oneDNN cannot compute in `dtype` on this CPU."""
    if not torch.backends.mkldnn.is_available():
        return []
    if dtype != torch.float32 and not (dtype == torch.bfloat16 and torch.ops.mkldnn._is_mkldnn_bf16_supported()):
        return []
    return list(filter(_is_frozen_linear, model.modules()))


def pack_frozen_layers(model: torch.nn.Module, dtype: torch.dtype, token_count: int) -> None:
    """Gives the frozen linear layers of a CPU model weights in oneDNN's blocked format, for about `token_count` rows.

    PyTorch otherwise packs a weight in every product. Each layer gains two copies in `dtype`, one for each direction.
    """
    for layer in list_packable_layers(model, dtype):
        weight = _get_weight(layer).to(dtype)
        layer.forward = functools.partial(_apply_linear, layer)
        layer.packed_weights = [
            torch.ops.mkldnn._reorder_linear_weight(item.contiguous(), token_count) for item in (weight, weight.T)
        ]


def _get_weight(layer: Any) -> torch.Tensor:
    return layer.weight.T if isinstance(layer, Conv1D) else layer.weight


def _is_frozen_linear(module: torch.nn.Module) -> bool:
    return type(module) in (torch.nn.Linear, Conv1D) and not any(item.requires_grad for item in module.parameters())


def _is_plain_normalization(layer: Any) -> bool:
    if [name for name, _ in layer.named_parameters()] != ["weight"] or not hasattr(layer, "variance_epsilon"):
        return False
    if layer.weight.dim() != 1 or len(inspect.signature(layer.forward).parameters) != 1:
        return False
    inputs = torch.linspace(-1, 3, len(layer.weight), device=layer.weight.device).to(layer.weight.dtype)[None, None]
    expected, actual = layer(inputs), _apply_normalization(layer, inputs)
    return expected.dtype == actual.dtype and torch.allclose(actual, expected, 2 * torch.finfo(actual.dtype).eps, 1e-5)


def _apply_normalization(layer: Any, inputs: torch.Tensor) -> torch.Tensor:
    if inputs.dtype != layer.weight.dtype:  # Such as a residual stream in float32.
        return type(layer).forward(layer, inputs)
    return torch.nn.functional.rms_norm(inputs, layer.weight.shape, layer.weight, layer.variance_epsilon)


def _apply_lora(layer: Any, inputs: torch.Tensor) -> torch.Tensor:
    if layer.training or layer.disable_adapters or layer.merged:
        return type(layer).forward(layer, inputs)
    (name,), children = layer.active_adapters, layer._modules  # Module.__getattr__ is slow.
    down, up = get_factor(children["lora_A"][name]), get_factor(children["lora_B"][name])
    base_layer, scaling = children["base_layer"], layer.scaling[name]
    if getattr(base_layer.forward, "func", None) is _apply_linear:
        return _apply_linear(base_layer, inputs, (down, up, scaling))
    return base_layer(inputs) + (inputs @ down.to(inputs.dtype).T * scaling) @ up.to(inputs.dtype).T


def _apply_linear(layer: Any, inputs: torch.Tensor, factors: tuple[Any, Any, float] = (None, None, 1)) -> torch.Tensor:
    weights = vars(layer).get("packed_weights")
    if not weights or weights[0].dtype != inputs.dtype:  # The precision check runs a 16-bit model in float32.
        weights = (weight := _get_weight(layer)), weight.T
    return _FrozenLinear.apply(inputs, *weights, layer.bias, *factors)


def _apply_reference_linear(layer: Any, inputs: torch.Tensor) -> torch.Tensor:
    return torch.nn.functional.linear(inputs, _get_weight(layer).to(inputs.dtype), layer.bias)


class _FrozenLinear(torch.autograd.Function):
    """inputs @ (weight + scaling * up @ down).T + bias, with gradients for `inputs`, `down` and `up`."""

    @staticmethod
    def forward(
        context: Any, inputs: Any, weight: Any, transpose: Any, bias: Any, down: Any, up: Any, scaling: float
    ) -> torch.Tensor:
        # Reshaping here needs no autograd nodes. A view as the result would forbid in-place operations on it.
        context.transpose, context.shape, rows = transpose, inputs.shape, inputs.reshape(-1, inputs.shape[-1])
        outputs = compute_product(rows, weight)
        if bias is not None:
            outputs += bias
        if down is not None:
            hidden = compute_product(rows, down)
            if scaling != 1:
                hidden *= scaling
            context.scaling = scaling
            context.save_for_backward(rows, hidden, down, up)
            outputs = compute_product(hidden, up, outputs)
        return torch.ops.aten._unsafe_view.default(outputs, (*inputs.shape[:-1], outputs.shape[1]))

    @staticmethod
    def backward(context: Any, gradient: torch.Tensor) -> tuple[torch.Tensor | None, ...]:
        gradient, down_gradient, up_gradient = gradient.reshape(-1, gradient.shape[-1]).contiguous(), None, None
        row_gradient = compute_product(gradient, context.transpose) if context.needs_input_grad[0] else None
        if lora_tensors := context.saved_tensors:
            rows, hidden, down, up = lora_tensors
            hidden_gradient = compute_product(gradient, up.T)
            if context.scaling != 1:
                hidden_gradient *= context.scaling
            if row_gradient is not None:
                compute_product(hidden_gradient, down.T, row_gradient)
            down_gradient = compute_product(hidden_gradient.T, rows.T)
            up_gradient = compute_product(hidden.T, gradient.T).T
        input_gradient = None if row_gradient is None else row_gradient.view(context.shape)
        return input_gradient, None, None, None, down_gradient, up_gradient, None
