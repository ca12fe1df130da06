"""The fixed linear map from a run's vector to an ordinary PEFT adapter. docs/encoding.md defines its file."""

import contextlib
import functools
import math
import weakref
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import torch
from safetensors.torch import load_file, save_file
from torch.nn.utils import parametrize
from torch.optim.optimizer import register_optimizer_step_pre_hook

from sparsemerge.training.layout import AdapterLayout
from sparsemerge.training.map_factors import decompress_levels, expand_levels
from sparsemerge.training.parametrizations import remove_parametrization
from sparsemerge.training.preconditioner import Preconditioner

FILE_NAME = "coordinate_map.safetensors"
PART_NAMES = ("diagonal", "vectors", "coefficients")
# safetensors sorts these entries to the end of the file, which an agent downloads last.
PRECONDITIONER_PREFIX = "preconditioner."
PRECONDITIONER_METADATA = {"format_version": "4"}


def is_output_factor(name: str) -> bool:
    """Returns whether the adapter tensor `name` is a LoRA B factor, whose map acts on its columns."""
    return "lora_B" in name or "lora_embedding_B" in name


class TensorMap(torch.nn.Module):
    """Maps each row x of one tensor to (x + (x @ vectors * coefficients) @ vectors.T) * diagonal."""

    def __init__(self, name: str, shape: torch.Size, *parts: torch.Tensor) -> None:
        super().__init__()
        self.shape = shape
        self.maps_columns = is_output_factor(name) and len(shape) > 1
        # Unlike buffers, attributes stay out of the state dict and are not rounded by a cast of the model.
        self.parts = [part.float() for part in parts]
        self.file_entries = dict(zip(PART_NAMES, parts, strict=True))

    @classmethod
    def from_entries(cls, name: str, shape: torch.Size, entries: dict[str, torch.Tensor]) -> "TensorMap":
        """Returns the map of a file's "diagonal" with either "factors", or "vectors" and "coefficients"."""
        if "factors" not in entries:
            return cls(name, shape, *(entries[part_name] for part_name in PART_NAMES))
        diagonal = entries["diagonal"]
        tensor_map = cls(name, shape, diagonal, *expand_levels(decompress_levels(entries["factors"], len(diagonal))))
        tensor_map.file_entries = entries
        return tensor_map

    @classmethod
    def from_scale(cls, name: str, shape: torch.Size, scale: float) -> "TensorMap":
        """Returns the map that multiplies the whole tensor by `scale`."""
        width = shape[0] if is_output_factor(name) or len(shape) == 1 else math.prod(shape[1:])
        return cls(name, shape, torch.full((width,), scale), torch.zeros(width, 0), torch.zeros(0))

    def invert_values(self, plain: torch.Tensor) -> torch.Tensor:
        """Returns the run's coordinates of a plain tensor."""
        diagonal, vectors, coefficients = (part.to(plain.device, torch.float64) for part in self.parts)
        rows = (plain.flatten(1).T if self.maps_columns else plain.reshape(-1, len(diagonal))).double() / diagonal
        inner = torch.eye(len(coefficients)).to(vectors) + vectors.T @ vectors * coefficients
        rows = rows - (rows @ vectors * coefficients) @ torch.linalg.solve(inner, vectors.T)
        return (rows.T if self.maps_columns else rows).reshape(plain.shape).to(plain.dtype)

    def forward(self, values: torch.Tensor) -> torch.Tensor:
        """Returns the plain tensor. Leading dimensions of `values` are preserved."""
        self.parts = [part.to(values.device) for part in self.parts]
        diagonal, vectors, coefficients = (part.to(values.dtype) for part in self.parts)
        width = len(diagonal)
        # One product over the rows of all leading dimensions reads the parts only once.
        stack = values.reshape(-1, width, math.prod(self.shape[1:])).mT if self.maps_columns else values
        rows = stack.reshape(-1, width)
        with torch.autocast(values.device.type, enabled=False):
            plain = torch.addmm(rows, rows @ vectors * coefficients, vectors.T) * diagonal
        return (plain.view(stack.shape).mT.contiguous() if self.maps_columns else plain).reshape(values.shape)


class CoordinateMap:
    """The maps of an adapter's tensors, by saved name. A tensor without one is the same in both coordinates.

    `preconditioner_factors` are compressed levels, by the same names.
    """

    def __init__(
        self, tensor_maps: dict[str, TensorMap], preconditioner_factors: dict[str, torch.Tensor] | None = None
    ) -> None:
        self.tensor_maps = tensor_maps
        self.preconditioner_factors = preconditioner_factors or {}
        self._preconditioner: Preconditioner | None = None
        self._preconditioned_gradient: tuple[weakref.ref[torch.Tensor], int] | None = None

    @classmethod
    def read_file(cls, path: str | Path, layout: AdapterLayout) -> "CoordinateMap":
        """Reads the map of an adapter with the given layout."""
        entries, shapes = _read_entries(path), (tensor.shape for tensor in layout.tensors)
        pairs = [(name, shape) for name, shape in zip(layout.names, shapes, strict=True) if name in entries]
        coordinate_map = cls({name: TensorMap.from_entries(name, shape, entries[name]) for name, shape in pairs})
        coordinate_map.read_preconditioner(path)
        return coordinate_map

    def read_preconditioner(self, path: str | Path) -> None:
        """Replaces the preconditioner by that of a file of this map. Until the agent has it, it consists of zeros."""
        entries = _read_entries(path)
        factors = {name: entries.get(PRECONDITIONER_PREFIX + name, {}).get("factors") for name in self.tensor_maps}
        self.preconditioner_factors = {name: item for name, item in factors.items() if item is not None and item[0]}
        self._preconditioner = None

    def write_file(self, path: Path) -> None:
        """Writes the map."""
        tensors = {
            f"{name}.{part_name}": part.contiguous()
            for name, tensor_map in self.tensor_maps.items()
            for part_name, part in tensor_map.file_entries.items()
        }
        factors = self.preconditioner_factors
        tensors |= {f"{PRECONDITIONER_PREFIX}{name}.factors": factors[name] for name in factors}
        save_file(tensors, path, PRECONDITIONER_METADATA if factors else None)

    def precondition_gradients(self, gradients: Mapping[str, torch.Tensor | None]) -> None:
        """Whitens gradients in the run's coordinates in place, before an optimizer's step. Keys are saved names."""
        matrices = {}
        for name in self.preconditioner_factors:
            tensor_map, gradient = self.tensor_maps[name], gradients.get(name)
            if gradient is None:  # Such as an expert that got no token.
                gradient = tensor_map.parts[0].new_zeros(tensor_map.shape)
            matrices[name] = gradient.mT if tensor_map.maps_columns else gradient
        if not self._preconditioner:
            inverses = {
                name: expand_levels(decompress_levels(factors, matrices[name].shape[-1]), is_root=False)
                for name, factors in self.preconditioner_factors.items()
            }
            self._preconditioner = Preconditioner(inverses, matrices)
        self._preconditioner.multiply_matrices(matrices)

    def map_tensor(self, name: str, values: torch.Tensor) -> torch.Tensor:
        """Returns the plain form of the tensor `name`. It is differentiable and preserves leading dimensions."""
        return self.tensor_maps[name](values) if name in self.tensor_maps else values

    @torch.no_grad()
    def export_tensor(self, name: str, values: torch.Tensor) -> torch.Tensor:
        """Is map_tensor in float64, which no setting such as TF32 rounds, so the result equals the operator's."""
        return self.tensor_maps[name](values.double()).to(values.dtype) if name in self.tensor_maps else values.detach()

    def invert_values(self, layout: AdapterLayout, plain_values: torch.Tensor) -> torch.Tensor:
        """Returns the run's vector for a flat vector of plain tensors."""
        values = plain_values.clone()
        for name, (_, part) in zip(layout.names, layout.split_values(values), strict=True):
            if name in self.tensor_maps:
                part.copy_(self.tensor_maps[name].invert_values(part))
        return values

    @contextlib.contextmanager
    def attach_to_model(self, model: torch.nn.Module, layout: AdapterLayout) -> Iterator[None]:
        """Makes `layout.tensors` hold the run's coordinates, and converts them to plain weights on exit.

        The Parameter objects stay the same, so any optimizer steps in the run's coordinates. State dicts, whether
        saved or loaded, still have the plain weights under their usual names. The step of an optimizer that holds
        those tensors begins with precondition_gradients.
        """
        with contextlib.ExitStack() as stack:
            stack.enter_context(register_optimizer_step_pre_hook(functools.partial(self._prepare_step, layout)))
            for name, model_name, tensor in zip(layout.names, layout.model_names, layout.tensors, strict=True):
                if name not in self.tensor_maps:
                    continue
                module_name, _, attribute = model_name.rpartition(".")
                module = model.get_submodule(module_name)
                parametrize.register_parametrization(module, attribute, self.tensor_maps[name], unsafe=True)
                stack.callback(self._convert_to_plain, name, tensor)
                stack.callback(remove_parametrization, module, attribute)
                hook = module.register_state_dict_post_hook(functools.partial(_store_plain_tensor, attribute))
                stack.callback(hook.remove)
                load_tensor = functools.partial(_load_plain_tensor, self.tensor_maps[name], attribute)
                stack.enter_context(module.register_load_state_dict_pre_hook(load_tensor))
            yield

    def _convert_to_plain(self, name: str, tensor: torch.Tensor) -> None:
        tensor.data = self.export_tensor(name, tensor)

    def _prepare_step(self, layout: AdapterLayout, optimizer: torch.optim.Optimizer, *_: object) -> None:
        held = {id(parameter) for group in optimizer.param_groups for parameter in group["params"]}
        pairs = zip(layout.names, layout.tensors, strict=True)
        gradients = {name: tensor.grad for name, tensor in pairs if id(tensor) in held and tensor.grad is not None}
        first = next((gradients[name] for name in self.preconditioner_factors if name in gradients), None)
        if first is None:
            return
        # An optimizer that wraps or extends another one calls the hook twice.
        if not (last := self._preconditioned_gradient) or last[0]() is not first or last[1] != first._version:
            # The map of a layer that has had no forward pass is still on the CPU.
            for name, tensor in zip(layout.names, layout.tensors, strict=True):
                if name in self.preconditioner_factors and name not in gradients:
                    gradients[name] = torch.zeros_like(tensor)
            self.precondition_gradients(gradients)
            self._preconditioned_gradient = weakref.ref(first), first._version


def count_preconditioner_bytes(path: Path) -> int:
    """Returns the size of the part of a map's file that a member can download while it trains."""
    return sum(part.nbytes for key, part in load_file(path).items() if key.startswith(PRECONDITIONER_PREFIX))


def _read_entries(path: str | Path) -> dict[str, dict[str, torch.Tensor]]:
    entries: dict[str, dict[str, torch.Tensor]] = {}
    for key, part in load_file(path).items():
        name, _, part_name = key.rpartition(".")
        entries.setdefault(name, {})[part_name] = part
    return entries


def _store_plain_tensor(attribute: str, module: torch.nn.Module, state: dict[str, Any], prefix: str, _: Any) -> None:
    del state[f"{prefix}parametrizations.{attribute}.original"]
    state[prefix + attribute] = getattr(module, attribute).detach()


def _load_plain_tensor(
    tensor_map: TensorMap, attribute: str, module: torch.nn.Module, state: dict[str, Any], prefix: str, *_: Any
) -> None:
    if (plain := state.pop(prefix + attribute, None)) is not None:
        state[f"{prefix}parametrizations.{attribute}.original"] = tensor_map.invert_values(plain.float())
