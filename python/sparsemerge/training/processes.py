"""Lets the processes of torchrun act as one member. Without a process group, every function acts locally."""

import contextlib
import datetime
import functools
import os
from collections.abc import Callable, Iterator, Sequence
from typing import Any, TypeVar

import torch
from torch import distributed

from sparsemerge.agent.client import Vector
from sparsemerge.errors import SparsemergeError

Result = TypeVar("Result")

# The other processes wait for as long as the main process waits for a round.
WAIT_TIMEOUT = datetime.timedelta(days=3650)
ARRIVAL_KEY = "sparsemerge/main-process"


def get_rank() -> int:
    """Returns this process's index. Process 0 is the main process, which alone talks to the agent."""
    return distributed.get_rank() if count_processes() > 1 else 0


def count_processes() -> int:
    """Returns the size of the default process group."""
    return distributed.get_world_size() if distributed.is_available() and distributed.is_initialized() else 1


@contextlib.contextmanager
def join_process_group() -> Iterator[None]:
    """Initializes the default process group if torchrun or Accelerate started several processes."""
    if int(os.environ.get("WORLD_SIZE", 1)) == 1:
        yield
        return
    # The main process may read excluded files for hours first. The group keeps its default timeout, which ends a hang.
    store, rank, process_count = next(distributed.rendezvous("env://", timeout=WAIT_TIMEOUT))
    if rank == 0:
        store.set(ARRIVAL_KEY, "arrived")
    store.wait([ARRIVAL_KEY], WAIT_TIMEOUT)
    backend = "cpu:gloo,cuda:nccl" if torch.cuda.is_available() else "gloo"
    distributed.init_process_group(backend, store=store, rank=rank, world_size=process_count)
    yield
    # A referenced group keeps its threads. One that frees a tensor during the interpreter's exit aborts the process.
    _get_control_group.cache_clear()
    distributed.destroy_process_group()


def run_on_main(function: Callable[[], Result]) -> Result:
    """Calls `function` in the main process once all have arrived. Each process gets its result or its error."""
    if count_processes() == 1:
        return function()
    group = _get_control_group(distributed.group.WORLD)
    distributed.barrier(group)
    outcome: list[Any] = [None, None]
    if get_rank() == 0:
        try:
            outcome[0] = function()
        except (SparsemergeError, OSError) as error:
            outcome[1] = error
    distributed.broadcast_object_list(outcome, src=0, group=group)
    if outcome[1]:
        raise outcome[1]
    return outcome[0]


def broadcast_tensor(tensor: torch.Tensor) -> torch.Tensor:
    """Fills a CPU tensor with the main process's values, and returns it."""
    if count_processes() > 1:
        distributed.broadcast(tensor, src=0, group=_get_control_group(distributed.group.WORLD))
    return tensor


def share_vectors(get_vectors: Callable[[], dict[str, Vector]]) -> dict[str, tuple[int, torch.Tensor]]:
    """Calls `get_vectors` in the main process. Each process gets the version and the values of each vector."""
    vectors = {}

    def describe_vectors() -> dict[str, tuple[int, int]]:
        vectors.update(get_vectors())
        return {name: (vector.version, vector.values.size) for name, vector in vectors.items()}

    return {
        name: (version, broadcast_tensor(torch.empty(size) if get_rank() else torch.from_numpy(vectors[name].values)))
        for name, (version, size) in run_on_main(describe_vectors).items()
    }


def sum_number(value: float) -> float:
    """Returns the sum of `value` over the processes."""
    if count_processes() == 1:
        return value
    total = torch.tensor(value, dtype=torch.float64)
    distributed.all_reduce(total, group=_get_control_group(distributed.group.WORLD))
    return total.item()


def sum_gradients(parameters: Sequence[torch.Tensor], loss: torch.Tensor) -> None:
    """Replaces the parameters' gradients, and `loss`, by their sums over the processes."""
    if count_processes() == 1:
        return
    tensors = [loss]
    for parameter in parameters:
        if parameter.grad is None:  # Such as an expert to which this process routed no token.
            parameter.grad = torch.zeros_like(parameter)
        tensors.append(parameter.grad)
    total = torch.cat([tensor.flatten() for tensor in tensors])
    distributed.all_reduce(total)
    for tensor, part in zip(tensors, total.split([tensor.numel() for tensor in tensors]), strict=True):
        tensor.copy_(part.view_as(tensor))


@functools.cache
def _get_control_group(default_group: object) -> Any:
    return distributed.new_group(backend="gloo", timeout=WAIT_TIMEOUT)
