"""The part of a coordinate map that only multiplies gradients, and that a member can get while it trains."""

import copy

import pytest
import torch
from member_runs import TOKENS
from tiny_models import create_model

from sparsemerge.training import calibration, second_moments
from sparsemerge.training.coordinate_map import CoordinateMap, TensorMap, count_preconditioner_bytes
from sparsemerge.training.layout import AdapterLayout
from sparsemerge.training.map_factors import PRECONDITIONER_STEP, compress_levels


class ExtendedSGD(torch.optim.SGD):
    def step(self):
        super().step()


def calibrate_map(model, factor_count, monkeypatch):
    monkeypatch.setattr(second_moments, "COORDINATE_FACTOR_COUNT", factor_count)
    torch.manual_seed(0)
    tokens = torch.randint(model.config.vocab_size, (64, 32))
    return calibration.calibrate_coordinates(model, AdapterLayout(model), tokens).coordinate_map


def compute_plain_step(model, coordinate_map, optimizer_class=torch.optim.SGD):
    """Returns the change of each plain tensor in one step whose gradient is accumulated over two passes."""
    layout = AdapterLayout(model := copy.deepcopy(model).eval())
    start = layout.get_values()
    layout.load_values(coordinate_map.invert_values(layout, start))
    with coordinate_map.attach_to_model(model, layout):
        for tokens in TOKENS.chunk(2):
            model(tokens, labels=tokens).loss.backward()
        torch.optim.SGD([torch.zeros(1)]).step()  # Another model's optimizer changes nothing.
        optimizer_class(layout.tensors, 1.0).step()
    return (layout.get_values() - start).split(layout.sizes)


def compute_least_cosine(steps, expected_steps):
    return min(torch.cosine_similarity(*pair, dim=0, eps=0) for pair in zip(steps, expected_steps, strict=True))


@pytest.mark.parametrize("batch_size", [1, 2**16])
@pytest.mark.parametrize("optimizer_class", [torch.optim.SGD, ExtendedSGD])
def test_step_has_the_direction_of_one_in_fully_whitened_coordinates(
    base_directory, monkeypatch, optimizer_class, batch_size
):
    monkeypatch.setattr("sparsemerge.training.preconditioner.CPU_BATCH_SIZE", batch_size)
    for module in ("second_moments", "coordinate_map"):  # Both maps then have the same levels.
        monkeypatch.setattr(f"sparsemerge.training.{module}.COORDINATE_STEP", PRECONDITIONER_STEP)
    model = create_model(base_directory, init_lora_weights=False)
    expected = compute_plain_step(model, calibrate_map(model, 999, monkeypatch))
    split_map = calibrate_map(model, 4, monkeypatch)
    assert compute_least_cosine(compute_plain_step(model, split_map, optimizer_class), expected) > 0.97
    assert compute_least_cosine(compute_plain_step(model, CoordinateMap(split_map.tensor_maps)), expected) < 0.9


def test_gradient_is_multiplied_as_the_file_format_defines():
    torch.manual_seed(0)
    levels, gradient = torch.randint(-9, 10, (3, 16), dtype=torch.int8), torch.randn(2, 16)
    factors = levels / 16**0.5
    expected = gradient @ torch.linalg.inv(torch.eye(16) + factors.T @ factors)
    tensor_maps = {"lora_A": TensorMap.from_scale("lora_A", gradient.shape, 1.0)}
    CoordinateMap(tensor_maps, {"lora_A": compress_levels(levels)}).precondition_gradients({"lora_A": gradient})
    torch.testing.assert_close(gradient, expected)


def test_file_whose_end_has_not_arrived_gives_the_same_coordinates(base_directory, monkeypatch, tmp_path):
    model = create_model(base_directory, init_lora_weights=False)
    (complete_map := calibrate_map(model, 4, monkeypatch)).write_file(tmp_path / "complete")
    content, byte_count = (tmp_path / "complete").read_bytes(), count_preconditioner_bytes(tmp_path / "complete")
    assert b'"__metadata__":{"format_version":"4"}' in content
    (tmp_path / "head").write_bytes(content[:-byte_count] + bytes(byte_count))

    coordinate_map = CoordinateMap.read_file(tmp_path / "head", AdapterLayout(model))
    expected = compute_plain_step(model, CoordinateMap(complete_map.tensor_maps))
    torch.testing.assert_close(compute_plain_step(model, coordinate_map), expected)
    coordinate_map.read_preconditioner(tmp_path / "complete")
    torch.testing.assert_close(compute_plain_step(model, coordinate_map), compute_plain_step(model, complete_map))
