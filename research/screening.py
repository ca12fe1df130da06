"""Candidate screening statistics. The rule that judges them is internal/learning/screening."""

import torch
from torch import Tensor


def measure_agreement(saved: Tensor, indices: Tensor, levels: Tensor, parameter_count: int) -> dict[str, list[float]]:
    """Return, for each saved member, means over its entries of three comparisons with the other members.

    "margin" is the number of other members with the same sign minus that with the opposite sign, "sign" is the sign of
    that margin, and "overlap" is the number of other members with an entry at the same index.
    """
    signs = levels.sign()
    zeros = torch.zeros(parameter_count, device=signs.device)
    votes = zeros.index_add(0, indices.flatten(), signs.flatten())
    counts = zeros.index_add(0, indices.flatten(), signs.abs().flatten())
    margins = (votes[indices] - signs) * signs
    entry_counts = signs.abs().sum(1)
    totals = {"sign": margins.sign(), "margin": margins, "overlap": (counts[indices] - 1) * signs.abs()}
    means = {name: values.sum(1) / entry_counts.clamp(min=1) for name, values in totals.items()}
    columns = {"member": saved, "entries": entry_counts, **means}
    return {name: [round(value, 3) for value in column.tolist()] for name, column in columns.items()}
