"""Compares the gradients of PyTorch's fused attention with those of its unfused form."""

import contextlib
import logging
from typing import Any

import torch
from torch.nn.attention import SDPBackend, sdpa_kernel

from sparsemerge.errors import SparsemergeError
from sparsemerge.training.fingerprints import list_quantized_modules
from sparsemerge.training.kernels import list_fused_factors
from sparsemerge.training.precision import use_exact_products
from sparsemerge.training.predictions import compute_predictions, disable_dropout
from sparsemerge.training.probes import select_measured_tokens

logger = logging.getLogger(__name__)

# The relative difference from the reference gradients that rounding explains (journal/attention-gradients.md).
GRADIENT_TOLERANCES = {torch.float64: 0.01, torch.float32: 0.01, torch.bfloat16: 0.12, torch.float16: 0.12}


def check_gradient_error(error: float, dtype: torch.dtype) -> bool:
    """Returns whether the fast kernels may be used, and warns if not."""
    if not (is_tolerated := error <= GRADIENT_TOLERANCES[dtype]):
        logger.warning("using slower kernels, because the gradients of the fast ones are %.0f%% wrong", 100 * error)
    return is_tolerated


def select_attention_kernel(model: Any, probe_tokens: list[list[int]]) -> contextlib.AbstractContextManager[object]:
    """Returns a context that disables fused attention if its gradients on `probe_tokens` are wrong."""
    if not probe_tokens or list_fused_factors(model):  # LanguageModelTrainer.check_gradients covers a fused model.
        return contextlib.nullcontext()
    tokens = select_measured_tokens(torch.tensor(probe_tokens))
    try:
        with sdpa_kernel(SDPBackend.MATH):
            expected = _compute_gradients(model, tokens)
    except (RuntimeError, SparsemergeError) as error:  # It may run only under autocast, or just receive a version.
        logger.warning("the attention's gradients are not checked, because a pass without autocast raises: %s", error)
        return contextlib.nullcontext()
    pairs = zip(_compute_gradients(model, tokens), expected, strict=True)
    norms = torch.tensor([[(actual - reference).norm(), reference.norm()] for actual, reference in pairs])
    difference, size = norms.norm(dim=0).tolist()
    is_tolerated = check_gradient_error(difference / (size or 1), _find_coarsest_dtype(model))
    return contextlib.nullcontext() if is_tolerated else sdpa_kernel(SDPBackend.MATH)


def _find_coarsest_dtype(model: Any) -> torch.dtype:
    """Counts a quantized layer as bfloat16, because it can round the activations of a float32 model."""
    dtypes = {parameter.dtype for parameter in model.parameters()} & GRADIENT_TOLERANCES.keys()
    return torch.bfloat16 if list_quantized_modules(model) else max(dtypes, key=GRADIENT_TOLERANCES.__getitem__)


@torch.enable_grad()
@use_exact_products()
def _compute_gradients(model: Any, tokens: torch.Tensor) -> tuple[torch.Tensor, ...]:
    """Returns the gradients of a cross-entropy, which is a causal model's loss, and leaves each `grad` unchanged."""
    with disable_dropout(model), torch.autocast(model.device.type, enabled=False):
        predictions = compute_predictions(model.get_base_model(), tokens)
    outputs = predictions.logits if predictions.features is None else predictions.features
    assert outputs is not None
    parameters = [parameter for parameter in model.parameters() if parameter.requires_grad]
    if not outputs.requires_grad:
        return tuple(map(torch.zeros_like, parameters))
    targets = tokens.flatten()[torch.arange(1, len(outputs) + 1) % tokens.numel()] % outputs.shape[-1]
    loss = torch.nn.functional.cross_entropy(outputs.float(), targets.to(outputs.device), reduction="sum")
    return torch.autograd.grad(loss, parameters, materialize_grads=True)
