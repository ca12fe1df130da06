"""Removes a parametrization from one module, and not from its copies."""

import torch
from torch.nn.utils import parametrize


def remove_parametrization(module: torch.nn.Module, name: str) -> None:
    """Restores the tensor `name` without its parametrization. PyTorch changes a class that deep copies share."""
    shared_class = type(module)
    module.__class__ = type(shared_class.__name__, shared_class.__bases__, dict(vars(shared_class)))
    parametrize.remove_parametrizations(module, name, leave_parametrized=False)
