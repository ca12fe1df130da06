"""The compact form of a whitening: integer levels of the factors F, where the second moment is I + F.T @ F."""

import math
import zlib

import torch

# A step over the square root of the width is the value of one level, so the larger factors get more bits. Rounding a
# factor raises one whitened eigenvalue to 1.8 at step 2, and to 1.3 at step 1 (journal/preconditioner-precision.md).
COORDINATE_STEP, PRECONDITIONER_STEP = 2, 1
# zlib then starts a new Huffman table every 4,096 levels, which follows the falling size of the factors.
MEMORY_LEVEL = 6
# This many factors of a tensor define the run's coordinates. The others only precondition its gradient.
COORDINATE_FACTOR_COUNT = 16


def quantize_factors(factors: torch.Tensor, step: float) -> torch.Tensor:
    """Returns the int8 levels of factors [count, width]."""
    return (factors * (math.sqrt(factors.shape[1]) / step)).round().clamp(-127, 127).to(torch.int8)


def expand_levels(levels: torch.Tensor, step: float, is_root: bool = True) -> tuple[torch.Tensor, torch.Tensor]:
    """Returns V and c, such that I + V diag(c) V.T is the inverse of the second moment, or of its square root."""
    factors = levels.double() * (step / math.sqrt(levels.shape[1]))
    eigenvalues, rotation = torch.linalg.eigh(factors @ factors.T)
    roots = (1 + eigenvalues).sqrt()
    return (factors.T @ rotation).float(), (-1 / (roots * (roots + is_root))).float()


def multiply_root(rows: torch.Tensor, levels: torch.Tensor, step: float) -> torch.Tensor:
    """Returns `rows` times the inverse square root of the second moment."""
    vectors, coefficients = expand_levels(levels, step)
    return rows + (rows @ vectors * coefficients) @ vectors.T


def compress_levels(levels: torch.Tensor) -> torch.Tensor:
    """Returns the zlib stream of `levels` as a uint8 tensor."""
    compressor = zlib.compressobj(memLevel=MEMORY_LEVEL, strategy=zlib.Z_HUFFMAN_ONLY)
    content = compressor.compress(levels.numpy().tobytes()) + compressor.flush()
    return torch.frombuffer(bytearray(content), dtype=torch.uint8)


def decompress_levels(content: torch.Tensor, width: int) -> torch.Tensor:
    """Inverts compress_levels."""
    return torch.frombuffer(bytearray(zlib.decompress(content.numpy().tobytes())), dtype=torch.int8).view(-1, width)
