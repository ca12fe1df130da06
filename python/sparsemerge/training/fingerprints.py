"""Detects a base model or a tokenizer that differs from the run's."""

import hashlib
import json
import re
from typing import Any

import torch
from peft import PeftModel
from peft.utils import ModulesToSaveWrapper
from transformers import PreTrainedTokenizerBase

from sparsemerge.errors import SparsemergeError
from sparsemerge.training.layout import AdapterLayout
from sparsemerge.training.settings import TrainerSettings

SAMPLES_PER_TENSOR = 8
FLOAT_DTYPES = (torch.float64, torch.float32, torch.float16, torch.bfloat16)
# The rounding errors of bfloat16 and float16 add up if the operator loaded one and the member the other.
RELATIVE_TOLERANCE, ABSOLUTE_TOLERANCE = 2**-7, 2**-24
# The configuration keys that change a model's output without changing its weights.
OUTPUT_KEY_PATTERN = re.compile(
    r"rope|rotary|alibi|window|layer_types|softcap|scal(e|ar|ing)|multiplier|_eps|_act$|activation(_function)?$|_per_tok"
    r"|^n(um)?_\w*(layer|head)s?$"
)
# Exercises case folding, accents, digits and whitespace, which equal vocabularies do not determine.
PROBE_TEXT = 'This AGREEMENT (the "Licence"), dated 31 März 2024,\n\tcosts  €1,250.50 under § 7.'


def sample_base_model(model: PeftModel) -> dict[str, list[float]]:
    """Returns evenly spaced values of each base tensor.

    Unlike a digest, samples can be compared with a model that was loaded in another dtype.
    """
    modules = model.get_base_model().named_modules()
    # The adapter replaces these modules, whose original values can be random (a new classification head).
    replaced = tuple(f"{name}." for name, module in modules if isinstance(module, ModulesToSaveWrapper))
    adapter_ids = {id(tensor) for tensor in AdapterLayout(model).tensors}
    skipped = replaced + list_quantized_modules(model)
    return {
        name: _sample_tensor(tensor).tolist()
        for name, tensor in _get_base_tensors(model, remove_duplicate=True).items()
        if not (id(tensor) in adapter_ids or name.startswith(skipped) or "lora_" in name or tensor.is_meta)
    }


def find_changed_tensor(model: Any, expected_samples: dict[str, list[float]]) -> str | None:
    """Returns the name of the first base tensor that differs from its samples by more than rounding to 16 bits."""
    quantized = list_quantized_modules(model)
    for name, tensor in _get_base_tensors(model, remove_duplicate=False).items():
        is_compared = name in expected_samples and not name.startswith(quantized) and not tensor.is_meta
        if is_compared and not _has_samples(tensor, torch.tensor(expected_samples[name])):
            return name
    return None


def check_base_model(model: PeftModel, expected_samples: dict[str, list[float]], expected_name: str) -> None:
    """Raises SparsemergeError unless the base model has the sampled tensors, with their values."""
    tensors, quantized = _get_base_tensors(model, remove_duplicate=False), list_quantized_modules(model)
    absent_name = next(
        (name for name in expected_samples if name not in tensors and not name.startswith(quantized)), None
    )
    if name := absent_name or find_changed_tensor(model, expected_samples):
        problem = "is absent" if absent_name else "has other values"
        raise SparsemergeError(
            f"the base model differs from the run's: tensor {name} {problem}. "
            f"Use the same revision of {expected_name!r} as the operator. If that checkpoint lacks the tensor, it is "
            "random at each load, and the operator must add it to modules_to_save"
        )


def select_output_settings(model: PeftModel) -> dict[str, Any]:
    """Returns the JSON values of the base configuration's keys that match OUTPUT_KEY_PATTERN, with dicts flattened."""
    settings: dict[str, Any] = {}
    for key, value in json.loads(model.config.get_text_config().to_json_string(use_diff=False)).items():
        if OUTPUT_KEY_PATTERN.search(key):
            settings |= {f"{key}.{name}": item for name, item in value.items()} if type(value) is dict else {key: value}
    return settings


def check_base_config(model: PeftModel, expected_settings: dict[str, Any]) -> None:
    """Compares the keys that both sides have, because releases of transformers name some differently."""
    settings = select_output_settings(model) if expected_settings else {}
    for key, expected in expected_settings.items():
        if settings.get(key, expected) != expected:
            raise SparsemergeError(
                f"the base model differs from the run's: its configuration has {key}={settings[key]!r}, expected "
                f"{expected!r}. Load it with the same config.json and options as the operator"
            )


def compute_tokenizer_digest(tokenizer: PreTrainedTokenizerBase, covers_template: bool) -> str:
    """Returns a SHA-256 of the vocabulary, the encoding of PROBE_TEXT and optionally the chat template."""
    content = [sorted(tokenizer.get_vocab().items()), tokenizer(PROBE_TEXT)["input_ids"]]
    if covers_template:
        content.append(tokenizer.chat_template)
    return hashlib.sha256(json.dumps(content).encode()).hexdigest()


def check_tokenizer(tokenizer: PreTrainedTokenizerBase, settings: TrainerSettings, expected_name: str) -> None:
    """Raises SparsemergeError unless the tokenizer has the run's digest."""
    digests = (compute_tokenizer_digest(tokenizer, item) for item in (False, True))  # The objective can have changed.
    if settings.tokenizer_digest and settings.tokenizer_digest not in digests:
        raise SparsemergeError(
            f"the tokenizer {tokenizer.name_or_path!r} differs from the run's in its vocabulary, normalization or chat "
            f"template. Use the tokenizer of {expected_name!r}, without added tokens"
        )


def _get_base_tensors(model: Any, remove_duplicate: bool) -> dict[str, torch.Tensor]:
    tensors = _get_base_model(model).named_parameters(remove_duplicate=remove_duplicate)
    return {name.replace(".base_layer.", "."): tensor for name, tensor in tensors}


def _get_base_model(model: Any) -> torch.nn.Module:
    return model.get_base_model() if isinstance(model, PeftModel) else model


def list_quantized_modules(model: Any) -> tuple[str, ...]:
    """Returns the name prefixes of the modules whose weights are packed, and so have no comparable values."""
    base_model = _get_base_model(model)
    return tuple(
        name.replace(".base_layer.", ".").rpartition(".")[0] + "."
        for name, tensor in [*base_model.named_parameters(), *base_model.named_buffers()]
        if (isinstance(tensor, torch.nn.Parameter) or "weight" in name.rpartition(".")[2])
        and (tensor.dtype not in FLOAT_DTYPES or type(tensor) not in (torch.nn.Parameter, torch.Tensor))
    )


def _sample_tensor(tensor: torch.Tensor) -> torch.Tensor:
    indices = torch.arange(SAMPLES_PER_TENSOR) * (tensor.numel() - 1) // (SAMPLES_PER_TENSOR - 1)
    return tensor.detach().flatten()[indices].float().cpu()


def _has_samples(tensor: torch.Tensor, expected: torch.Tensor) -> bool:
    return torch.allclose(_sample_tensor(tensor), expected, rtol=RELATIVE_TOLERANCE, atol=ABSOLUTE_TOLERANCE)
