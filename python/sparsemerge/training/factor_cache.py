"""Maps and casts the LoRA factors once per step, in a few batched products instead of several per layer and pass."""

import collections
import contextlib
from collections.abc import Iterator
from typing import Any

import torch

from sparsemerge.training.coordinate_map import TensorMap
from sparsemerge.training.preconditioner import multiply_rows, split_batches


def get_factor(module: Any) -> torch.Tensor:
    """Returns the plain weight of a `lora_A` or `lora_B` module."""
    factor = vars(module).get("cached_factor")
    return module.weight if factor is None else factor


class FactorCache:
    """The plain weights of `lora_A` and `lora_B` modules, with or without an attached coordinate map."""

    def __init__(self, modules: list[Any]) -> None:
        self._modules = modules
        self._parametrizations: list[object] | None = None
        self._batches: list[_Batch] = []

    @contextlib.contextmanager
    def cache_factors(self, dtype: torch.dtype) -> Iterator[None]:
        """Makes get_factor return leaf tensors of `dtype`, and adds their gradients to the parameters' on exit."""
        parametrizations = [module._modules.get("parametrizations") for module in self._modules]
        if parametrizations != self._parametrizations:
            self._parametrizations, self._batches = parametrizations, list(_create_batches(self._modules))
        try:
            for batch in self._batches:
                batch.store_factors(dtype)
            yield
            for batch in self._batches if torch.is_grad_enabled() else ():
                batch.add_gradients()
        finally:
            for module in self._modules:
                vars(module).pop("cached_factor", None)


class _Batch:
    """Modules whose weights have one shape, and whose maps have one shape."""

    def __init__(self, entries: list[tuple[Any, torch.Tensor, Any]]) -> None:
        self._modules, self._parameters, maps = zip(*entries, strict=True)
        self._maps_columns, self._parts = False, []
        if maps[0]:
            self._maps_columns = maps[0].maps_columns
            columns = zip(*(item.parts for item in maps), strict=True)
            self._parts = [torch.stack(parts).to(self._parameters[0].device) for parts in columns]
            for item, *parts in zip(maps, *self._parts, strict=True):
                item.parts = parts  # Views, so that memory holds one copy of the map.

    @torch.no_grad()
    def store_factors(self, dtype: torch.dtype) -> None:
        values = torch.stack(self._parameters)
        if self._parts:
            diagonal, vectors, coefficients = self._parts
            rows = multiply_rows(self._transpose_columns(values).contiguous(), vectors, coefficients)
            values = self._transpose_columns(rows.mul_(diagonal[:, None]))
        for module, parameter, factor in zip(self._modules, self._parameters, values.to(dtype), strict=True):
            vars(module)["cached_factor"] = factor.detach().requires_grad_(parameter.requires_grad)

    @torch.no_grad()
    def add_gradients(self) -> None:
        leaves = [vars(module).pop("cached_factor") for module in self._modules]
        gradients = [torch.zeros_like(leaf) if leaf.grad is None else leaf.grad for leaf in leaves]
        rows = torch.stack([self._transpose_columns(item) for item in gradients]).to(self._parameters[0].dtype)
        if self._parts:
            diagonal, vectors, coefficients = self._parts
            rows = multiply_rows(rows.mul_(diagonal[:, None]), vectors, coefficients)
        for parameter, gradient in zip(self._parameters, self._transpose_columns(rows).contiguous(), strict=True):
            if parameter.requires_grad:
                parameter.grad = gradient if parameter.grad is None else parameter.grad + gradient

    def _transpose_columns(self, values: torch.Tensor) -> torch.Tensor:
        return values.mT if self._maps_columns else values


def _create_batches(modules: list[Any]) -> Iterator[_Batch]:
    """Omits a module with any other parametrization than a map, so that get_factor computes its weight."""
    groups: dict[object, list[Any]] = collections.defaultdict(list)
    for module in modules:
        if "parametrizations" not in module._modules:
            groups[module.weight.shape, None, False].append((module, module.weight, None))
        elif [type(item) for item in module.parametrizations.weight] == [TensorMap]:
            weight, tensor_map = module.parametrizations.weight.original, module.parametrizations.weight[0]
            key = weight.shape, len(tensor_map.parts[-1]), tensor_map.maps_columns
            groups[key].append((module, weight, tensor_map))
    for group in groups.values():
        yield from map(_Batch, split_batches(group, group[0][1]))
