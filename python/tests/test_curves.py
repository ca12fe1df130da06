"""The TensorBoard curves in a member directory."""

from types import SimpleNamespace

from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

from sparsemerge.training import contract_training


def test_point_count_has_a_limit_for_any_number_of_rounds(tmp_path, monkeypatch):
    monkeypatch.setattr(contract_training, "DENSE_CURVE_LENGTH", 64)
    curves = contract_training._Curves(SimpleNamespace(run_directory=tmp_path, losses={}), "run")
    for round_number in range(1, 20_000):
        curves.add_round(round_number, loss=1)
    curves.close()
    points = EventAccumulator(str(tmp_path / "tensorboard/run")).Reload().Scalars("train/loss")
    assert [point.step for point in points[:66]] == [*range(1, 65), 68, 72]
    assert len(points) <= 96
