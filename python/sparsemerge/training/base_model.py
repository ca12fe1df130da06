"""Recovers the base model from a PEFT model whose adapter has changed it in place.

PEFT's disable_adapter bypasses only the adapter's own modules. It keeps trained biases, saved embeddings and
replicated layers.
"""

import contextlib
from collections.abc import Iterator
from typing import Any

import torch
from torch.nn.utils import parametrize

from sparsemerge.training.layout import AdapterLayout

# Attributes of a PeftModel. Their values are plain containers, which stay out of its state dict.
BASE_TENSORS_ATTRIBUTE, BASE_LAYERS_ATTRIBUTE = "sparsemerge_base_tensors", "sparsemerge_base_layers"


def record_base_tensors(model: Any, layout: AdapterLayout) -> dict[str, torch.Tensor]:
    """Copies the base model's tensors that are part of `layout`, unless it has done so. Returns the new copies."""
    tensors = vars(model).setdefault(BASE_TENSORS_ATTRIBUTE, {})
    copies = {
        name: tensor.detach().to("cpu", copy=True)
        for name, tensor in zip(layout.model_names, layout.tensors, strict=True)
        if name not in tensors and model.active_adapters[0] not in name.split(".")
    }
    tensors.update(copies)
    return copies


def record_base_layers(model: Any, layer_lists: dict[str, list[torch.nn.Module]]) -> None:
    """Keeps the layers that `layer_replication` has replaced. `layer_lists` is from an earlier get_layer_lists."""
    for name, layers in layer_lists.items():
        if (current := model.get_base_model().get_submodule(name)) and current[0] is not layers[0]:
            vars(model)[BASE_LAYERS_ATTRIBUTE] = name, layers
            return


def get_layer_lists(base_model: torch.nn.Module) -> dict[str, list[torch.nn.Module]]:
    """Returns the content of each ModuleList by its name, with the outermost ones first."""
    modules = base_model.named_modules()
    return {name: list(module) for name, module in modules if isinstance(module, torch.nn.ModuleList) and module}


@contextlib.contextmanager
def disable_adapter(model: Any) -> Iterator[None]:
    """Bypasses the adapter, and restores the tensors of record_base_tensors. Replicated layers stay."""
    flags = {parameter: parameter.requires_grad for parameter in model.parameters()}
    is_grad_enabled = torch.is_grad_enabled()
    try:
        # PEFT's context manager sets requires_grad, which fails for a parametrized tensor unless gradients are off.
        with torch.no_grad(), model.disable_adapter(), contextlib.ExitStack() as stack:
            for name, values in vars(model).get(BASE_TENSORS_ATTRIBUTE, {}).items():
                _replace_tensor(stack, model, name, values)
            with torch.set_grad_enabled(is_grad_enabled):
                yield
    finally:
        for parameter, requires_grad in flags.items():
            parameter.requires_grad_(requires_grad)


@contextlib.contextmanager
def use_base_model(model: Any) -> Iterator[None]:
    """Is disable_adapter, and also restores the layers of record_base_layers."""
    with disable_adapter(model), contextlib.ExitStack() as stack:
        if BASE_LAYERS_ATTRIBUTE in vars(model):
            name, originals = vars(model)[BASE_LAYERS_ATTRIBUTE]
            layer_list, embeddings = model.get_base_model().get_submodule(name), model.get_input_embeddings().weight
            indices = [index for span in model.active_peft_config.layer_replication for index in range(*span)]
            # A copy has the kernels, the device and the dtype of the rest of the model.
            copies = dict(zip(indices, layer_list, strict=True))
            layers = [copies[index] if index in copies else item.to(embeddings) for index, item in enumerate(originals)]
            _replace_attribute(stack, layer_list, "_modules", {str(index): item for index, item in enumerate(layers)})
            _replace_attribute(stack, model.config, "num_hidden_layers", len(layers))
            for index, layer in enumerate(layers):
                for module in (module for module in layer.modules() if hasattr(module, "layer_idx")):
                    _replace_attribute(stack, module, "layer_idx", index)
        yield


class _Constant(torch.nn.Module):
    def __init__(self, values: torch.Tensor) -> None:
        super().__init__()
        self.values = values

    def forward(self, tensor: torch.Tensor) -> torch.Tensor:
        return self.values.to(tensor)


def _replace_tensor(stack: contextlib.ExitStack, model: Any, name: str, values: torch.Tensor) -> None:
    module_name, _, attribute = name.rpartition(".")
    module = model.get_submodule(module_name)
    if parametrize.is_parametrized(module, attribute):  # The parameter holds the run's coordinates.
        module.parametrizations[attribute].append(_Constant(values))
        stack.callback(module.parametrizations[attribute].pop, -1)
    else:
        tensor = getattr(module, attribute)
        _replace_attribute(stack, tensor, "data", values.to(tensor))


def _replace_attribute(stack: contextlib.ExitStack, owner: object, name: str, value: object) -> None:
    stack.callback(setattr, owner, name, getattr(owner, name))
    setattr(owner, name, value)
