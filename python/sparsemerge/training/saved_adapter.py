"""Reads a saved PEFT adapter as a flat vector."""

from pathlib import Path

import torch
from safetensors.torch import load_file

from sparsemerge.training.coordinate_map import FILE_NAME, CoordinateMap
from sparsemerge.training.layout import AdapterLayout


def read_plain_values(directory: Path, layout: AdapterLayout) -> torch.Tensor:
    """Returns the directory's PEFT tensors as a flat float32 vector."""
    tensors = load_file(directory / "adapter_model.safetensors")
    return torch.cat([tensors.pop(name).flatten().float() for name in layout.names])


def read_coordinate_map(directory: Path, layout: AdapterLayout) -> CoordinateMap:
    """Returns the directory's map, or the identity if it has none."""
    path = directory / FILE_NAME
    return CoordinateMap.read_file(path, layout) if path.exists() else CoordinateMap({})
