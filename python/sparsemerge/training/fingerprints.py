"""Detects a base model or a tokenizer that differs from the run's."""

import hashlib
import json

import torch
from peft import PeftModel
from peft.utils import ModulesToSaveWrapper
from transformers import PreTrainedTokenizerBase

from sparsemerge.errors import SparsemergeError
from sparsemerge.training.layout import AdapterLayout

SAMPLES_PER_TENSOR = 8
FLOAT_DTYPES = (torch.float32, torch.float16, torch.bfloat16)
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
    return {
        name: _sample_tensor(tensor).tolist()
        for name, tensor in _get_base_tensors(model).items()
        if not (id(tensor) in adapter_ids or name.startswith(replaced) or "lora_" in name)
    }


def check_base_model(model: PeftModel, expected_samples: dict[str, list[float]], expected_name: str) -> None:
    """Raises SparsemergeError unless the base tensors equal the samples, up to rounding to a 16-bit dtype."""
    tensors = _get_base_tensors(model)
    for name, values in expected_samples.items():
        if name not in tensors:
            problem = "is absent"
        elif tensors[name].dtype not in FLOAT_DTYPES or tensors[name].is_meta:
            continue  # Quantized and offloaded tensors have no comparable values.
        elif _has_samples(tensors[name], torch.tensor(values)):
            continue
        else:
            problem = "has other values"
        raise SparsemergeError(
            f"the base model differs from the run's: tensor {name} {problem}. "
            f"Use the same revision of {expected_name!r} as the operator"
        )


def compute_tokenizer_digest(tokenizer: PreTrainedTokenizerBase) -> str:
    """Returns a SHA-256 of the vocabulary and of the encoding of PROBE_TEXT."""
    content = [sorted(tokenizer.get_vocab().items()), tokenizer(PROBE_TEXT)["input_ids"]]
    return hashlib.sha256(json.dumps(content).encode()).hexdigest()


def check_tokenizer(tokenizer: PreTrainedTokenizerBase, expected_digest: str, expected_name: str) -> None:
    """Raises SparsemergeError unless the tokenizer has the expected digest."""
    if compute_tokenizer_digest(tokenizer) != expected_digest:
        raise SparsemergeError(
            f"the tokenizer {tokenizer.name_or_path!r} differs from the run's in its vocabulary or normalization. "
            f"Use the tokenizer of {expected_name!r}, without added tokens"
        )


def _get_base_tensors(model: PeftModel) -> dict[str, torch.Tensor]:
    return {name.replace(".base_layer.", "."): tensor for name, tensor in model.get_base_model().named_parameters()}


def _sample_tensor(tensor: torch.Tensor) -> torch.Tensor:
    indices = torch.arange(SAMPLES_PER_TENSOR) * (tensor.numel() - 1) // (SAMPLES_PER_TENSOR - 1)
    return tensor.detach().flatten()[indices].float().cpu()


def _has_samples(tensor: torch.Tensor, expected: torch.Tensor) -> bool:
    samples = _sample_tensor(tensor)
    return any(torch.equal(samples.to(dtype), expected.to(dtype)) for dtype in FLOAT_DTYPES)
