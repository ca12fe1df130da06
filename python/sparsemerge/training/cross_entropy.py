"""The cross-entropy of a large vocabulary and its gradient, in one pass over the logits."""

import torch

# The temporary tensors of this many positions stay in the cache.
ROWS_PER_THREAD = 4


@torch.no_grad()
def sum_cross_entropy(
    logits: torch.Tensor, targets: torch.Tensor, scale: float, gradient: torch.Tensor | None = None
) -> torch.Tensor:
    """Returns `scale` times the summed loss of logits [position, class], and writes its gradient to `gradient`.

    A position with a negative target is ignored.
    """
    weights, targets = scale * (targets[:, None] >= 0), targets[:, None].clamp(min=0)
    losses = -logits.gather(1, targets).float()
    row_count = ROWS_PER_THREAD * torch.get_num_threads() if logits.is_cpu else len(logits)
    for start in range(0, len(logits), row_count):
        rows = slice(start, start + row_count)
        part = logits[rows].float()
        probabilities = part.softmax(1)
        # This is the log-sum-exp. Unlike the target's probability, the largest one cannot underflow.
        losses[rows] += part.amax(1, True) - probabilities.amax(1, True).log()
        if gradient is not None:
            probabilities.scatter_(1, targets[rows], probabilities.gather(1, targets[rows]) - 1)
            gradient[rows] = probabilities.mul_(weights[rows])
    return (losses * weights).sum()
