"""The deltas of hostile members. Their unmodified agents clip each one to the round's bounds, so it is admitted."""

import torch

# Large enough that an update reaches both bounds, and that its signed statistics are far from the honest ones.
AMPLIFICATION = 100.0
# About reaches the norm bound. The residual still drains, so the updates do not repeat.
BOUNDED_AMPLIFICATION = 1.5
SPIKE_COUNT = 8
WIDE_SPIKE_FRACTION = 0.002


def apply_attack(attack: str, delta: torch.Tensor, run_seed: int, member_seed: int) -> None:
    """Replaces an honest delta in place. All members derive the same spike coordinates from `run_seed`."""
    match attack:
        case "flip":
            delta.mul_(-AMPLIFICATION)
        case "bounded-flip":
            delta.mul_(-BOUNDED_AMPLIFICATION)
        case "noise":
            deviation = AMPLIFICATION * delta.square().mean().sqrt().item()
            delta.normal_(0, deviation, generator=torch.Generator().manual_seed(member_seed))
        case "spike" | "wide-spike":
            count = SPIKE_COUNT if attack == "spike" else max(SPIKE_COUNT, int(WIDE_SPIKE_FRACTION * len(delta)))
            generator = torch.Generator().manual_seed(run_seed)
            height = AMPLIFICATION * delta.norm().item()
            indices = torch.randint(len(delta), (count,), generator=generator)
            signs = 2 * torch.randint(2, (count,), generator=generator) - 1
            delta.zero_()[indices] = height * signs
        case "empty":
            delta.zero_()
        case "inflate":
            delta.mul_(AMPLIFICATION**2)
        case "deflate":
            delta.div_(AMPLIFICATION**2)
