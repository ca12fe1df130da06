from unittest import mock

import pytest
from tiny_models import create_model

from sparsemerge.agent.client import Task
from sparsemerge.training import version_evaluation
from sparsemerge.training.version_evaluation import PAUSE_SCORE_COUNT, VersionEvaluator, choose_stride

ROUND_SECONDS, EVALUATION_SECONDS, VERSION_COUNT = 5, 1.5, 400


@pytest.fixture
def list_evaluated_versions(base_directory, monkeypatch):
    def run_evaluator(has_large_roster, regression_version=VERSION_COUNT, first_version=0):
        def compute_loss():
            clock.monotonic.return_value += EVALUATION_SECONDS
            return 4 - version / 1000 + 0.6 * (version >= regression_version)

        clock.monotonic.return_value = ROUND_SECONDS * first_version
        task = Task("", "train", "", first_version, "", "", 1, 1, "", "", 1, 0, 1)
        evaluator = VersionEvaluator(mock.Mock(), task, model, [], compute_loss, rehearsal, is_private=False)
        for version in range(first_version, VERSION_COUNT):
            clock.monotonic.return_value = ROUND_SECONDS * version
            if evaluator.is_due(version, has_large_roster):
                evaluator.evaluate_version(version)
        return list(evaluator.losses)

    model = create_model(base_directory)
    rehearsal = mock.Mock(**{"measure_damage.return_value": 0, "measure_loop_damage.return_value": 0})
    monkeypatch.setattr(version_evaluation, "time", clock := mock.Mock())
    return run_evaluator


def test_a_large_roster_evaluates_the_first_versions_and_half_of_the_later_ones(list_evaluated_versions):
    assert list_evaluated_versions(False) == [*range(8), *range(8, 64, 8), *range(64, VERSION_COUNT, 16)]
    assert list_evaluated_versions(True) == [*range(8), *range(16, 64, 16), *range(64, VERSION_COUNT, 32)]


def test_a_large_roster_reports_the_scores_for_a_pause_no_later(list_evaluated_versions):
    for regression_version in range(64, 129, 3):
        expected, actual = (
            [item for item in list_evaluated_versions(is_large, regression_version) if item >= regression_version]
            for is_large in (False, True)
        )
        assert actual[PAUSE_SCORE_COUNT - 1] <= expected[PAUSE_SCORE_COUNT - 1]
        assert actual[-3:] == expected[-3:]


def test_a_large_roster_that_restarts_after_a_regression_reports_no_later(list_evaluated_versions):
    expected, actual = (list_evaluated_versions(is_large, 64, first_version=70) for is_large in (False, True))
    assert actual[PAUSE_SCORE_COUNT - 1] <= expected[PAUSE_SCORE_COUNT - 1]
    assert actual[-1] - actual[-2] == 32


@pytest.mark.parametrize(
    ("evaluation_seconds", "round_count", "expected"),
    [(20, 36, [16, 32]), (5, 36, [4, 8, 16, 24, 32]), (20, 1000, list(range(64, 1000, 64))), (200, 36, [])],
)
def test_a_slow_member_evaluates_some_versions_of_a_short_run(evaluation_seconds, round_count, expected):
    strides = {
        version: choose_stride(version, evaluation_seconds, 16, round_count) for version in range(1, round_count)
    }
    assert [version for version, stride in strides.items() if version % stride == 0] == expected
