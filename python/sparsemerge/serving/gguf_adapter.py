"""Writes a LoRA adapter in the GGUF format of llama.cpp."""

from pathlib import Path
from typing import Any

import gguf
import torch
from peft import PeftModel
from peft.tuners import lora

from sparsemerge.errors import SparsemergeError
from sparsemerge.training.validation import BASE_REWRITING_INITIALIZATIONS

# By `model_type`. Each entry is tested in llama.cpp, because an unknown order of rows would give wrong output silently.
ARCHITECTURES = {
    "gemma2": gguf.MODEL_ARCH.GEMMA2,
    "gpt2": gguf.MODEL_ARCH.GPT2,
    "gpt_neox": gguf.MODEL_ARCH.GPTNEOX,
    "llama": gguf.MODEL_ARCH.LLAMA,
    "mistral": gguf.MODEL_ARCH.LLAMA,
    "phi3": gguf.MODEL_ARCH.PHI3,
    "qwen2": gguf.MODEL_ARCH.QWEN2,
    "qwen3": gguf.MODEL_ARCH.QWEN3,
}
ADVICE = "write a merged model, and convert it with convert_hf_to_gguf.py of llama.cpp"


def reorder_rows(config: Any, tensor_name: str, tensor: torch.Tensor) -> torch.Tensor:
    """Returns a layer's output rows in llama.cpp's order."""
    architecture = ARCHITECTURES[config.model_type]
    if architecture == gguf.MODEL_ARCH.LLAMA and tensor_name.endswith(("attn_q", "attn_k")):
        head_count = config.num_attention_heads if tensor_name.endswith("attn_q") else config.num_key_value_heads
        groups = [head_count, 2, -1]  # It rotates adjacent rows, not the two halves of a head.
    elif architecture == gguf.MODEL_ARCH.GPTNEOX and tensor_name.endswith("attn_qkv"):
        groups = [1, config.num_attention_heads, 3, -1]  # All queries precede all keys and values.
    else:
        return tensor
    return tensor.unflatten(0, groups).transpose(1, 2).reshape(tensor.shape)


def write_gguf_adapter(model: PeftModel, tensors: dict[str, torch.Tensor], path: Path) -> None:
    """Writes the saved `tensors` of the adapter in float32, with each layer's scaling factor in its B matrix."""
    config = model.config
    if config.model_type not in ARCHITECTURES:
        raise SparsemergeError(f"model_type is {config.model_type}, expected one of {sorted(ARCHITECTURES)}; {ADVICE}")
    if getattr(model.active_peft_config, "layer_replication", None):
        raise SparsemergeError(f"a GGUF adapter cannot hold layer_replication; {ADVICE}")
    method = getattr(model.active_peft_config, "init_lora_weights", True)
    if str(method).lower().startswith(BASE_REWRITING_INITIALIZATIONS):
        raise SparsemergeError(f"init_lora_weights={method!r} also changes the base weights; {ADVICE}")
    architecture = ARCHITECTURES[config.model_type]
    tensor_names = gguf.get_tensor_name_map(architecture, config.num_hidden_layers)
    writer = gguf.GGUFWriter(path, gguf.MODEL_ARCH_NAMES[architecture])
    writer.add_type(gguf.GGUFType.ADAPTER)
    writer.add_string(gguf.Keys.Adapter.TYPE, "lora")
    writer.add_float32(gguf.Keys.Adapter.LORA_ALPHA, 0)  # llama.cpp then applies no further factor.
    for key, tensor in tensors.items():
        layer_name, _, factor = key.partition(".lora_")
        name = tensor_names.get_name(layer_name.removeprefix("base_model.model.")) or ""
        if not name.startswith("blk.") or factor not in ("A.weight", "B.weight"):
            raise SparsemergeError(f"a GGUF adapter holds only LoRA factors of the blocks, not {key}; {ADVICE}")
        layer: lora.Linear = model.get_submodule(layer_name)
        tensor = tensor.detach().float()
        if factor == "B.weight":
            tensor = reorder_rows(config, name, tensor * layer.scaling[model.active_adapter])
        writer.add_tensor(f"{name}.weight.lora_{factor[0].lower()}", tensor.contiguous().numpy())
    for layer in (module for module in model.modules() if isinstance(module, lora.LoraLayer)):
        if layer.lora_variant or not isinstance(layer, lora.Linear):
            variant = layer.lora_variant.get(model.active_adapter, layer)
            raise SparsemergeError(f"a GGUF adapter holds only plain LoRA, not {type(variant).__name__}; {ADVICE}")
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()
