import contextlib
import random

import pytest
import torch

from sparsemerge.training import adapter_change
from sparsemerge.training.adapter_change import AdapterChange
from sparsemerge.training.singular_values import HALVING_RATIO

LAYER_SHAPES = [(4, 12), (12, 4), (4, 12), (7,), (4, 20), (3, 3), (2, 3, 2)]


def flatten_tensors(tensors):
    return torch.cat([tensor.detach().flatten() for tensor in tensors]).double()


def shrink_by_svd(values, shapes, strength):
    for part, shape in zip(values.split([shape.numel() for shape in shapes]), shapes, strict=True):
        if len(shape) == 2:
            left, sizes, right = torch.linalg.svd(part.view(shape), full_matrices=False)
            sizes *= (HALVING_RATIO + strength) / (HALVING_RATIO + strength * sizes.square() / sizes.square().mean())
            part.copy_((left * sizes @ right).flatten())


@pytest.mark.parametrize("chunk_size", [1, 150, 10_000])
@pytest.mark.parametrize("seed", range(20))
def test_any_sequence_of_operations_equals_arithmetic_on_flat_vectors(monkeypatch, seed, chunk_size):
    monkeypatch.setattr(adapter_change, "CPU_CHUNK_SIZE", chunk_size)
    generator = random.Random(torch.manual_seed(seed).initial_seed())
    shapes = generator.sample(LAYER_SHAPES, 5) * 3 + generator.choices(LAYER_SHAPES, k=seed % 3)
    tensors = [torch.nn.Parameter(torch.randn(shape)) for shape in shapes]
    change, reference = AdapterChange(tensors), flatten_tensors(tensors)
    expected, deferred = torch.zeros_like(reference), torch.zeros_like(reference)
    for _ in range(8):
        for tensor in tensors:
            tensor.data += torch.randn(tensor.shape)
        expected = flatten_tensors(tensors) - reference - deferred
        with change.hold_change() if generator.random() < 0.7 else contextlib.nullcontext():
            for operation in generator.sample(["rebase", "scale", "shrink", "restore", "use", "measure"], 4):
                if operation == "rebase":
                    reference = (start := torch.randn(len(reference))).double()
                    change.rebase_change(start)
                elif operation == "scale":
                    change.scale_values(0.7)
                    expected *= 0.7
                elif operation == "shrink":
                    change.shrink_singular_values(0.5)
                    shrink_by_svd(expected, [tensor.shape for tensor in tensors], 0.5)
                elif operation == "restore":
                    change.restore_change()
                    expected, deferred = expected + deferred, 0 * deferred
                elif operation == "use":
                    with change.use_values():
                        torch.testing.assert_close(flatten_tensors(tensors), reference + deferred, atol=2e-4, rtol=0)
                else:
                    assert change.compute_rms() == pytest.approx(expected.square().mean().sqrt().item(), rel=1e-4)
            if generator.random() < 0.3:
                change.defer_change()
                expected, deferred = 0 * expected, deferred + expected
            else:
                level_value = change.measure_level()
                submitted = level_value * torch.cat(change.take_levels(level_value)).double()
                torch.testing.assert_close(submitted, expected, atol=0.501 * level_value, rtol=0)
                reference, expected = reference + submitted, expected - submitted
        torch.testing.assert_close(flatten_tensors(tensors), reference + deferred + expected, atol=2e-4, rtol=0)
        torch.testing.assert_close(torch.cat(list(change.iterate_changes())).double(), expected, atol=2e-4, rtol=0)
