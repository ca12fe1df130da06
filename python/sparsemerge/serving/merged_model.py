"""Loads an exported adapter with its base model, merges the two, and verifies the result."""

from pathlib import Path
from typing import Any

import torch
from peft import PeftConfig, PeftModel, get_peft_model_state_dict, set_peft_model_state_dict
from safetensors import SafetensorError
from safetensors.torch import load_file
from transformers import PreTrainedModel

from sparsemerge.errors import SparsemergeError
from sparsemerge.training.fingerprints import check_base_config, check_base_model
from sparsemerge.training.models import load_model
from sparsemerge.training.predictions import accepts_text, compute_predictions
from sparsemerge.training.settings import TrainerSettings

WEIGHTS_FILE_NAME = "adapter_model.safetensors"
ADVICE = "load the adapter with peft.PeftModel.from_pretrained instead"
# Arbitrary tokens of any vocabulary, on which the models are compared.
PROBE_TOKENS = torch.arange(5, 21)[None]
# The relative difference of two outputs that rounding in float32 can explain.
OUTPUT_TOLERANCE = 2e-3


def load_adapter(directory: Path, base_model: str | None, dtype: str) -> tuple[PeftModel, dict[str, torch.Tensor]]:
    """Returns the adapter in `directory` on its base model, or on the equal copy `base_model`, and its tensors."""
    if not (directory / WEIGHTS_FILE_NAME).is_file():
        raise SparsemergeError(f"{directory} has no {WEIGHTS_FILE_NAME}; write an adapter with `sparsemerge export`")
    try:
        config, tensors = PeftConfig.from_pretrained(directory), load_file(directory / WEIGHTS_FILE_NAME)
    except (SafetensorError, TypeError, ValueError) as error:
        raise SparsemergeError(f"cannot read the adapter in {directory}: {error}") from error
    if not hasattr(config, "target_modules") or config.is_adaption_prompt:
        raise SparsemergeError(f"a {type(config).__name__} does not change the base model's weights; {ADVICE}")
    if getattr(config, "alora_invocation_tokens", None):
        raise SparsemergeError(
            "with alora_invocation_tokens the adapter applies only to some tokens, which neither a merged model nor "
            f"this GGUF adapter can express; {ADVICE}"
        )
    base_model, settings = base_model or config.base_model_name_or_path, TrainerSettings.read_file(directory)
    missing_names = set[str]()
    model = _load_with_head(
        base_model, config, tensors, missing_names=missing_names, dtype=dtype, **_read_head_options(settings)
    )
    check_base_model(model, settings.base_model_samples, config.base_model_name_or_path)
    check_base_config(model, settings.base_model_config)
    if names := sorted(get_peft_model_state_dict(model, save_embedding_layers=False).keys() - tensors.keys()):
        raise SparsemergeError(f"{directory / WEIGHTS_FILE_NAME} lacks the adapter's tensor {names[0]}")
    try:
        names = set_peft_model_state_dict(model, dict(tensors)).unexpected_keys
    except RuntimeError as error:  # Such as the embeddings of a resized vocabulary.
        raise SparsemergeError(f"the adapter does not fit {base_model}: {error}") from error
    if names:
        raise SparsemergeError(f"{base_model} has no layer for the adapter's tensor {names[0]}")
    _check_missing_tensors(model, missing_names, base_model)
    model.config.use_cache = model.config.get_text_config().use_cache = True
    return model, tensors


def merge_adapter(model: PeftModel) -> PreTrainedModel:
    """Returns the base model with the adapter in its weights, and with its output. `model` is unusable afterwards."""
    expected = compute_probe_output(model)
    configs = (model.config, model.config.get_text_config())
    tied_flags = [(config, config.tie_word_embeddings) for config in configs if hasattr(config, "tie_word_embeddings")]
    # Tied embeddings and replicated layers share weights, which a merge would change for both.
    for module in model.modules():
        for name, tensor in list(module.named_parameters(recurse=False)):
            setattr(module, name, torch.nn.Parameter(tensor.detach().clone(), requires_grad=False))
    try:
        merged = model.merge_and_unload(safe_merge=True)
    except (AttributeError, NotImplementedError, RuntimeError, TypeError, ValueError) as error:
        raise SparsemergeError(f"PEFT cannot merge this adapter: {error}; {ADVICE}") from error
    if (head := merged.get_output_embeddings()) is not None:
        is_unchanged = torch.equal(head.weight, merged.get_input_embeddings().weight)
        for config, was_tied in tied_flags:  # PEFT clears the flag of cloned embeddings.
            config.tie_word_embeddings = was_tied and is_unchanged
        if is_unchanged:
            merged.tie_weights()
    check_output(merged, expected)
    return merged


def round_weights(model: PreTrainedModel, dtype: torch.dtype) -> torch.Tensor | None:
    """Converts the parameters to `dtype`, and returns the compute_probe_output of the rounded values in float32."""
    for name, parameter in model.named_parameters():
        if not parameter.data.copy_(parameter.data.to(dtype)).isfinite().all():
            raise SparsemergeError(f"the merged tensor {name} is not finite in {dtype}")
    output = compute_probe_output(model)
    for parameter in model.parameters():
        parameter.data = parameter.data.to(dtype)
    return output


def check_saved_model(model_class: Any, directory: Path, expected: torch.Tensor | None) -> None:
    """Refuses a saved model that transformers loads with other tensors, or with another output than `expected`."""
    try:
        model, report = model_class.from_pretrained(directory, dtype=torch.float32, output_loading_info=True)
    except (RuntimeError, ValueError) as error:
        raise SparsemergeError(f"transformers cannot load the merged model: {error}; {ADVICE}") from error
    if names := sorted([*report["missing_keys"], *report["unexpected_keys"]]):
        raise SparsemergeError(f"the merged model's tensor {names[0]} does not match its configuration; {ADVICE}")
    check_output(model, expected)


def check_output(model: PreTrainedModel, expected: torch.Tensor | None) -> None:
    """Refuses a model whose compute_probe_output is not `expected`."""
    if expected is not None and (actual := compute_probe_output(model)) is not None:
        error = float(actual.dist(expected) / expected.norm().clamp(min=torch.finfo().tiny))
        if not error <= OUTPUT_TOLERANCE:
            raise SparsemergeError(f"the merged model's output differs from PEFT's by {error:.1%}; {ADVICE}")


@torch.no_grad()
def compute_probe_output(model: Any) -> torch.Tensor | None:
    """Returns the logits and features for PROBE_TOKENS as one vector, or None for a model that does not read text."""
    if not accepts_text(model):
        return None
    predictions = compute_predictions(model, PROBE_TOKENS)
    return torch.cat([part.flatten() for part in (predictions.logits, predictions.features) if part is not None])


@torch.no_grad()
def _check_missing_tensors(model: PeftModel, missing_names: set[str], base_model: str) -> None:
    """Refuses `model` if its output depends on one of these base tensors. Those of modules_to_save have other names."""
    for full_name, tensor in model.get_base_model().named_parameters():
        if (name := full_name.replace(".base_layer.", ".")) in missing_names:
            expected, original = compute_probe_output(model), tensor.clone()
            tensor.add_(torch.randn_like(tensor))
            actual = compute_probe_output(model)
            tensor.copy_(original)
            if expected is not None and actual is not None and not torch.equal(actual, expected):
                raise SparsemergeError(
                    f"the checkpoint {base_model!r} lacks {name}, which is random at each load and changes the output; "
                    "pass the model that the adapter was trained on with --base-model"
                )


def _read_head_options(settings: TrainerSettings) -> dict[str, Any]:
    options = dict(settings.base_model_config.get("head_options", {}))
    if "id2label" in options:
        options["id2label"] = {int(index): label for index, label in options["id2label"].items()}
    return options


def _load_with_head(base_model: str, config: PeftConfig, tensors: dict[str, torch.Tensor], **options: Any) -> PeftModel:
    """Loads a classifier with as many labels as its saved head has. The checkpoint can have another head, or none."""
    model = load_model(base_model, config, ignore_mismatched_sizes="id2label" in options, **options)
    for name, tensor in get_peft_model_state_dict(model, save_embedding_layers=False).items():
        is_head = model.get_output_embeddings() is None and tensor.shape[:1] == (model.config.num_labels,)
        if is_head and "lora_" not in name and name in tensors and len(tensors[name]) != len(tensor):
            del model
            return load_model(
                base_model, config, num_labels=len(tensors[name]), ignore_mismatched_sizes=True, **options
            )
    return model
