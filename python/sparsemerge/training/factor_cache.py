"""Maps and casts the LoRA factors once per step, in a few batched products instead of several per layer and pass."""

import collections
import contextlib
import copy
from collections.abc import Iterator
from typing import Any

import torch
from torch.nn.utils import parametrize

from sparsemerge.training.coordinate_map import TensorMap
from sparsemerge.training.products import ConstantProduct

# The elements of the tensors and maps in one batch, which copies them. On a CPU that pays only for very small ones.
GPU_BATCH_SIZE, CPU_BATCH_SIZE = 2**26, 2**16


def get_factor(module: Any) -> torch.Tensor:
    """Returns the plain weight of a `lora_A` or `lora_B` module."""
    factor = vars(module).get("cached_factor")
    return module.weight if factor is None else factor


@contextlib.contextmanager
def cache_factors(modules: list[Any], dtype: torch.dtype) -> Iterator[None]:
    """Makes get_factor return leaf tensors of `dtype`, and passes their gradients on to the parameters on exit."""
    batches = [(batch, _compute_factors(batch).to(dtype)) for batch in _split_batches(modules)]
    try:
        for batch, factors in batches:
            for module, factor in zip(batch, factors.detach(), strict=True):
                vars(module)["cached_factor"] = factor.detach().requires_grad_()
        yield
        while batches:
            batch, factors = batches.pop()
            leaves = [vars(module).pop("cached_factor") for module in batch]
            if factors.requires_grad:
                factors.backward(
                    torch.stack([torch.zeros_like(leaf) if leaf.grad is None else leaf.grad for leaf in leaves])
                )
    finally:
        for module in modules:
            vars(module).pop("cached_factor", None)


def _get_tensor_map(module: Any) -> TensorMap | None:
    """Returns the map of the module's weight, if that is its only parametrization."""
    items = list(module.parametrizations.weight) if parametrize.is_parametrized(module, "weight") else []
    return items[0] if len(items) == 1 and isinstance(items[0], TensorMap) else None


def _split_batches(modules: list[Any]) -> Iterator[list[Any]]:
    """Yields single modules, and lists of modules whose only parametrizations are maps of one shape."""
    groups = collections.defaultdict(list)
    for module in modules:
        if item := _get_tensor_map(module):
            groups[item.shape, item.parts[-1].shape, item.maps_columns].append(module)
        else:
            yield [module]
    for group in groups.values():
        entry = group[0].parametrizations.weight
        limit = CPU_BATCH_SIZE if entry.original.is_cpu else GPU_BATCH_SIZE
        count = max(1, limit // sum(tensor.numel() for tensor in (entry.original, *entry[0].parts)))
        yield from (group[start : start + count] for start in range(0, len(group), count))


def _compute_factors(batch: list[Any]) -> torch.Tensor:
    if not (first_map := _get_tensor_map(batch[0])):
        return batch[0].weight.unsqueeze(0)
    entries = [module.parametrizations.weight for module in batch]
    if len(batch) == 1:
        return first_map(entries[0].original, ConstantProduct.apply).unsqueeze(0)
    values, maps = torch.stack([entry.original for entry in entries]), [entry[0] for entry in entries]
    for item in maps:
        item.parts = [part.to(values.device) for part in item.parts]

    def map_values(values: torch.Tensor, *parts: torch.Tensor) -> torch.Tensor:
        tensor_map = copy.copy(first_map)
        tensor_map.parts = list(parts)
        return tensor_map(values)

    return torch.vmap(map_values)(values, *map(torch.stack, zip(*(item.parts for item in maps), strict=True)))
