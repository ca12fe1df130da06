"""Chooses a run's coordinates so that a unit step changes the predictions about equally in every direction and model.

docs/learning.md explains the rule for each kind of tensor.
"""

import contextlib
import dataclasses
import math

import torch
from peft import PeftModel
from peft.tuners.lora import LoraLayer

from sparsemerge.errors import SparsemergeError
from sparsemerge.training.coordinate_map import CoordinateMap, TensorMap
from sparsemerge.training.layout import AdapterLayout
from sparsemerge.training.map_factors import COORDINATE_FACTOR_COUNT, compress_levels, expand_levels
from sparsemerge.training.predictions import compute_predictions, disable_dropout
from sparsemerge.training.progress_log import ProgressLog
from sparsemerge.training.second_moments import SecondMoment, Whitening

PASS_COUNT = 3
TOKENS_PER_BATCH = 256
# The map of a tensor has at most this many times its elements, which bounds the download and a member's memory.
FACTORS_PER_RANK = 8
MAXIMUM_FACTOR_COUNT, TOKENS_PER_FACTOR = 256, 64
# The trace of the divergence's curvature over the run's vector, at version 0.
TOTAL_SENSITIVITY = 333.0
# The root mean square of A in the run's coordinates, at any width. Training diverges once B has grown beyond A.
PROJECTION_SIZE = 0.03
# Attention has the sharpest directions, which limit the gain. Its layers get this share of the others' sensitivity.
ATTENTION_SHARE = 0.25
# A new head needs larger steps than a trained layer. As it grows, it amplifies every change to the layers below it.
NEW_HEAD_FACTOR = 3.0
BELOW_NEW_HEAD_FACTOR = 0.03
# The root mean square, in the run's coordinates, of a tensor that has no effect until its other factor has grown.
INACTIVE_FACTOR_SIZE = 0.02


@dataclasses.dataclass(frozen=True)
class Calibration:
    """A map, and version 0 as a flat vector of plain PEFT tensors. Version 0 gives the model's own predictions."""

    coordinate_map: CoordinateMap
    plain_values: torch.Tensor


class _Layer:
    """The moments of a linear layer's input and output gradient. `factors` are LoRA's A and B, or one whole weight."""

    def __init__(self, module: torch.nn.Module, factors: list[torch.Tensor], scaling: float) -> None:
        self.module = module
        self.factors = factors
        self.scaling = scaling
        self.is_untrained_lora = len(factors) == 2 and not factors[1].any()
        first = factors[0]
        widths = first.shape[1], len(factors[-1])
        self.factor_limit = limit = min(FACTORS_PER_RANK * len(first), MAXIMUM_FACTOR_COUNT, max(widths) // 2)
        self.inputs = SecondMoment(widths[0], limit, first.device, len(first) if self.is_untrained_lora else 0)
        self.gradients = SecondMoment(widths[1], limit if len(factors) == 2 else 1, first.device)

    def record_call(self, _: torch.nn.Module, arguments: tuple[torch.Tensor, ...], output: torch.Tensor) -> None:
        if output.requires_grad:
            self.inputs.add_samples(arguments[0])
            output.register_hook(lambda gradient: self.gradients.add_samples(gradient * self.scaling))


def count_calibration_tokens(model: PeftModel, layout: AdapterLayout) -> int:
    """Returns the number of tokens that the largest map of a layer needs."""
    return TOKENS_PER_FACTOR * max((layer.factor_limit for layer in _list_layers(model, layout)), default=1)


def count_map_bytes(model: PeftModel, layout: AdapterLayout) -> int:
    """Returns the approximate memory of the largest map that calibrate_coordinates can give the adapter."""
    layers = _list_layers(model, layout)
    return 4 * sum(layer.factor_limit * (layer.factors[0].shape[1] + len(layer.factors[-1])) for layer in layers)


def calibrate_coordinates(model: PeftModel, layout: AdapterLayout, tokens: torch.Tensor) -> Calibration:
    """Calibrates on public tokens [sequence, position], and leaves the model unchanged."""
    layers = _list_layers(model, layout)
    sensitivities = _measure_moments(model, layout, layers, tokens)
    layers = [layer for layer in layers if layer.inputs.has_samples() and layer.gradients.has_samples()]
    names = dict(zip(layout.tensors, layout.names, strict=True))
    plain_values = layout.get_values()
    plain_tensors = dict(layout.split_values(plain_values))
    maps: dict[torch.Tensor, TensorMap] = {}
    preconditioner_factors: dict[str, torch.Tensor] = {}

    def add_map(tensor: torch.Tensor, whitening: Whitening, scale: float) -> None:
        diagonal, levels = (whitening.diagonal * scale * whitening.step_ratio).bfloat16().cpu(), whitening.levels.cpu()
        entries = {"diagonal": diagonal, "factors": compress_levels(levels[:COORDINATE_FACTOR_COUNT])}
        maps[tensor] = TensorMap.from_entries(names[tensor], tensor.shape, entries)
        if levels[COORDINATE_FACTOR_COUNT:].any():
            preconditioner_factors[names[tensor]] = compress_levels(levels[COORDINATE_FACTOR_COUNT:])

    shares = {layer: _compute_share(layer) for layer in layers}
    total_share = sum(shares.values())
    attention = {part for item in model.modules() if "Attention" in type(item).__name__ for part in item.modules()}
    progress = ProgressLog("phase 3 of 3, computing the map", len(layers))
    for layer in layers:
        first, last = layer.factors[0], layer.factors[-1]
        inputs, gradients = layer.inputs.compute_whitening(), layer.gradients.compute_whitening()
        progress.finish_step()
        variance = TOTAL_SENSITIVITY * shares[layer] / total_share / last.numel()
        if layer.module in attention:
            variance *= ATTENTION_SHARE
        if model.get_output_embeddings() is None and any(len(item.factors) == 1 for item in layers):
            variance *= NEW_HEAD_FACTOR if first is last else BELOW_NEW_HEAD_FACTOR
        if first is last:
            add_map(first, inputs, math.sqrt(variance / layer.gradients.compute_mean_square()))
            continue
        add_map(first, inputs, 1)
        balance = 1.0
        if layer.is_untrained_lora:
            projection = _create_projection(inputs, layer.inputs.combinations)
            plain_tensors[first].copy_(maps[first](projection.cpu().double()))
        else:
            size = maps[first].invert_values(plain_tensors[first]).square().mean().sqrt().item()
            balance = size / PROJECTION_SIZE or 1.0
            add_map(first, inputs, balance)
        add_map(last, gradients, math.sqrt(variance / first.shape[1]) / (PROJECTION_SIZE * balance))

    for tensor, sensitivity in sensitivities.items():
        if tensor not in maps:
            scale = _compute_scale(tensor, sensitivity * len(sensitivities) / TOTAL_SENSITIVITY)
            maps[tensor] = TensorMap.from_scale(names[tensor], tensor.shape, scale)
    tensor_maps = {names[tensor]: item for tensor, item in maps.items()}
    return Calibration(CoordinateMap(tensor_maps, preconditioner_factors), plain_values)


def _list_layers(model: PeftModel, layout: AdapterLayout) -> list[_Layer]:
    adapter, layers = model.active_adapters[0], []
    whole_weights = {tensor for name, tensor in zip(layout.names, layout.tensors, strict=True) if "lora_" not in name}
    for module in model.modules():
        # PEFT's layers for attention modules and for bare parameters have linear factors too, but other inputs.
        if isinstance(module, LoraLayer) and "Linear" in type(module).__name__ and adapter in module.lora_A:
            factors = [module.lora_A[adapter].weight, module.lora_B[adapter].weight]
            layers.append(_Layer(module, factors, module.scaling[adapter]))
        elif isinstance(module, torch.nn.Linear) and module.weight in whole_weights:
            layers.append(_Layer(module, [module.weight], 1.0))
    return layers


def _measure_moments(
    model: PeftModel, layout: AdapterLayout, layers: list[_Layer], tokens: torch.Tensor
) -> dict[torch.Tensor, float]:
    """Fills the layers' moments, and returns the trace of the curvature over each parameter tensor."""
    tensors = [tensor for tensor in layout.tensors if isinstance(tensor, torch.nn.Parameter)]
    traces = dict.fromkeys(tensors, torch.zeros(()))
    batches = tokens.split(max(1, TOKENS_PER_BATCH // tokens.shape[1]))
    progress = ProgressLog("phase 2 of 3, measuring the layers", PASS_COUNT * len(batches))
    with contextlib.ExitStack() as stack, disable_dropout(model), torch.enable_grad():
        for tensor in tensors:  # PeftModel.from_pretrained freezes the adapter.
            stack.callback(tensor.requires_grad_, tensor.requires_grad)
            tensor.requires_grad_()
        for layer in layers:
            stack.enter_context(layer.module.register_forward_hook(layer.record_call))
        for pass_index in range(PASS_COUNT):
            for layer in layers if pass_index else ():
                layer.inputs.start_next_pass()
                layer.gradients.start_next_pass()
            for batch in batches:
                gradients = torch.autograd.grad(
                    compute_predictions(model, batch).sample_loss(), tensors, allow_unused=True
                )
                for tensor, gradient in zip(tensors, gradients, strict=True):
                    if gradient is not None:
                        traces[tensor] = traces[tensor] + gradient.float().norm().square() / batch.numel()
                progress.finish_step()
            if not all(map(math.isfinite, traces.values())):
                raise SparsemergeError(f"the model's gradients in {model.dtype} are not finite; load it in float32")
    return {tensor: trace.item() / (PASS_COUNT * len(batches)) for tensor, trace in traces.items()}


def _compute_share(layer: _Layer) -> float:
    """Returns the layer's relative part of TOTAL_SENSITIVITY: the width of its wider side."""
    input_width = layer.factors[0].shape[1]
    return max(input_width, len(layer.factors[1])) if len(layer.factors) == 2 else input_width


def _create_projection(whitening: Whitening, rows: torch.Tensor) -> torch.Tensor:
    """Returns a new A that spans the whitened `rows`. Its few distinct values, exact in bfloat16, let it compress."""
    left, _, right = torch.linalg.svd(whitening.whiten_rows(rows), full_matrices=False)
    vectors, coefficients = expand_levels(whitening.levels[COORDINATE_FACTOR_COUNT:])
    rows = left @ right  # They are orthogonal after the whole whitening, of which the coordinates have only a part.
    rows = rows + (rows @ vectors * coefficients) @ vectors.T
    mantissa, exponent = math.frexp(PROJECTION_SIZE)
    levels = (rows / rows.square().mean().sqrt()).floor().clamp(-4, 3) + 0.5
    return levels * math.ldexp(round(32 * mantissa) / 32, exponent)


def _compute_scale(tensor: torch.Tensor, relative_sensitivity: float) -> float:
    """Returns the uniform scale of a tensor that is not the weight of a linear layer which the text reaches."""
    limit = max(1.0, tensor.detach().float().square().mean().sqrt().item() / INACTIVE_FACTOR_SIZE)
    return min(limit, relative_sensitivity**-0.5) if relative_sensitivity else limit
