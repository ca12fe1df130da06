"""Chooses the dtype in which a model computes, and keeps the trained tensors in float32 regardless."""

import contextlib
import logging
import re
from collections.abc import Iterable, Iterator
from typing import Any

import torch
from torch.nn.utils import parametrize

from sparsemerge.training.hardware import supports_bfloat16
from sparsemerge.training.models import list_blocks

logger = logging.getLogger(__name__)

# The KL divergence of bfloat16's predictions from float32's, in nats. It is the expected increase of the loss.
MAXIMUM_DIVERGENCE = 0.01


def choose_dtype(model: torch.nn.Module, tokens: torch.Tensor, device: torch.device) -> torch.dtype:
    """Returns bfloat16 if `device` has it in hardware and it preserves the predictions on `tokens`, or else float32."""
    if not supports_bfloat16(device):
        return torch.float32
    divergence = measure_divergence(model, tokens, device)
    if divergence <= MAXIMUM_DIVERGENCE:
        return torch.bfloat16
    logger.info("bfloat16 is not used, because it changes this model's predictions by %.3f nats", divergence)
    return torch.float32


@torch.no_grad()
def measure_divergence(model: torch.nn.Module, tokens: torch.Tensor, device: torch.device) -> float:
    """Returns the mean KL divergence of the predictions in bfloat16 from those in float32."""
    divergences = []
    for sequence in tokens.to(device).split(1):
        expected, actual = (
            _compute_logits(model, sequence, dtype).log_softmax(-1, torch.float32)
            for dtype in (torch.float32, torch.bfloat16)
        )
        divergences.append((expected.exp() * (expected - actual)).sum(-1).mean())
    return torch.stack(divergences).mean().item()


def _compute_logits(model: Any, tokens: torch.Tensor, dtype: torch.dtype) -> torch.Tensor:
    """Converts one block at a time, so that a 16-bit model never needs the memory of a float32 copy."""
    blocks = list_blocks(model)
    block_parameters = {parameter for block in blocks for parameter in block.parameters()}
    with contextlib.ExitStack() as model_scope, contextlib.ExitStack() as block_scope:

        def convert_block(block: torch.nn.Module, inputs: object) -> None:
            block_scope.enter_context(_convert_tensors(block.parameters(), tokens.device, dtype))

        model_scope.enter_context(_convert_tensors(model.buffers(), tokens.device, None))
        model_scope.enter_context(_convert_tensors(set(model.parameters()) - block_parameters, tokens.device, dtype))
        for block in blocks:
            model_scope.enter_context(block.register_forward_pre_hook(convert_block))
            model_scope.enter_context(block.register_forward_hook(lambda *_: block_scope.close()))
        return model(input_ids=tokens).logits


@contextlib.contextmanager
def _convert_tensors(
    tensors: Iterable[torch.Tensor], device: torch.device, dtype: torch.dtype | None
) -> Iterator[None]:
    originals = {tensor: tensor.data for tensor in tensors}
    try:
        for tensor, original in originals.items():
            tensor.data = original.to(device, dtype if tensor.is_floating_point() else None)
        yield
    finally:
        for tensor, original in originals.items():
            tensor.data = original


class _Cast(torch.nn.Module):
    def __init__(self, dtype: torch.dtype) -> None:
        super().__init__()
        self.dtype = dtype

    def forward(self, tensor: torch.Tensor) -> torch.Tensor:
        return tensor.to(self.dtype)


def _restore_names(module: torch.nn.Module, state: dict[str, Any], prefix: str, metadata: object) -> None:
    """Keeps `save_pretrained` working while the casts are registered."""
    for key in list(state):
        state[re.sub(r"parametrizations\.(\w+)\.original$", r"\1", key)] = state.pop(key)


class MasterWeights:
    """Stores a model's 16-bit adapter parameters in float32, where small optimizer steps are not rounded away.

    The Parameter objects stay the same, so an existing optimizer trains them.
    """

    def __init__(self, model: torch.nn.Module) -> None:
        self._entries = [
            (module, name, parameter, parameter.dtype)
            for module_name, module in model.named_modules()
            for name, parameter in module.named_parameters(recurse=False)
            if parameter.requires_grad or "lora_" in module_name or "modules_to_save" in module_name
            if parameter.dtype in (torch.float16, torch.bfloat16)
        ]

    @contextlib.contextmanager
    def store_in_float32(self) -> Iterator[None]:
        """Converts the parameters to float32, and back on exit."""
        for _, _, parameter, _ in self._entries:
            parameter.grad, parameter.data = None, parameter.data.float()
        try:
            yield
        finally:
            for _, _, parameter, dtype in self._entries:
                parameter.grad, parameter.data = None, parameter.data.to(dtype)

    @contextlib.contextmanager
    def cast_on_access(self) -> Iterator[None]:
        """Gives each module its parameter in the original dtype, after any other parametrization."""
        for module, name, _, dtype in self._entries:
            parametrize.register_parametrization(module, name, _Cast(dtype), unsafe=True)
        hooks = [module.register_state_dict_post_hook(_restore_names) for module, *_ in self._entries]
        try:
            yield
        finally:
            for hook in hooks:
                hook.remove()
            for module, name, _, _ in self._entries:
                parametrizations: Any = module.get_submodule(f"parametrizations.{name}")
                if len(parametrizations) > 1:
                    del parametrizations[-1]
                else:
                    parametrize.remove_parametrizations(module, name, leave_parametrized=False)
