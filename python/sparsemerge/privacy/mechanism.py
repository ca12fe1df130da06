"""The sampled Gaussian mechanism of DP-SGD: Poisson sampling, clipping and noise."""

import ssl
from collections.abc import Callable, Sequence

import numpy
import torch

from sparsemerge.privacy.library import DPOptimizer

# Far below any gradient's norm, so every contract contributes a vector of this length. No threshold has
# to be tuned on private text.
CLIPPING_NORM = 1e-3
NOISE_CHUNK_LENGTH = 1 << 20

RandomBytes = Callable[[int], bytes]


def draw_uniform(count: int, random_bytes: RandomBytes) -> torch.Tensor:
    """Returns float64 values strictly between 0 and 1."""
    return torch.from_numpy(((numpy.frombuffer(random_bytes(8 * count), numpy.uint64) >> 12) + 0.5) * 2.0**-52)


class GaussianMechanism:
    """Sums clipped gradients for `parameters`, and adds noise.

    The default source is OpenSSL's generator. PyTorch's, which Opacus would use, is predictable and repeats its noise
    after a restart with the same seed.
    """

    def __init__(self, parameters: Sequence[torch.Tensor], random_bytes: RandomBytes = ssl.RAND_bytes) -> None:
        optimizer = torch.optim.SGD(parameters)
        self._clipper = DPOptimizer(optimizer, noise_multiplier=0, max_grad_norm=CLIPPING_NORM, expected_batch_size=1)
        self._parameters = self._clipper.params
        self._random_bytes = random_bytes

    def sample_indices(self, count: int, sample_rate: float) -> list[int]:
        """Returns each index below `count` with probability `sample_rate`."""
        return (draw_uniform(count, self._random_bytes) < sample_rate).nonzero().flatten().tolist()

    def add_gradients(self, gradients: Sequence[torch.Tensor]) -> None:
        """Adds one float32 tensor per parameter, whose first dimension indexes contracts. It may modify them."""
        for parameter, gradient in zip(self._parameters, gradients, strict=True):
            # A NaN would pass the clipping and reveal its contract.
            parameter.grad_sample = gradient.nan_to_num_(0, 0, 0)
        # CUDA's autocast would sum in 16 bits, which breaks the bound on one contract's effect.
        with torch.autocast(self._parameters[0].device.type, enabled=False):
            self._clipper.clip_and_accumulate()
        for parameter in self._parameters:
            parameter.grad_sample = None

    def release_gradients(self, noise_multiplier: float) -> None:
        """Sets each parameter's `grad` to the noisy sum of unit vectors, also after an empty batch."""
        for parameter in self._parameters:
            total = torch.zeros_like(parameter) if parameter.summed_grad is None else parameter.summed_grad
            parameter.grad, parameter.summed_grad = total.contiguous(), None
            for chunk in parameter.grad.view(-1).split(NOISE_CHUNK_LENGTH):
                noise = torch.special.ndtri(draw_uniform(len(chunk), self._random_bytes).to(chunk.device))
                # Rounding the float64 sum to float32 hides the gaps between the values that the noise can take.
                chunk.copy_(noise.mul_(noise_multiplier).add_(chunk, alpha=1 / CLIPPING_NORM))
