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


def test_each_loss_is_written_once_also_that_of_an_earlier_version(tmp_path):
    member = SimpleNamespace(run_directory=tmp_path, losses={})
    curves = contract_training._Curves(member, "run")
    for losses in ({4: 1, 5: 1}, {}, {0: 1, 5: 2, 6: 1}):
        member.losses |= losses
        curves.add_round(1)
    curves.close()
    accumulator = EventAccumulator(str(tmp_path / "tensorboard/run"), purge_orphaned_data=False)
    assert [point.step for point in accumulator.Reload().Scalars("held_out/loss")] == [4, 5, 0, 6]
