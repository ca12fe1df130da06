"""Raw little-endian float32 files, the format in which the agent and the trainer exchange tensors."""

import os
from pathlib import Path

import torch

from sparsemerge.errors import SparsemergeError


def read_tensor(path: Path, destination: torch.Tensor) -> torch.Tensor:
    """Fills and returns `destination`, a contiguous float32 CPU tensor with the size of the file."""
    with path.open("rb") as file:
        byte_count = os.fstat(file.fileno()).st_size
        if byte_count != destination.nbytes:
            raise SparsemergeError(f"{path} has {byte_count} bytes, expected {destination.nbytes}")
        file.readinto(destination.numpy().data)
    return destination


def write_tensor(path: Path, values: torch.Tensor) -> None:
    """Writes a contiguous float32 CPU tensor to a file that only its owner can read."""
    with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as file:
        file.write(values.numpy().data)
