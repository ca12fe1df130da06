"""Compares a quantized model with the checkpoint that the export uses. Its packed weights have no fingerprints."""

import dataclasses
import logging
import weakref
from typing import Any

import torch
from transformers import PretrainedConfig

from sparsemerge.errors import SparsemergeError
from sparsemerge.training.base_model import disable_adapter
from sparsemerge.training.fingerprints import list_quantized_modules
from sparsemerge.training.models import keep_quantized_layers_differentiable, load_checkpoint
from sparsemerge.training.precision import predict_in_float32
from sparsemerge.training.predictions import compute_predictions, disable_dropout

logger = logging.getLogger(__name__)

# In nats. 4-bit weights change GPT-2 by 0.08 and SmolLM2-360M by 0.13, but Pythia-14M by 0.51.
MAXIMUM_DIVERGENCE = 0.2

_accepted_models: weakref.WeakSet[Any] = weakref.WeakSet()


def check_quantization(model: Any, tokens: torch.Tensor, base_model: str, revision: str | None, advice: str) -> None:
    """Refuses a quantized `model` whose predictions on `tokens` are far from those of `base_model`."""
    if not len(tokens) or model in _accepted_models or not list_quantized_modules(model):
        return
    config = _read_local_config(model.name_or_path, revision)
    if "quantization_config" in config and model.name_or_path == base_model:  # The export has these weights too.
        return
    try:
        keep_quantized_layers_differentiable(model)
        with torch.no_grad(), disable_dropout(model), disable_adapter(model):
            actual = compute_predictions(model, tokens)
    except torch.OutOfMemoryError:
        raise
    except RuntimeError as error:
        cause = f"the quantized model cannot be compared with {base_model}, because its forward pass raises: {error}"
        _refuse_forward_passes(model, f"{cause}; it must run without autocast, or else {advice}")
        return
    source = model.name_or_path if config and "quantization_config" not in config else base_model
    checkpoint, _ = load_checkpoint(model, source, revision)
    with torch.no_grad():
        if list_quantized_modules(checkpoint):
            expected = compute_predictions(checkpoint, tokens)
        else:
            expected = predict_in_float32(checkpoint, tokens, model.device)
    if expected.features is not None:  # A new head is random in each of the two.
        expected = dataclasses.replace(expected, logits=None)
    divergence = expected.compute_divergence(actual)
    kind = "4-bit quantization" if getattr(model, "is_loaded_in_4bit", False) else "quantization"
    message = f"{kind} changes this model's predictions by {divergence:.3f} nats"
    if not divergence <= MAXIMUM_DIVERGENCE:
        raise SparsemergeError(
            f"{message}, more than {MAXIMUM_DIVERGENCE}, so it would train another model than the export; {advice}"
        )
    logger.info("%s", message)
    _accepted_models.add(model)


def _refuse_forward_passes(model: Any, message: str) -> None:
    """A model that cannot run may receive a version, but its first training step or evaluation raises."""

    def raise_error(*_: object) -> None:
        raise SparsemergeError(message)

    model.get_input_embeddings().register_forward_pre_hook(raise_error)


def _read_local_config(name: str, revision: str | None) -> dict[str, Any]:
    try:
        return PretrainedConfig.get_config_dict(name, revision=revision, local_files_only=True)[0]
    except OSError:
        return {}
