"""The part of a coordinate map that only multiplies gradients, and that a member can get while it trains."""

import copy

import pytest
import torch
from member_runs import TOKENS
from tiny_models import create_model

from sparsemerge.training import calibration, second_moments
from sparsemerge.training.coordinate_map import CoordinateMap, count_preconditioner_bytes
from sparsemerge.training.layout import AdapterLayout


class ExtendedSGD(torch.optim.SGD):
    def step(self):
        super().step()


def calibrate_map(model, factor_count, monkeypatch):
    for module in (calibration, second_moments):
        monkeypatch.setattr(module, "COORDINATE_FACTOR_COUNT", factor_count)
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
    model = create_model(base_directory, init_lora_weights=False)
    expected = compute_plain_step(model, calibrate_map(model, 999, monkeypatch))
    split_map = calibrate_map(model, 4, monkeypatch)
    assert compute_least_cosine(compute_plain_step(model, split_map, optimizer_class), expected) > 0.97
    assert compute_least_cosine(compute_plain_step(model, CoordinateMap(split_map.tensor_maps)), expected) < 0.9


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
