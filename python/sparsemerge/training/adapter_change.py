"""A member's unsubmitted change: the difference of its adapter from reference values on the same devices."""

import contextlib
import functools
import itertools
import math
from collections.abc import Iterator, Sequence

import torch
from torch._utils import _flatten_dense_tensors, _unflatten_dense_tensors

from sparsemerge.errors import SparsemergeError
from sparsemerge.training.singular_values import list_matrix_batches, shrink_matrices

# On a CPU, the operands of this many values stay in the cache. On a GPU, their kernels outlast their launches.
CPU_CHUNK_SIZE, GPU_CHUNK_SIZE = 2**19, 2**26
# The agent stores such levels in 2.6 bits each. Rounding delays 4% of a change's squared norm by one round.
LEVELS_PER_RMS = 1.4


class _Chunk:
    """Consecutive tensors of one dtype and device, and their flat reference values.

    Attributes:
        deferred: The part of the reference that has not been submitted.
        held_change: The flat change within AdapterChange.hold_change, once an operation has needed it.
        squared_norm: That of `held_change`, if it is known.
        is_stale: Whether the tensors lack a modification of `held_change` or of the reference.
    """

    def __init__(self, tensors: list[torch.Tensor]) -> None:
        self.tensors = tensors
        self.deferred: torch.Tensor | None = None
        self.held_change: torch.Tensor | None = None
        self.squared_norm: float | None = None
        self.is_holding = self.is_stale = False
        self.matrix_batches = list_matrix_batches([tensor.shape for tensor in tensors])
        self.set_reference(torch.cat([tensor.detach().flatten() for tensor in tensors]))

    def follow_device(self) -> "_Chunk":
        """Accelerate can move a model after its first round has begun."""
        if self.reference.device != self.tensors[0].device:
            self.set_reference(self.reference.to(self.tensors[0].device))
        return self

    def set_reference(self, values: torch.Tensor) -> None:
        self.reference = values
        vars(self).pop("parts", None)

    @functools.cached_property
    def parts(self) -> list[torch.Tensor]:
        """The reference values of each tensor."""
        return _unflatten_dense_tensors(self.reference, self.tensors)

    def compute_change(self) -> torch.Tensor:
        if self.held_change is not None:
            return self.held_change
        values = _flatten_dense_tensors(self.tensors)  # For a single tensor, it is a view.
        change = (values.sub_(self.reference) if len(self.tensors) > 1 else values - self.reference).float()
        self.held_change = change if self.is_holding else None
        return change

    def compute_squared_norm(self, change: torch.Tensor) -> float:
        """`change` is the result of compute_change."""
        squared_norm = change.dot(change).item() if self.squared_norm is None else self.squared_norm
        self.squared_norm = squared_norm if self.is_holding else None
        return squared_norm

    def modify_change(self) -> torch.Tensor:
        """Returns the held change, which the caller modifies in place."""
        assert self.is_holding
        change, self.squared_norm, self.is_stale = self.compute_change(), None, True
        return change

    def release_change(self) -> None:
        """Brings the tensors up to date, and drops the held change."""
        if self.is_stale:
            assert self.held_change is not None
            self.load_values(self.reference + self.held_change)
        self.held_change, self.squared_norm, self.is_stale = None, None, False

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

    @contextlib.contextmanager
    def hold_change(self) -> Iterator[None]:
        """Makes the methods share one flat copy of the change, so that the tensors are read and written only once.

        Within the context, only these methods may use the tensors.
        """
        chunks = [chunk for chunk in self._chunks if not chunk.is_holding]
        for chunk in chunks:
            chunk.is_holding = True
        try:
            yield
        finally:
            with torch.no_grad():
                for chunk in chunks:
                    chunk.is_holding = False
                    chunk.release_change()

    @torch.no_grad()
    def release_change(self) -> None:
        """Brings the tensors up to date within hold_change, so that the caller can use them until the next method."""
        for chunk in self._chunks:
            chunk.release_change()

    @torch.no_grad()
    def compute_rms(self) -> float:
        """Returns the root mean square of the change."""
        squared_norm = sum(chunk.compute_squared_norm(chunk.compute_change()) for chunk in self._chunks)
        return math.sqrt(squared_norm / sum(self._sizes))

    @torch.no_grad()
    def iterate_changes(self) -> Iterator[torch.Tensor]:
        """Yields the change in flat float32 parts."""
        for chunk in self._chunks:
            yield chunk.compute_change()

    @torch.no_grad()
    def scale_values(self, factor: float) -> None:
        """Multiplies the change by `factor`."""
        for chunk in self._chunks:
            if not chunk.reference.is_floating_point():  # The counter of batch normalization is an integer.
                continue
            if chunk.is_holding:
                chunk.modify_change().mul_(factor)
            else:
                torch._foreach_lerp_(chunk.tensors, chunk.parts, 1 - factor)

    @torch.no_grad()
    def shrink_singular_values(self, strength: float) -> None:
        """Applies singular_values.shrink_matrices to the change of each matrix."""
        with self.hold_change():
            for chunk in self._chunks:
                if chunk.matrix_batches:
                    change = chunk.modify_change()
                    shrink_matrices([change.as_strided(*arguments) for arguments in chunk.matrix_batches], strength)

    @torch.no_grad()
    def reset_values(self, start: torch.Tensor) -> None:
        """Sets the tensors and the reference to the flat vector `start`."""
        for chunk, values in zip(self._chunks, start.split(self._sizes), strict=True):
            chunk.release_change()
            chunk.reference.copy_(values)
            chunk.deferred = None
            torch._foreach_copy_(chunk.tensors, chunk.parts)

    @torch.no_grad()
    def rebase_change(self, start: torch.Tensor) -> None:
        """Makes the flat vector `start` the reference, and keeps the change. Later calls can modify `start`."""
        for chunk, values in zip(self._chunks, start.split(self._sizes), strict=True):
            if chunk.is_holding:
                chunk.compute_squared_norm(chunk.modify_change())  # The change is in the cache now.
            else:
                torch._foreach_sub_(chunk.tensors, chunk.parts)
            chunk.set_reference(values.to(chunk.reference))
            if chunk.deferred is not None:
                chunk.reference += chunk.deferred
            if not chunk.is_holding:
                torch._foreach_add_(chunk.tensors, chunk.parts)

    @torch.no_grad()
    def defer_change(self) -> None:
        """Starts a new change at zero. The tensors keep the old one, and restore_change adds it to the new one."""
        self.restore_change()
        for chunk in self._chunks:
            chunk.release_change()
            values = _flatten_dense_tensors(chunk.tensors)
            chunk.deferred = values - chunk.reference
            chunk.reference.copy_(values)

    @torch.no_grad()
    def restore_change(self) -> None:
        """Makes the change include all that was deferred."""
        for chunk in self._chunks:
            if chunk.deferred is not None:
                chunk.release_change()
                chunk.reference -= chunk.deferred
                chunk.deferred = None

    @contextlib.contextmanager
    def use_values(self, values: torch.Tensor | None = None) -> Iterator[None]:
        """Makes the tensors hold a flat vector, or by default the reference, until the context ends."""
        self.release_change()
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
        for chunk in self._chunks:
            squared_norm += chunk.compute_squared_norm(change := chunk.compute_change())
            minimum, maximum = change.aminmax()
            largest = max(largest, -minimum.item(), maximum.item())
        if not math.isfinite(squared_norm):
            raise SparsemergeError("local training gave NaN or infinity; check the data, the loss and the precision")
        return max(math.sqrt(squared_norm / sum(self._sizes)) / LEVELS_PER_RMS, largest / torch.iinfo(torch.int8).max)

    @torch.no_grad()
    def take_levels(self, level_value: float) -> list[torch.Tensor]:
        """Returns the change as int8 levels, which the agent can log, and keeps only its rounding error."""
        levels = []
        for chunk in self._chunks:
            change = chunk.compute_change()
            chunk.release_change()
            change.div_(level_value).round_()
            if chunk.reference.is_floating_point():
                chunk.reference.add_(change, alpha=level_value)
            levels.append(change.to(torch.int8).cpu())
        return levels

    @torch.no_grad()
    def _load_parts(self, parts: Sequence[torch.Tensor]) -> None:
        for chunk, values in zip(self._chunks, parts, strict=True):
            chunk.load_values(values)
