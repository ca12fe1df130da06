"""Maps the parameters of a PEFT model to the run's flat float32 vector."""

from collections.abc import Iterator
from typing import Any

import torch
from peft import PeftModel, get_peft_model_state_dict

from sparsemerge.errors import SparsemergeError

# Marks the tensors of a run that has a coordinate map, so that a client without one fails to match them.
MAPPED_SUFFIX = ".mapped"


class AdapterLayout:
    """The active adapter's tensors, sorted by their names in a saved adapter_model.safetensors.

    Args:
        model: A PEFT model with one active adapter, of any name.
        expected_tensors: The `tensors` of a run's specification. A different layout raises SparsemergeError.
    """

    def __init__(self, model: PeftModel, expected_tensors: list[dict[str, Any]] | None = None) -> None:
        if not isinstance(model, PeftModel):
            raise SparsemergeError(f"model is a {type(model).__name__}, expected the result of peft.get_peft_model")
        if len(model.active_adapters) != 1:
            raise SparsemergeError(f"model has the active adapters {model.active_adapters}; select one by set_adapter")
        state = model.state_dict(keep_vars=True)
        saved = get_peft_model_state_dict(model, state, model.active_adapters[0], save_embedding_layers=False)
        if expected_tensors is not None:
            expected_shapes = {
                tensor["name"].removesuffix(MAPPED_SUFFIX): tensor["shape"] for tensor in expected_tensors
            }
            if expected_shapes.keys() - saved.keys():  # save_pretrained can include the base model's embeddings.
                saved = get_peft_model_state_dict(model, state, model.active_adapters[0], save_embedding_layers=True)
            _check_shapes({name: list(tensor.shape) for name, tensor in saved.items()}, expected_shapes)
        _check_no_shared_memory(saved)

        model_names = {id(tensor): name for name, tensor in state.items()}
        self.names: list[str] = sorted(saved)
        self.tensors: list[torch.Tensor] = [saved[name] for name in self.names]
        if derived := [name for name in self.names if id(saved[name]) not in model_names]:
            raise SparsemergeError(f"the adapter saves {derived[0]}, which is not a tensor of the model; use LoRA")
        self.model_names = [model_names[id(tensor)] for tensor in self.tensors]
        self.sizes = [tensor.numel() for tensor in self.tensors]
        self.parameter_count = sum(self.sizes)

    def split_values(self, values: torch.Tensor) -> Iterator[tuple[torch.Tensor, torch.Tensor]]:
        """Pairs each model tensor with its view of `values`. Leading dimensions of `values` are preserved."""
        for tensor, part in zip(self.tensors, values.split(self.sizes, dim=-1), strict=True):
            yield tensor, part.view(values.shape[:-1] + tensor.shape)

    @torch.no_grad()
    def load_values(self, values: torch.Tensor) -> None:
        """Copies a flat vector into the model, rounding it to each tensor's dtype."""
        for tensor, part in self.split_values(values):
            tensor.copy_(part)

    def get_values(self) -> torch.Tensor:
        """Returns the model's adapter as a flat float32 CPU vector."""
        return torch.cat([tensor.detach().flatten().float().cpu() for tensor in self.tensors])


def _check_no_shared_memory(tensors: dict[str, torch.Tensor]) -> None:
    """Two names of one tensor would be merged separately, and their difference would be reported as learning."""
    names: dict[int, str] = {}
    for name, tensor in tensors.items():
        if tensor.requires_grad and tensor.data_ptr() and names.setdefault(tensor.data_ptr(), name) != name:
            raise SparsemergeError(
                f"the trainable tensors {names[tensor.data_ptr()]} and {name} are tied, which is not supported; "
                "create the adapter with ensure_weight_tying=False"
            )


def _check_shapes(shapes: dict[str, list[int]], expected_shapes: dict[str, list[int]]) -> None:
    names = sorted(name for name in {*shapes, *expected_shapes} if shapes.get(name) != expected_shapes.get(name))
    if names:
        raise SparsemergeError(
            f"the adapter layout differs from the run's in {len(names)} tensors; the first is {names[0]}, which is "
            f"{shapes.get(names[0], 'absent')} here and {expected_shapes.get(names[0], 'absent')} in the run. "
            "Build the model with the run's r, target_modules and modules_to_save (Member.get_adapter_config)"
        )
