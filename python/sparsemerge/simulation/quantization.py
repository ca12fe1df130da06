"""The compression of the 2-bit DiLoCo baseline."""

import torch

# Two 16-bit magnitudes per block add 0.03 bits per value.
BLOCK_SIZE = 1024
LLOYD_ITERATION_COUNT = 2


class TwoBitChannel:
    """One direction of one link. It adds each delta's quantization error to the next delta."""

    def __init__(self) -> None:
        self._residual = torch.zeros(())

    def quantize_delta(self, delta: torch.Tensor) -> None:
        """Replaces each value in place with a sign and one of two magnitudes that are fitted to its block."""
        values = delta + self._residual
        magnitudes = torch.nn.functional.pad(values.abs(), (0, -len(values) % BLOCK_SIZE)).view(-1, BLOCK_SIZE)
        total = magnitudes.sum(1, keepdim=True)
        low = high = magnitudes.square().mean(1, keepdim=True).sqrt()
        for _ in range(LLOYD_ITERATION_COUNT):
            is_high = (magnitudes > (low + high) / 2).float()
            high_count, high_total = is_high.sum(1, keepdim=True), (magnitudes * is_high).sum(1, keepdim=True)
            low = (total - high_total) / (BLOCK_SIZE - high_count).clamp(min=1)
            high = high_total / high_count.clamp(min=1)
        torch.copysign(torch.lerp(low, high, is_high).flatten()[: len(values)], values, out=delta)
        self._residual = values.sub_(delta)
