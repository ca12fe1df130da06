"""Loads an exported adapter with its base model, and merges the two."""

from pathlib import Path

import torch
from peft import PeftConfig, PeftModel, set_peft_model_state_dict
from safetensors.torch import load_file
from transformers import PreTrainedModel, PreTrainedTokenizerBase

from sparsemerge.errors import SparsemergeError
from sparsemerge.training.fingerprints import check_base_model
from sparsemerge.training.models import load_model, load_tokenizer
from sparsemerge.training.settings import TrainerSettings

WEIGHTS_FILE_NAME = "adapter_model.safetensors"


def load_adapter(directory: Path, base_model: str | None, dtype: str) -> tuple[PeftModel, PreTrainedTokenizerBase]:
    """Returns the adapter in `directory` on its base model, or on the copy `base_model`, which must be the same."""
    if not (directory / WEIGHTS_FILE_NAME).is_file():
        raise SparsemergeError(f"{directory} has no {WEIGHTS_FILE_NAME}; write an adapter with `sparsemerge export`")
    config = PeftConfig.from_pretrained(directory)
    base_model = base_model or config.base_model_name_or_path
    model = load_model(base_model, config, dtype=dtype)
    check_base_model(model, TrainerSettings.read_file(directory).base_model_samples, config.base_model_name_or_path)
    if names := set_peft_model_state_dict(model, load_file(directory / WEIGHTS_FILE_NAME)).unexpected_keys:
        raise SparsemergeError(f"{base_model} has no layer for the adapter's tensor {names[0]}")
    model.config.use_cache = model.config.get_text_config().use_cache = True
    return model, load_tokenizer(base_model, config.revision)


def merge_adapter(model: PeftModel) -> PreTrainedModel:
    """Returns the base model with the adapter in its weights. `model` is unusable afterwards."""
    # Tied embeddings and replicated layers share weights, which a merge would change for both.
    for module in model.modules():
        for name, tensor in list(module.named_parameters(recurse=False)):
            setattr(module, name, torch.nn.Parameter(tensor.clone()))
    model.config.tie_word_embeddings = model.config.get_text_config().tie_word_embeddings = False
    return model.merge_and_unload(safe_merge=True)
