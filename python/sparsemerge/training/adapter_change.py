"""A member's unsubmitted change: the difference of its adapter from reference values on the same devices."""

import contextlib
import itertools
import math
from collections.abc import Iterator, Sequence

import torch
from torch._utils import _flatten_dense_tensors, _unflatten_dense_tensors

from sparsemerge.errors import SparsemergeError

# On a CPU, the operands of this many values stay in the cache. On a GPU, their kernels outlast their launches.
CPU_CHUNK_SIZE, GPU_CHUNK_SIZE = 2**19, 2**26
# The agent stores such levels in 2.6 bits each. Rounding delays 4% of a change's squared norm by one round.
LEVELS_PER_RMS = 1.4


class _Chunk:
    """Consecutive tensors of one dtype and device, and their flat reference values."""

    def __init__(self, tensors: list[torch.Tensor]) -> None:
        self.tensors = tensors
        self.deferred: torch.Tensor | None = None  # The part of the reference that has not been submitted.
        self._set_reference(torch.cat([tensor.detach().flatten() for tensor in tensors]))

    def follow_device(self) -> "_Chunk":
        """Accelerate can move a model after its first round has begun."""
        if self.reference.device != self.tensors[0].device:
            self._set_reference(self.reference.to(self.tensors[0].device))
        return self

    def _set_reference(self, values: torch.Tensor) -> None:
        self.reference, self.parts = values, _unflatten_dense_tensors(values, self.tensors)

    def compute_change(self) -> torch.Tensor:
        return (_flatten_dense_tensors(self.tensors) - self.reference).float()

    def load_values(self, values: torch.Tensor) -> None:
        torch._foreach_copy_(self.tensors, _unflatten_dense_tensors(values.to(self.reference), self.tensors))


class AdapterChange:
    """Starts at zero. Each method takes a few operations per chunk of tensors, and none per tensor."""

    def __init__(self, tensors: Sequence[torch.Tensor]) -> None:
        def get_chunk_key(entry: tuple[torch.Tensor, int]) -> object:
            tensor, end = entry
            return tensor.dtype, tensor.device, end // (CPU_CHUNK_SIZE if tensor.is_cpu else GPU_CHUNK_SIZE)

        entries = zip(tensors, itertools.accumulate(tensor.numel() for tensor in tensors), strict=True)
        groups = itertools.groupby(entries, get_chunk_key)
        self._stored_chunks = [_Chunk([tensor for tensor, _ in group]) for _, group in groups]
        self._sizes = [len(chunk.reference) for chunk in self._chunks]

    @property
    def _chunks(self) -> list[_Chunk]:
        return [chunk.follow_device() for chunk in self._stored_chunks]

    def list_pairs(self) -> list[tuple[torch.Tensor, torch.Tensor]]:
        """Returns each tensor with its reference values."""
        return [pair for chunk in self._chunks for pair in zip(chunk.tensors, chunk.parts, strict=True)]

    @torch.no_grad()
    def compute_rms(self) -> float:
        """Returns the root mean square of the change."""
        return math.sqrt(sum(change.dot(change).item() for change in self.iterate_changes()) / sum(self._sizes))

    @torch.no_grad()
    def iterate_changes(self) -> Iterator[torch.Tensor]:
        """Yields the change in flat float32 parts."""
        for chunk in self._chunks:
            yield chunk.compute_change()

    @torch.no_grad()
    def scale_values(self, factor: float) -> None:
        """Multiplies the change by `factor`."""
        for chunk in self._chunks:
            if chunk.reference.is_floating_point():  # The counter of batch normalization is an integer.
                torch._foreach_lerp_(chunk.tensors, chunk.parts, 1 - factor)

    @torch.no_grad()
    def reset_values(self, start: torch.Tensor) -> None:
        """Sets the tensors and the reference to the flat vector `start`."""
        for chunk, values in zip(self._chunks, start.split(self._sizes), strict=True):
            chunk.reference.copy_(values)
            chunk.deferred = None
            torch._foreach_copy_(chunk.tensors, chunk.parts)

    @torch.no_grad()
    def rebase_change(self, start: torch.Tensor) -> None:
        """Sets the reference to the flat vector `start`, and keeps the change."""
        for chunk, values in zip(self._chunks, start.split(self._sizes), strict=True):
            torch._foreach_sub_(chunk.tensors, chunk.parts)
            chunk.reference.copy_(values)
            if chunk.deferred is not None:
                chunk.reference += chunk.deferred
            torch._foreach_add_(chunk.tensors, chunk.parts)

    @torch.no_grad()
    def defer_change(self) -> None:
        """Starts a new change at zero. The tensors keep the old one, and restore_change adds it to the new one."""
        self.restore_change()
        for chunk in self._chunks:
            values = _flatten_dense_tensors(chunk.tensors)
            chunk.deferred = values - chunk.reference
            chunk.reference.copy_(values)

    def restore_change(self) -> None:
        """Makes the change include all that was deferred."""
        for chunk in self._chunks:
            if chunk.deferred is not None:
                chunk.reference -= chunk.deferred
                chunk.deferred = None

    @contextlib.contextmanager
    def use_values(self, values: torch.Tensor | None = None) -> Iterator[None]:
        """Makes the tensors hold a flat vector, or by default the reference, until the context ends."""
        parts = [chunk.reference for chunk in self._chunks] if values is None else values.split(self._sizes)
        with torch.no_grad():
            trained = [_flatten_dense_tensors(chunk.tensors).clone() for chunk in self._chunks]
        try:
            self._load_parts(parts)
            yield
        finally:
            self._load_parts(trained)

    @torch.no_grad()
    def measure_level(self) -> float:
        """Returns the value of one int8 level of the change, which is 0 only if nothing has changed."""
        squared_norm = largest = 0.0
        for change in self.iterate_changes():
            chunk_square, chunk_largest = torch.stack([change.dot(change), change.abs_().max()]).tolist()
            squared_norm, largest = squared_norm + chunk_square, max(largest, chunk_largest)
        if not math.isfinite(squared_norm):
            raise SparsemergeError("local training gave NaN or infinity; check the data, the loss and the precision")
        return max(math.sqrt(squared_norm / sum(self._sizes)) / LEVELS_PER_RMS, largest / torch.iinfo(torch.int8).max)

    @torch.no_grad()
    def take_levels(self, level_value: float) -> list[torch.Tensor]:
        """Returns the change as int8 levels, which the agent can log, and keeps only its rounding error."""
        levels = []
        for chunk in self._chunks:
            change = chunk.compute_change().div_(level_value).round_()
            if chunk.reference.is_floating_point():
                chunk.reference.add_(change, alpha=level_value)
            levels.append(change.to(torch.int8).cpu())
        return levels

    @torch.no_grad()
    def _load_parts(self, parts: Sequence[torch.Tensor]) -> None:
        for chunk, values in zip(self._chunks, parts, strict=True):
            chunk.load_values(values)
