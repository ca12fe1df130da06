"""Refuses a model that would not train the run's adapter, or whose logits would differ from the export's."""

import contextlib
import functools
import itertools
import json
import logging
import operator
import re
from collections.abc import Iterator, Mapping
from typing import Any

import torch
from peft import PeftModel
from peft.tuners.tuners_utils import BaseTunerLayer
from torch.utils.hooks import RemovableHandle
from transformers import PreTrainedTokenizerBase

from sparsemerge.errors import SparsemergeError
from sparsemerge.training.base_model import record_base_tensors
from sparsemerge.training.coordinate_map import is_output_factor
from sparsemerge.training.examples import IGNORED_LABEL
from sparsemerge.training.fingerprints import check_base_config, check_base_model, check_tokenizer
from sparsemerge.training.layout import AdapterLayout
from sparsemerge.training.models import load_checkpoint
from sparsemerge.training.quantization_check import check_quantization
from sparsemerge.training.settings import RECORD_KINDS, TrainerSettings, list_record_kinds

logger = logging.getLogger(__name__)

# These values of init_lora_weights subtract the initial adapter from the base weights.
BASE_REWRITING_INITIALIZATIONS = ("pissa", "olora", "corda", "astra", "loftq", "lora_ga")
# These change the adapter's output without changing its shapes.
OUTPUT_SETTINGS = (
    "lora_alpha",
    "alpha_pattern",
    "use_rslora",
    "layer_replication",
    "trainable_token_indices",
    "alora_invocation_tokens",
)
# Padding and BOS can precede the first label of plain text.
SPECIAL_PREFIX_TOKEN_COUNT = 2


def check_model(
    model: PeftModel, tokenizer: PreTrainedTokenizerBase | None, objective: str, specification: dict[str, Any]
) -> AdapterLayout:
    """Returns the model's layout, or raises SparsemergeError with the first difference from the run.

    It precedes any change of the model, so it also records the base model's tensors.
    """
    settings, expected_config = TrainerSettings.from_specification(specification), specification["adapter_config"]
    if settings.objective and not set(list_record_kinds(objective)) <= set(list_record_kinds(settings.objective)):
        raise SparsemergeError(
            f"the run's objective is {settings.objective!r}, but this trainer's is {objective!r}; "
            f"train what the operator declared, and pass objective={settings.objective!r}"
        )
    check_initialization(expected_config)
    layout = AdapterLayout(model, specification["tensors"])
    config = model.active_peft_config.to_dict()
    check_initialization(config)
    check_trainable_tensors(model, layout)
    base_model = expected_config["base_model_name_or_path"]
    check_base_model(model, settings.base_model_samples, base_model)
    check_base_config(model, settings.base_model_config)
    if tokenizer is not None:
        check_tokenizer(tokenizer, settings, base_model)
    for name in OUTPUT_SETTINGS:
        value, expected = json.loads(json.dumps(config.get(name))), expected_config.get(name)
        if (value or expected) and value != expected:
            raise SparsemergeError(f"the adapter's {name} is {value}; set it to the run's {expected}")
    _record_untrained_tensors(model, layout, base_model, expected_config.get("revision"))
    tokens = torch.tensor(settings.probe_tokens)
    check_quantization(model, tokens, base_model, expected_config.get("revision"), "load it with more bits")
    return layout


def _record_untrained_tensors(model: PeftModel, layout: AdapterLayout, base_model: str, revision: str | None) -> None:
    """Calls record_base_tensors. A trained adapter has overwritten those tensors, so they come from the checkpoint."""
    copies, pairs = record_base_tensors(model, layout), zip(layout.names, layout.tensors, strict=True)
    if not (copies and any(is_output_factor(name) and tensor.any() for name, tensor in pairs)):
        return
    try:
        checkpoint, random_names = load_checkpoint(model, base_model, revision, local_files_only=True)
    except (SparsemergeError, TypeError):  # A custom class can need arguments.
        logger.warning(
            "%s is not in the default cache, so the base model's loss includes the loaded biases", base_model
        )
        return
    state = checkpoint.state_dict()
    for name, values in copies.items():
        key = re.sub(r"^base_model\.model\.|base_layer\.|original_module\.", "", name)
        if key in state and key not in random_names and state[key].shape == values.shape:
            values.copy_(state[key])


def check_initialization(config: dict[str, Any]) -> None:
    """Refuses an adapter configuration whose initialization changes the base model."""
    method = config.get("init_lora_weights")
    if isinstance(method, str) and method.lower().startswith(BASE_REWRITING_INITIALIZATIONS):
        raise SparsemergeError(
            f"init_lora_weights={method!r} rewrites the base weights in each process, so the members and the export "
            "would not share one base model; create the run's adapter with init_lora_weights=True"
        )


def check_trainable_tensors(model: PeftModel, layout: AdapterLayout) -> None:
    """Refuses a model in which training changes nothing of the adapter, or something besides it."""
    if any(layer.merged or layer.disable_adapters for layer in model.modules() if isinstance(layer, BaseTunerLayer)):
        raise SparsemergeError(
            "the adapter is merged or disabled, so it is not trainable; call unmerge_adapter or enable_adapter_layers"
        )
    if not any(tensor.requires_grad for tensor in layout.tensors):
        raise SparsemergeError(
            "the adapter is frozen: none of its tensors has requires_grad=True. "
            "Load it with is_trainable=True, or create it with inference_mode=False"
        )
    shared, inactive_adapters = set(layout.tensors), set(model.peft_config) - set(model.active_adapters)
    names = [
        name
        for name, parameter in model.named_parameters()
        if parameter.requires_grad and parameter not in shared and inactive_adapters.isdisjoint(name.split("."))
    ]
    if names:
        raise SparsemergeError(
            f"{len(names)} trainable tensors are not part of the run's adapter, so training them would separate this "
            f"model from the export; the first is {names[0]}. Freeze them, or have them added to modules_to_save"
        )


def check_running_statistics(model: PeftModel) -> None:
    """Refuses a model in training mode that updates normalization statistics.

    Outside the adapter, the export would lack them. Inside it, the run's gain could make a variance negative.
    """
    for name, module in model.named_modules():
        _check_statistics(name, module)


@contextlib.contextmanager
def watch_running_statistics(model: PeftModel) -> Iterator[None]:
    """Refuses each forward pass that would update them, because a loop body can end in evaluation mode."""
    with contextlib.ExitStack() as hooks:
        for name, module in model.named_modules():
            if hasattr(module, "track_running_stats"):
                hooks.enter_context(module.register_forward_pre_hook(functools.partial(_check_statistics, name)))
        yield


def _check_statistics(name: str, module: torch.nn.Module, *_: object) -> None:
    if module.training and getattr(module, "track_running_stats", False) and "original_module" not in name:
        raise SparsemergeError(
            f"training updates {name}.running_mean, which a run cannot merge; call eval() on that module"
        )


class ModelMonitor:
    """Runs the two checks above whenever a module, parameter or flag has changed. They are too slow for every round."""

    def __init__(self, model: PeftModel, layout: AdapterLayout) -> None:
        self._model, self._layout = model, layout
        self._flag_owners: list[object] = []
        self._flag_names: list[str] = []
        # The flags, and the content of each module's tables of submodules and parameters, at the last check.
        self._flags: list[object] = []
        self._tables: list[dict[str, Any]] = []
        self._children: list[object] = []

    def check_model(self) -> None:
        """Raises SparsemergeError as check_trainable_tensors and check_running_statistics do."""
        children = self._list_children()
        has_same_children = len(children) == len(self._children) and all(map(operator.is_, children, self._children))
        if self._tables and has_same_children and self._list_flags() == self._flags:
            return
        check_trainable_tensors(self._model, self._layout)
        check_running_statistics(self._model)
        flags: list[tuple[object, str]] = [(item, "requires_grad") for item in self._model.parameters()]
        modules = list(self._model.modules())
        for module in modules:
            if isinstance(module, BaseTunerLayer):
                flags += [(module, name) for name in ("merged", "disable_adapters")]
            if hasattr(module, "track_running_stats"):
                flags += [(module, name) for name in ("training", "track_running_stats")]
        self._flag_owners, self._flag_names = [owner for owner, _ in flags], [name for _, name in flags]
        self._tables = [table for module in modules for table in (module._modules, module._parameters)]
        self._flags, self._children = self._list_flags(), self._list_children()

    def _list_flags(self) -> list[object]:
        return list(map(getattr, self._flag_owners, self._flag_names))

    def _list_children(self) -> list[object]:
        return list(itertools.chain.from_iterable(map(dict.values, filter(None, self._tables))))


def watch_labels(model: PeftModel, objective: str | None) -> RemovableHandle:
    """Makes the first training batch that passes `labels` to a causal model raise if they contradict `objective`."""

    def check_batch(module: torch.nn.Module, arguments: tuple[Any, ...], keywords: dict[str, Any]) -> None:
        tokens, labels = keywords.get("input_ids", arguments[0] if arguments else None), keywords.get("labels")
        if tokens is None or labels is None or not torch.is_grad_enabled():
            return
        handle.remove()
        check_labels(model, objective, {**keywords, "input_ids": tokens})

    handle = model.register_forward_pre_hook(check_batch, with_kwargs=True)
    return handle


def check_labels(model: PeftModel, objective: str | None, batch: Mapping[str, torch.Tensor]) -> None:
    """Refuses a causal model's batch whose labels contradict a built-in `objective`."""
    if model.active_peft_config.task_type != "CAUSAL_LM" or objective not in RECORD_KINDS:
        return
    tokens, labels = batch.get("input_ids"), batch.get("labels")
    if tokens is None or labels is None or tokens.shape != labels.shape:
        return
    is_prompt = (labels == IGNORED_LABEL).cummin(-1).values
    if isinstance(attention_mask := batch.get("attention_mask"), torch.Tensor) and attention_mask.shape == labels.shape:
        is_prompt &= attention_mask.bool()
    prompt_token_count = max(len(row[mask].unique()) for row, mask in zip(tokens, is_prompt, strict=True))
    if objective == "text" and prompt_token_count > SPECIAL_PREFIX_TOKEN_COUNT:
        problem = "leave out a prompt; label every token, or have the operator declare 'completion' or 'chat'"
    elif objective != "text" and prompt_token_count <= 1:  # The first token is no target, so collators may mask it.
        problem = f"include the prompts; set the labels outside the responses to {IGNORED_LABEL}"
    else:
        return
    raise SparsemergeError(f"the objective is {objective!r}, but this trainer's labels {problem}")


def check_private_tensors(layout: AdapterLayout) -> None:
    """Refuses buffers, such as running statistics, which a forward pass changes without clipping or noise."""
    for name, tensor in zip(layout.names, layout.tensors, strict=True):
        if not isinstance(tensor, torch.nn.Parameter):
            raise SparsemergeError(f"the adapter's tensor {name} is a buffer, which differential privacy cannot cover")
