"""An attention for transformers' models: correct gradients with large logits, and faster bfloat16 on a CPU."""

import contextlib
from collections.abc import Iterator
from typing import Any

import torch
import transformers
from transformers.integrations.sdpa_attention import sdpa_attention_forward
from transformers.masking_utils import AttentionMaskInterface, sdpa_mask

from sparsemerge.training.hardware import choose_attention

IMPLEMENTATION = "sparsemerge"


def replace_attention(model: Any) -> bool:
    """Selects this attention in place of "sdpa" in one model, and returns whether there was any.

    transformers refuses that for the few models that call PyTorch directly. The gradient checks cover those.
    """
    transformers.AttentionInterface.register(IMPLEMENTATION, _compute_attention)
    AttentionMaskInterface.register(IMPLEMENTATION, sdpa_mask)
    return _switch_implementation(model, "sdpa", IMPLEMENTATION)


@contextlib.contextmanager
def use_attention(model: Any) -> Iterator[None]:
    """Applies replace_attention, and reverts it on exit."""
    is_replaced = replace_attention(model)
    try:
        yield
    finally:
        if is_replaced:
            _switch_implementation(model, IMPLEMENTATION, "sdpa")


def _switch_implementation(model: Any, old: str, new: str) -> bool:
    configs = {"": model.config} | {name: getattr(model.config, name) for name in model.config.sub_configs}
    if changes := {name: new for name, config in configs.items() if config and config._attn_implementation == old}:
        model.set_attn_implementation(changes)
    return bool(changes)


def _compute_attention(module: Any, query: Any, key: Any, value: Any, attention_mask: Any, **options: Any) -> Any:
    # Despite its module, the flag also covers the CPU. It is off in kernels.use_reference_kernels.
    is_fused_bfloat16 = query.dtype == torch.bfloat16 and torch.backends.cuda.flash_sdp_enabled()
    if (
        is_fused_bfloat16
        and choose_attention(query.device, query.shape[-2]) == "eager"
        and attention_mask is None
        and query.shape[-2] == key.shape[-2]
        and _is_plain_causal(module, options)
    ):
        return _compute_causal_attention(query, key, value, options.get("scaling") or query.shape[-1] ** -0.5), None
    return sdpa_attention_forward(module, query, _center_keys(key), value, attention_mask, **options)


def _center_keys(key: torch.Tensor) -> torch.Tensor:
    """Subtracts the mean key, which adds a constant to each query's logits and so leaves the softmax unchanged.

    The fused backward pass recomputes the probabilities from a rounded log-sum-exp. Where the keys share a large
    component, as in Pythia, the logits reach 77,000 and that rounding dominates (journal/attention-gradients.md).
    """
    return key - key.detach().mean(-2, keepdim=True) if torch.is_grad_enabled() else key


def _is_plain_causal(module: Any, options: dict[str, Any]) -> bool:
    is_causal = getattr(module, "is_causal", False) and options.get("is_causal") is not False
    has_plain_logits = options.get("position_bias") is None and options.get("softcap") is None
    return is_causal and has_plain_logits and not options.get("dropout")


def _compute_causal_attention(
    query: torch.Tensor, key: torch.Tensor, value: torch.Tensor, scale: float
) -> torch.Tensor:
    """Maps tensors [sequence, head, position, feature] to [sequence, position, head, feature].

    Unlike the eager attention of transformers, it neither repeats shared keys nor stores the probabilities in float32.
    """
    length = query.shape[-2]
    mask = query.new_full((length, length), -torch.inf).triu(1).repeat(query.shape[1] // key.shape[1], 1)
    key, value = key.flatten(0, 1).contiguous(), value.flatten(0, 1).contiguous()
    logits = torch.baddbmm(mask, query.contiguous().view(len(key), len(mask), -1), key.mT, alpha=scale)
    return logits.softmax(-1).bmm(value).view(*query.shape[:-1], -1).transpose(1, 2).contiguous()
