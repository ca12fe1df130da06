"""The compact form of a whitening: integer levels of the factors F, where the second moment is I + F.T @ F."""

import math
import zlib

import torch

# This over the square root of the width is the value of one level. Rounding then adds a third of the identity's
# eigenvalue to each factor, in a random direction, so the larger factors get more bits (journal/compact-map.md).
FACTOR_STEP = 2
# zlib then starts a new Huffman table every 4,096 levels, which follows the falling size of the factors.
MEMORY_LEVEL = 6
# This many factors of a tensor define the run's coordinates. The others only precondition its gradient.
COORDINATE_FACTOR_COUNT = 16


def quantize_factors(factors: torch.Tensor) -> torch.Tensor:
    """Returns the int8 levels of factors [count, width]."""
    return (factors * (math.sqrt(factors.shape[1]) / FACTOR_STEP)).round().clamp(-127, 127).to(torch.int8)


def restore_factors(levels: torch.Tensor) -> torch.Tensor:
    """Returns the float64 factors that `levels` stand for."""
    return levels.double() * (FACTOR_STEP / math.sqrt(levels.shape[1]))


def expand_levels(levels: torch.Tensor, is_root: bool = True) -> tuple[torch.Tensor, torch.Tensor]:
    """Returns V and c, such that I + V diag(c) V.T is the inverse of the second moment, or of its square root."""
    factors = restore_factors(levels)
    eigenvalues, rotation = torch.linalg.eigh(factors @ factors.T)
    roots = (1 + eigenvalues).sqrt()
    return (factors.T @ rotation).float(), (-1 / (roots * (roots + is_root))).float()


def compress_levels(levels: torch.Tensor) -> torch.Tensor:
    """Returns the zlib stream of `levels` as a uint8 tensor."""
    compressor = zlib.compressobj(memLevel=MEMORY_LEVEL, strategy=zlib.Z_HUFFMAN_ONLY)
    content = compressor.compress(levels.numpy().tobytes()) + compressor.flush()
    return torch.frombuffer(bytearray(content), dtype=torch.uint8)


def decompress_levels(content: torch.Tensor, width: int) -> torch.Tensor:
    """Inverts compress_levels."""
    return torch.frombuffer(bytearray(zlib.decompress(content.numpy().tobytes())), dtype=torch.int8).view(-1, width)
