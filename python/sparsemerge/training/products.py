"""Matrix products through the fastest library for their device and dtype."""

import platform

import torch

# For float32, torch.mm calls MKL, which reaches less than half of oneDNN's speed on AMD processors.
USES_ONEDNN = torch.backends.mkldnn.is_available() and platform.machine() == "x86_64"


def compute_product(inputs: torch.Tensor, weight: torch.Tensor, addend: torch.Tensor | None = None) -> torch.Tensor:
    """Returns inputs @ weight.T + addend in the dtype of `inputs`. The sum is stored in `addend`."""
    if weight.dtype != inputs.dtype:
        weight = weight.to(inputs.dtype)
    if not inputs.numel():  # An expert may get no token, and oneDNN refuses empty matrices.
        return inputs.new_zeros(len(inputs), len(weight)) if addend is None else addend
    if weight.is_mkldnn or (USES_ONEDNN and inputs.is_cpu and inputs.dtype == torch.float32):
        product = torch.ops.mkldnn._linear_pointwise.default(inputs, weight, None, "none", [], "")
        return product if addend is None else addend.add_(product)  # oneDNN's fused addition is slower.
    return inputs.mm(weight.T) if addend is None else addend.addmm_(inputs, weight.T)
