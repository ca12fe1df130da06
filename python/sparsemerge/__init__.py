"""Federated LoRA fine-tuning. This package trains; the `sparsemerge` binary selects, signs and sends the updates."""

import importlib
from typing import TYPE_CHECKING, Any

import huggingface_hub.constants

from sparsemerge.errors import RevokedError, RunReplacedError, SparsemergeError, UndecidedResultError

if TYPE_CHECKING:
    from sparsemerge.hugging_face import train
    from sparsemerge.initial_adapter import save_initial_adapter
    from sparsemerge.member import Member, Round
    from sparsemerge.training.private_training import PrivateTraining

__all__ = [
    "Member",
    "PrivateTraining",
    "RevokedError",
    "Round",
    "RunReplacedError",
    "SparsemergeError",
    "UndecidedResultError",
    "save_initial_adapter",
    "train",
]

# These import PyTorch, which a process that only reads documents does not need.
_LAZY_MODULES = {
    "Member": "member",
    "PrivateTraining": "training.private_training",
    "Round": "member",
    "save_initial_adapter": "initial_adapter",
    "train": "hugging_face",
}

# The environment variable of this name has no effect once huggingface_hub is imported.
huggingface_hub.constants.HF_HUB_DISABLE_TELEMETRY = True


def __getattr__(name: str) -> Any:
    if name not in _LAZY_MODULES:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(importlib.import_module(f"{__name__}.{_LAZY_MODULES[name]}"), name)
