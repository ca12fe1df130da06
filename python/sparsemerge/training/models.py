"""Loads base models and tokenizers."""

import contextlib
import copy
import functools
import importlib.util
import logging
import os
import re
import sys
import warnings
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import huggingface_hub.constants
import torch
import transformers.modeling_utils
from huggingface_hub.errors import HfHubHTTPError
from peft import LoraConfig, PeftConfig, PeftModel, get_peft_model, get_peft_model_state_dict, set_peft_model_state_dict
from transformers.modeling_layers import GradientCheckpointingLayer
from transformers.pytorch_utils import Conv1D

from sparsemerge.errors import SparsemergeError
from sparsemerge.training.attention import replace_attention
from sparsemerge.training.base_model import get_layer_lists, record_base_layers

MODEL_CLASS_NAMES = {
    "CAUSAL_LM": "AutoModelForCausalLM",
    "FEATURE_EXTRACTION": "AutoModel",
    "QUESTION_ANS": "AutoModelForQuestionAnswering",
    "SEQ_2_SEQ_LM": "AutoModelForSeq2SeqLM",
    "SEQ_CLS": "AutoModelForSequenceClassification",
    "TOKEN_CLS": "AutoModelForTokenClassification",
}
# The fused kernels of state-space mixers read these layers' weights directly, which bypasses an adapter.
FUSED_MIXER_LAYERS = ("x_proj", "dt_proj", "out_proj")
# The relative difference that rounding to 16 bits can cause in the output of a layer.
LINEAR_TOLERANCE = 0.02
# The releases of huggingface_hub use different HTTP libraries, from whose base error this class derives.
DOWNLOAD_ERRORS: tuple[type[Exception], ...] = (OSError, *HfHubHTTPError.__bases__)


def create_lora_config(rank: int, task_type: str) -> LoraConfig:
    """Returns LoRA on all linear layers, with a scaling factor of 1 and no dropout."""
    return LoraConfig(r=rank, lora_alpha=rank, target_modules="all-linear", task_type=task_type)


def load_tokenizer(base_model: str, revision: str | None = None) -> transformers.PreTrainedTokenizerBase:
    """Loads the tokenizer of a Hugging Face model name or directory."""
    return _load_pretrained(transformers.AutoTokenizer, base_model, revision=revision)


def load_model(base_model: str, config: PeftConfig, missing_names: set[str] | None = None, **options: Any) -> PeftModel:
    """Loads `config.revision` of a base model with `from_pretrained(**options)`, and adds a newly initialized adapter.

    Dropout is off. "all-linear" selects the linear layers that text can train. If `config` names a base model,
    `base_model` is a copy of it, and a saved adapter keeps the name in `config`. The names of the tensors that the
    checkpoint lacks are added to `missing_names`.
    """
    _import_bitsandbytes_offline()
    options = {"revision": config.revision, **options}
    location = {key: options[key] for key in ("revision", "cache_dir", "local_files_only") if key in options}
    base_config = _load_pretrained(transformers.AutoConfig, base_model, **location)
    model_class = _choose_model_class(base_config, config)
    if missing_names is None:
        model = _load_pretrained(model_class, base_model, **options)
    else:
        model, report = _load_pretrained(model_class, base_model, output_loading_info=True, **options)
        missing_names.update(report["missing_keys"])
    model.config.use_cache = model.config.get_text_config().use_cache = False
    model.name_or_path = model.config.name_or_path = config.base_model_name_or_path or str(base_model)
    keep_quantized_layers_differentiable(model)
    replace_attention(model)
    if config.target_modules != "all-linear":
        return _add_adapter(model, config, config.target_modules)
    peft_model = _add_adapter(model, config, _select_target_modules(model))
    if names := list_unloadable_layers(peft_model):
        model = peft_model.unload()
        return _add_adapter(model, config, _select_target_modules(model, names))
    return peft_model


def list_unloadable_layers(model: PeftModel) -> list[str]:
    """Returns the layers whose saved LoRA tensors PEFT would skip, because it renames them like an old checkpoint's."""
    adapter_name = model.active_adapters[0]
    state = get_peft_model_state_dict(model, adapter_name=adapter_name, save_embedding_layers=False)
    missing_names = set_peft_model_state_dict(model, state, adapter_name).missing_keys
    suffix = f".lora_A.{adapter_name}.weight"
    return [name.removeprefix("base_model.model.").removesuffix(suffix) for name in missing_names if suffix in name]


def load_checkpoint(model: PeftModel, name: str, revision: str | None, **options: Any) -> tuple[Any, set[str]]:
    """Loads `name` as the export's users will, in the class of `model`. Also returns its random tensors' names."""
    verbosity = transformers.logging.get_verbosity()
    transformers.logging.set_verbosity_error()
    try:
        with torch.random.fork_rng(devices=[]):
            checkpoint, report = _load_pretrained(
                model.get_base_model(),
                name,
                revision=revision,
                dtype="auto",
                output_loading_info=True,
                ignore_mismatched_sizes=True,
                **options,
            )
    finally:
        transformers.logging.set_verbosity(verbosity)
    return checkpoint, set(report["missing_keys"])


def get_position_limit(model: PeftModel) -> int:
    """Returns the largest number of tokens that the model reads."""
    return getattr(model.config.get_text_config(), "max_position_embeddings", None) or sys.maxsize


def check_sequence_length(model: PeftModel, sequence_length: int) -> None:
    """Refuses a length that the model cannot train on."""
    if sequence_length > (limit := get_position_limit(model)):
        raise SparsemergeError(f"sequence_length is {sequence_length}, but the base model reads at most {limit}")
    if sequence_length < 2:
        raise SparsemergeError(f"sequence_length is {sequence_length}, expected at least 2")


def keep_quantized_layers_differentiable(model: torch.nn.Module) -> None:
    """Otherwise one evaluation on a CPU permanently switches bitsandbytes to a kernel that passes no gradient."""
    for module in model.modules():
        if "support_avx512bf16_for_cpu" in vars(module):
            vars(module)["support_avx512bf16_for_cpu"] = False


def list_blocks(model: torch.nn.Module) -> list[torch.nn.Module]:
    """Returns the model's outermost repeated blocks, such as its decoder layers."""
    if isinstance(model, GradientCheckpointingLayer):
        return [model]
    return [block for child in model.children() for block in list_blocks(child)]


def record_model_class(model: PeftModel) -> None:
    """Names the base model's class in the adapter's configuration, because the adapter's tensor names depend on it."""
    model_class = type(model.get_base_model())
    model.active_peft_config.auto_mapping = {
        "base_model_class": model_class.__name__,
        "parent_library": model_class.__module__,
    }


def _choose_model_class(base_config: Any, config: PeftConfig) -> Any:
    """Returns the class that a saved adapter names or, for a new one, the checkpoint's, which servers load."""
    if config.task_type != "CAUSAL_LM":
        saved_name = (config.auto_mapping or {}).get("base_model_class")
        if not (model_class := getattr(transformers, saved_name or MODEL_CLASS_NAMES.get(config.task_type, ""), None)):
            raise SparsemergeError(
                f"the adapter has task_type {config.task_type} and base_model_class {saved_name}, which name no class "
                "of transformers; load it with peft.PeftModel.from_pretrained onto your own model"
            )
        return model_class
    is_saved = config.base_model_name_or_path is not None
    names = [(config.auto_mapping or {}).get("base_model_class")] if is_saved else base_config.architectures or []
    for model_class in (getattr(transformers, str(name), None) for name in names):
        is_for_checkpoint = getattr(model_class, "config_class", None) is type(base_config)
        if model_class and is_for_checkpoint and model_class.can_generate() and not base_config.is_encoder_decoder:
            return model_class
    if _is_only_multimodal(base_config):
        return transformers.AutoModelForImageTextToText
    return transformers.AutoModelForCausalLM


def _add_adapter(model: transformers.PreTrainedModel, config: PeftConfig, target_modules: Any) -> PeftModel:
    config = copy.deepcopy(config)
    config.target_modules = target_modules
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", message="fan_in_fan_out")
        layer_lists = get_layer_lists(model) if getattr(config, "layer_replication", None) else {}
        peft_model = get_peft_model(model, config).eval()
    record_base_layers(peft_model, layer_lists)
    return peft_model


def _is_only_multimodal(config: Any) -> bool:
    """Reports whether a decoder with a vision tower, such as LLaVA, has no class for text alone."""
    is_multimodal = type(config) in transformers.MODEL_FOR_IMAGE_TEXT_TO_TEXT_MAPPING and not config.is_encoder_decoder
    return is_multimodal and type(config) not in transformers.MODEL_FOR_CAUSAL_LM_MAPPING


def _select_target_modules(model: transformers.PreTrainedModel, excluded_names: Sequence[str] = ()) -> str:
    """Returns "all-linear", or a regular expression if text does not train all linear layers."""
    # One pattern covers all blocks and experts, because a short input is not routed to every expert.
    patterns = {
        module: r"\.".join(r"\d+" if part.isdecimal() else re.escape(part) for part in name.split("."))
        for name, module in model.named_modules()
        if isinstance(module, torch.nn.Linear | Conv1D) and module is not model.get_output_embeddings()
    }
    selected: set[str] = set()

    def select_layer(layer: torch.nn.Module, arguments: tuple[Any, ...], output: Any) -> None:
        if _is_linear_call(layer, arguments, output):
            selected.add(patterns[layer])

    hooks = [module.register_forward_hook(select_layer) for module in patterns]
    try:
        with torch.no_grad():
            model(input_ids=torch.ones(1, 2, dtype=torch.long, device=model.device))
    except (TypeError, ValueError) as error:
        raise SparsemergeError(f"{type(model).__name__} cannot run on text alone: {error}") from error
    for hook in hooks:
        hook.remove()
    for mixer in (module for module in model.modules() if hasattr(module, "A_log") and hasattr(module, "D")):
        selected -= {patterns.get(getattr(mixer, name, None)) for name in FUSED_MIXER_LAYERS}
    selected -= {patterns[model.get_submodule(name)] for name in excluded_names}
    if not selected:
        raise SparsemergeError(f"{type(model).__name__} has no linear layer whose adapter PEFT can train and load")
    return "all-linear" if selected == set(patterns.values()) else "|".join(sorted(selected))


def _is_linear_call(layer: Any, arguments: tuple[Any, ...], output: Any) -> bool:
    """Reports whether a LoRA term can be added to `output`. A subclass, such as a router, may compute anything."""
    if len(arguments) != 1 or not isinstance(output, torch.Tensor):
        return False
    if type(layer) in (torch.nn.Linear, Conv1D) or type(layer.weight) is not torch.nn.Parameter:  # Or quantized.
        return True
    inputs = arguments[0].to(layer.weight.dtype)
    if inputs.shape[-1:] != layer.weight.shape[1:] or output.shape != (*inputs.shape[:-1], len(layer.weight)):
        return False
    expected = torch.nn.functional.linear(inputs, layer.weight, layer.bias).float()
    return bool((output - expected).norm() <= LINEAR_TOLERANCE * expected.norm())


def _import_bitsandbytes_offline() -> None:
    """PEFT imports bitsandbytes if it is installed, and that import would download and run an optional CPU kernel."""
    if importlib.util.find_spec("bitsandbytes"):
        for name in ("bitsandbytes.backends.cpu.ops", "kernels"):
            logging.getLogger(name).setLevel(logging.ERROR)
        was_offline, huggingface_hub.constants.HF_HUB_OFFLINE = huggingface_hub.constants.HF_HUB_OFFLINE, True
        try:
            importlib.import_module("bitsandbytes")
        finally:
            huggingface_hub.constants.HF_HUB_OFFLINE = was_offline


def _load_pretrained(auto_class: Any, base_model: str, **options: Any) -> Any:
    # Otherwise transformers asks a service at Hugging Face to convert a model that has only .bin files.
    os.environ["DISABLE_SAFETENSORS_CONVERSION"] = "1"
    if transformers.__version__.startswith("4."):  # These releases ignore the variable.
        transformers.modeling_utils.auto_conversion = lambda *arguments, **keywords: None
    # The operator chooses the model name, so code from the model's repository must never run at a member.
    load_files = functools.partial(auto_class.from_pretrained, trust_remote_code=False, **options)
    try:
        return load_files(base_model)
    except ValueError as error:  # Such as an unsupported architecture; the later lines list all supported ones.
        cause = str(error).partition("\n")[0]
        raise SparsemergeError(f"cannot load the base model {base_model!r}: {cause}") from error
    except DOWNLOAD_ERRORS as error:
        # transformers uses its cache after a refused connection, but not after a proxy's error or a timeout. It also
        # sends requests despite local_files_only, unless it is given a directory.
        with contextlib.suppress(OSError, ValueError, TypeError):  # The cached files can be incomplete.
            location = {key: options.get(key) for key in ("revision", "cache_dir")}
            if isinstance(path := huggingface_hub.try_to_load_from_cache(base_model, "config.json", **location), str):
                return load_files(str(Path(path).parent))
        raise SparsemergeError(
            f"cannot load the base model {base_model!r}: {error}\n"
            "Without access to huggingface.co, copy the model's directory here and pass it with --base-model"
        ) from error
