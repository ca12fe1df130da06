"""The cross-entropy of a large vocabulary and its gradient, in one pass over the logits."""

from typing import Any

import torch

# The temporary tensors of this many positions stay in the cache.
ROWS_PER_THREAD = 4
# On a GPU, the two float32 temporary tensors of a chunk take 1 GiB, and its kernels outlast their launches.
GPU_CHUNK_SIZE = 2**27


def sum_cross_entropy(logits: torch.Tensor, targets: torch.Tensor, scale: float) -> torch.Tensor:
    """Returns `scale` times the summed loss of logits [position, class], and backpropagates it if they require that.

    A position with a negative target is ignored. The gradient overwrites `logits`, the largest tensor of a pass.
    """
    loss = _CrossEntropy.apply(logits, targets, scale)
    if loss.requires_grad:
        loss.backward()
    return loss.detach()


class _CrossEntropy(torch.autograd.Function):
    """The root of a backward pass, so its incoming gradient is 1."""

    @staticmethod
    def forward(context: Any, logits: torch.Tensor, targets: torch.Tensor, scale: float) -> torch.Tensor:
        weights, targets = scale * (targets[:, None] >= 0), targets[:, None].clamp(min=0)
        losses = -logits.gather(1, targets).float()
        row_count = ROWS_PER_THREAD * torch.get_num_threads() if logits.is_cpu else GPU_CHUNK_SIZE // logits.shape[1]
        context.gradient = gradient = logits.detach()
        for start in range(0, len(logits), row_count):
            rows = slice(start, start + row_count)
            part = logits[rows].float()
            probabilities = part.softmax(1)
            # This is the log-sum-exp. Unlike the target's probability, the largest one cannot underflow.
            losses[rows] += part.amax(1, True) - probabilities.amax(1, True).log()
            if context.needs_input_grad[0]:
                probabilities.scatter_(1, targets[rows], probabilities.gather(1, targets[rows]) - 1)
                torch.mul(probabilities, weights[rows], out=gradient[rows])
        return (losses * weights).sum()

    @staticmethod
    def backward(context: Any, _: torch.Tensor) -> tuple[torch.Tensor, None, None]:
        return vars(context).pop("gradient"), None, None
