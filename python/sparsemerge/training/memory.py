"""Fits the activations of a training pass into the machine's memory."""

import functools
import logging
import math
import weakref
from collections.abc import Sequence

import psutil
import torch
import torch.utils.checkpoint
from peft import PeftModel

from sparsemerge.container_limits import read_free_bytes
from sparsemerge.training.calibration import count_map_bytes
from sparsemerge.training.hardware import release_memory
from sparsemerge.training.kernels import list_packable_layers, pack_frozen_layers
from sparsemerge.training.layout import AdapterLayout
from sparsemerge.training.models import list_blocks
from sparsemerge.training.processes import count_processes

logger = logging.getLogger(__name__)

# Allocated after the model: the gradient, two AdamW moments, the mapped weights and their gradient, the reference
# vector, a prefetched start point and version, the trained values during an evaluation, and four copies in the agent.
ADAPTER_COPY_COUNT = 13
# Resident bytes per byte of stored activations or of logits, with the fragmentation of glibc's heap.
ACTIVATION_OVERHEAD = 2
# Packed weights are optional, so they leave most of the remaining memory to other programs.
PACKED_MEMORY_SHARE = 0.25


def fit_passes(model: PeftModel, tokens: torch.Tensor, batch_size: int) -> int:
    """Returns how many sequences like `tokens` fit in a CPU pass, up to `batch_size`.

    If none fits, it checkpoints. If memory remains after `batch_size` sequences, it packs the frozen layers.
    """
    activation_bytes = ACTIVATION_OVERHEAD * measure_activations(model, tokens)
    sequence_bytes = activation_bytes + count_logit_bytes(model, tokens)
    sequence_count = (count_available_bytes() / count_processes() - count_reserved_bytes(model)) / sequence_bytes
    if sequence_count < 1:
        blocks = list_blocks(model)
        selected = blocks[: math.ceil((1 - sequence_count) * sequence_bytes / activation_bytes * len(blocks))]
        enable_checkpointing(selected)
        logger.info("memory is short, so %d of %d layers recompute their activations", len(selected), len(blocks))
    dtype = model.get_input_embeddings().weight.dtype
    packed_bytes = 2 * dtype.itemsize * sum(layer.weight.numel() for layer in list_packable_layers(model, dtype))
    if packed_bytes <= PACKED_MEMORY_SHARE * (sequence_count - batch_size) * sequence_bytes:
        pack_frozen_layers(model, dtype, batch_size * tokens.numel())
    return max(1, min(batch_size, int(sequence_count)))


def count_logit_bytes(model: PeftModel, tokens: torch.Tensor) -> int:
    """Returns the memory of the logits of `tokens` and of their gradient. With a large vocabulary it dominates."""
    with torch.no_grad():
        position_bytes = model(input_ids=tokens[:1, :2]).logits[0, 0].nbytes
    return ACTIVATION_OVERHEAD * 2 * position_bytes * tokens.numel()


def count_reserved_bytes(model: PeftModel) -> int:
    """Returns the memory that the rounds allocate for copies of the adapter and for its coordinate map."""
    layout = AdapterLayout(model)
    return ADAPTER_COPY_COUNT * 4 * layout.parameter_count + count_map_bytes(model, layout)


def enable_checkpointing(blocks: Sequence[torch.nn.Module]) -> None:
    """Recomputes the blocks' activations in the backward pass. The switch of transformers would enable dropout."""
    for block in blocks:
        if getattr(block.forward, "func", None) is not torch.utils.checkpoint.checkpoint:
            block.forward = functools.partial(torch.utils.checkpoint.checkpoint, block.forward, use_reentrant=False)


def measure_activations(model: torch.nn.Module, tokens: torch.Tensor) -> int:
    """Returns the bytes that a forward pass stores for the backward pass, without storing them."""
    storages = weakref.WeakSet(parameter.untyped_storage() for parameter in model.parameters())
    byte_count = 0

    def count_tensor(tensor: torch.Tensor) -> None:
        nonlocal byte_count
        if (storage := tensor.untyped_storage()) not in storages:
            storages.add(storage)
            byte_count += storage.nbytes()

    with torch.autograd.graph.saved_tensors_hooks(count_tensor, lambda packed: packed):
        model(input_ids=tokens)
    return byte_count


def count_available_bytes() -> int:
    """Returns what this process can allocate without evicting its memory-mapped weights and libraries."""
    release_memory()
    free_bytes = int(min(psutil.virtual_memory().available, read_free_bytes()))
    return free_bytes - getattr(psutil.Process().memory_info(), "shared", 0)
