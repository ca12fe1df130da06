import pytest
import torch

from sparsemerge.training.singular_values import HALVING_RATIO, MAXIMUM_RANK, shrink_singular_values


@pytest.mark.parametrize("strength", [1, 0.25, 0])
@pytest.mark.parametrize("shape", [(32, 128), (128, 32), (1, 40), (8, 8), (MAXIMUM_RANK, 300)])
def test_each_matrix_keeps_its_singular_vectors_at_any_scale(shape, strength):
    torch.manual_seed(1)
    sizes = 1e-9, 1, 1e6
    starts = [size * torch.randn(shape) for size in sizes]
    changes = [size * (torch.randn(shape) + torch.randn(shape[0], 1) * torch.randn(shape[1])) for size in sizes]
    tensors = [torch.nn.Parameter(start + change) for start, change in zip(starts, changes, strict=True)]
    shrink_singular_values(zip(tensors, starts, strict=True), strength)
    for size, tensor, start, change in zip(sizes, tensors, starts, changes, strict=True):
        left, values, right = torch.linalg.svd(change / size, full_matrices=False)
        factors = (HALVING_RATIO + strength) / (HALVING_RATIO + strength * values.square() / values.square().mean())
        torch.testing.assert_close((tensor - start) / size, left * values * factors @ right, atol=1e-4, rtol=0)


def test_vectors_whole_layers_and_matrices_without_a_change_keep_their_values():
    torch.manual_seed(1)
    tensors = [torch.randn(9), torch.randn(MAXIMUM_RANK + 1, MAXIMUM_RANK + 1), torch.randn(4, 9)]
    expected = [tensor.clone() for tensor in tensors]
    shrink_singular_values(zip(tensors, [0 * tensors[0], 0 * tensors[1], expected[2]], strict=True))
    assert all(map(torch.equal, tensors, expected))


@pytest.mark.parametrize("dtype", [torch.float32, torch.float64, torch.bfloat16, torch.float16])
@pytest.mark.parametrize("has_autocast", [False, True])
def test_shrinkage_is_computed_in_float32_for_any_dtype_and_under_autocast(dtype, has_autocast):
    start = torch.randn(8, 64)
    tensor = (start + 1e-3 * torch.randn(8, 64)).to(dtype)
    expected = tensor.to(torch.float32, copy=True)
    shrink_singular_values([(expected, start)])
    with torch.autocast("cpu", torch.bfloat16, enabled=has_autocast):
        shrink_singular_values([(tensor, start)])
    assert torch.equal(tensor, expected.to(dtype))
