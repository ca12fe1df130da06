"""Raw little-endian float32 files, the format in which the agent and the trainer exchange tensors."""

import os
from collections.abc import Iterable
from pathlib import Path

import numpy
import torch

from sparsemerge.errors import SparsemergeError


def read_tensor(path: Path, destination: torch.Tensor) -> torch.Tensor:
    """Fills and returns `destination`, a contiguous float32 CPU tensor with the size of the file."""
    with path.open("rb") as file:
        _check_size(path, os.fstat(file.fileno()).st_size, destination.numel())
        file.readinto(destination.numpy().data)
    return destination


def map_tensor(path: Path, element_count: int) -> torch.Tensor:
    """Returns a copy-on-write memory map of the file, which needs no memory besides the page cache."""
    _check_size(path, path.stat().st_size, element_count)
    return torch.from_numpy(numpy.memmap(path, numpy.float32, mode="c"))


def write_tensor(path: Path, values: torch.Tensor) -> None:
    """Writes a contiguous float32 CPU tensor to a file that only its owner can read."""
    write_tensors(path, [values])


def write_tensors(path: Path, parts: Iterable[torch.Tensor]) -> None:
    """Writes the concatenation of `parts` as write_tensor does."""
    with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as file:
        file.writelines(part.numpy().data for part in parts)


def _check_size(path: Path, byte_count: int, element_count: int) -> None:
    if byte_count != (expected := element_count * torch.float32.itemsize):
        raise SparsemergeError(f"{path} has {byte_count} bytes, expected {expected}")
