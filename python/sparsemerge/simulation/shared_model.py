"""Adapts a PEFT model so that several members share each pass over the frozen base."""

import functools
from typing import Any

import torch
from peft import PeftModel
from transformers.activations import NewGELUActivation
from transformers.pytorch_utils import Conv1D

from sparsemerge.training.hardware import supports_bfloat16
from sparsemerge.training.precision import MAXIMUM_DIVERGENCE, measure_divergence


class MemberLinear(torch.nn.Linear):
    """A linear layer that also accepts one weight per member, for an input in equal consecutive parts."""

    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        if self.weight.dim() == 2:
            return super().forward(inputs)
        outputs = torch.bmm(inputs.reshape(len(self.weight), -1, self.in_features), self.weight.mT)
        if self.bias is not None:
            outputs = outputs + self.bias.unsqueeze(1)
        return outputs.view(*inputs.shape[:-1], self.out_features)


def prepare_shared_model(model: PeftModel) -> None:
    """Converts a float32 model in place, for member batching and for a cast to bfloat16. Its loss does not change."""
    for module in list(model.modules()):
        if type(module) is torch.nn.Linear and module.weight.requires_grad:
            module.__class__ = MemberLinear
        for name, child in module.named_children():
            if isinstance(child, NewGELUActivation):  # The same function in one kernel instead of eight.
                setattr(module, name, torch.nn.GELU("tanh"))

    head = model.get_output_embeddings()
    if head is not None and not getattr(model.config, "final_logit_softcapping", None):
        # GPT-2's logits lie near -100, where bfloat16 resolves only 0.5. Softmax ignores a common shift, and
        # subtracting the mean row moves the logits near 0.
        head.weight = torch.nn.Parameter(head.weight - head.weight.mean(0), requires_grad=False)


def choose_shared_dtype(model: PeftModel, precision: str, tokens: torch.Tensor) -> torch.dtype:
    """Resolves --precision. It measures on the CPU even for a GPU, whose context would not survive a fork."""
    if precision != "auto":
        return getattr(torch, precision)
    cpu = torch.device("cpu")
    is_fast = torch.cuda.device_count() or supports_bfloat16(cpu)
    return torch.bfloat16 if is_fast and measure_divergence(model, tokens, cpu) <= MAXIMUM_DIVERGENCE else torch.float32


class _PackedLinear(torch.autograd.Function):
    """A frozen linear layer, given its weight and the transpose in oneDNN's blocked format."""

    @staticmethod
    def forward(
        context: Any, weight: torch.Tensor, transpose: torch.Tensor, bias: torch.Tensor | None, inputs: torch.Tensor
    ) -> torch.Tensor:
        context.transpose = transpose
        return torch.ops.mkldnn._linear_pointwise(inputs, weight, bias, "none", [], "")

    @staticmethod
    def backward(context: Any, gradient: torch.Tensor) -> tuple[None, None, None, torch.Tensor]:
        return None, None, None, torch.ops.mkldnn._linear_pointwise(gradient, context.transpose, None, "none", [], "")


def pack_frozen_layers(model: PeftModel, dtype: torch.dtype, token_count: int) -> None:
    """Makes the frozen linear layers of a CPU model use weights that are packed once, for about `token_count` rows.

    PyTorch otherwise packs a weight in every product. The two packed copies triple the memory of those layers.
    """
    if not torch.backends.mkldnn.is_available():
        return
    if dtype == torch.bfloat16 and not torch.ops.mkldnn._is_mkldnn_bf16_supported():
        return
    for module in model.modules():
        if type(module) in (torch.nn.Linear, Conv1D) and not module.weight.requires_grad:
            weight = module.weight.T if type(module) is Conv1D else module.weight
            packed = [
                torch.ops.mkldnn._reorder_linear_weight(item.contiguous(), token_count) for item in (weight, weight.T)
            ]
            module.forward = functools.partial(_PackedLinear.apply, *packed, module.bias)
