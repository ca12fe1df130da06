"""Replaces the default attention of transformers: correct gradients with large logits, and faster bfloat16 on a CPU."""

import contextlib
from typing import Any
from unittest import mock

import torch
import transformers
from transformers.integrations.sdpa_attention import sdpa_attention_forward

from sparsemerge.training.hardware import choose_attention


def register_attention() -> None:
    """Replaces the "sdpa" attention of every model in this process."""
    transformers.AttentionInterface.register("sdpa", _compute_attention)


def correct_direct_attention() -> contextlib.AbstractContextManager[Any]:
    """Gives the same correct gradients to a model that calls PyTorch's attention directly."""
    compute_attention = torch.nn.functional.scaled_dot_product_attention

    def compute_centered_attention(query: Any, key: Any, *arguments: Any, **options: Any) -> torch.Tensor:
        return compute_attention(query, key if key.is_nested else _center_keys(key), *arguments, **options)

    return mock.patch.object(torch.nn.functional, "scaled_dot_product_attention", compute_centered_attention)


def assume_unpacked_sequences() -> contextlib.AbstractContextManager[Any]:
    """Skips the search for several sequences in one row, for which transformers waits for the GPU in every pass."""
    return mock.patch("transformers.masking_utils.find_packed_sequence_indices", lambda position_ids: None)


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
