"""The deltas of hostile members. Their unmodified agents clip each one to the round's bounds, so it is admitted."""

import torch

# Large enough that an update reaches both bounds, and that its signed statistics are far from the honest ones.
AMPLIFICATION = 100.0
SPIKE_COUNT = 8


def apply_attack(attack: str, delta: torch.Tensor, run_seed: int, member_seed: int) -> None:
    """Replaces an honest delta in place. All members derive the same spike coordinates from `run_seed`."""
    match attack:
        case "flip":
            delta.mul_(-AMPLIFICATION)
        case "noise":
            deviation = AMPLIFICATION * delta.square().mean().sqrt().item()
            delta.normal_(0, deviation, generator=torch.Generator().manual_seed(member_seed))
        case "spike":
            height = AMPLIFICATION * delta.norm().item()
            indices = torch.randint(len(delta), (SPIKE_COUNT,), generator=torch.Generator().manual_seed(run_seed))
            delta.zero_()[indices] = height
        case "empty":
            delta.zero_()
        case "inflate":
            delta.mul_(AMPLIFICATION**2)
        case "deflate":
            delta.div_(AMPLIFICATION**2)
