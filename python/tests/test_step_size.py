import math

import pytest

from sparsemerge import SparsemergeError
from sparsemerge.training.step_size import LIMIT_RATIO, RateController

INITIAL_RATE, SET_POINT = 1e-3, 0.1


class RandomWalk:
    """A change whose divergence is `curvature` times its mean square."""

    def __init__(self, curvature):
        self.curvature, self.rms, self.measurement_count = curvature, 0.0, 0

    def compute_rms(self):
        return self.rms

    def measure_divergence(self):
        self.measurement_count += 1
        return self.curvature * self.rms**2

    def scale_values(self, factor):
        self.rms *= factor


def train_round(controller, curvature, step_count, step_per_rate=0.5, set_point=SET_POINT, divergence_per_token=0):
    change = RandomWalk(curvature)
    controller.start_round(INITIAL_RATE, set_point, divergence_per_token)
    for step in range(1, step_count + 1):
        change.rms = math.hypot(change.rms, step_per_rate * controller.learning_rate)
        controller.add_tokens(100)
        if step < step_count:
            controller.finish_step(change, step, step / step_count)
    controller.finish_round(change, step_count)
    return change


@pytest.mark.parametrize("curvature", [1e6, 1e10])
@pytest.mark.parametrize("step_count", [1, 40, 2000])
def test_no_round_exceeds_the_limit_and_the_rate_converges(curvature, step_count):
    controller = RateController()
    round_count = 16 + 600 // step_count
    divergences = [train_round(controller, curvature, step_count).measure_divergence() for _ in range(round_count)]
    assert max(divergences) <= 1.001 * LIMIT_RATIO * SET_POINT
    assert divergences[-1] == pytest.approx(SET_POINT, rel=0.01)


@pytest.mark.parametrize(("step_count", "expected"), [(32, 0.02), (128, 0.08), (512, SET_POINT)])
def test_the_set_point_grows_with_the_tokens_up_to_its_limit(step_count, expected):
    controller = RateController()
    changes = [train_round(controller, 1e6, step_count, divergence_per_token=0.02 / 3200) for _ in range(12)]
    assert changes[-1].measure_divergence() == pytest.approx(expected, rel=0.01)


def test_the_rate_rises_for_an_optimizer_with_small_steps():
    controller = RateController()
    changes = [train_round(controller, 1e5, 40, step_per_rate=0.001) for _ in range(20)]
    assert changes[-1].measure_divergence() == pytest.approx(SET_POINT, rel=0.01)


def test_the_change_is_limited_when_public_text_does_not_show_it():
    controller = RateController()
    assert max(train_round(controller, 0, 100).rms for _ in range(20)) == pytest.approx(10 * INITIAL_RATE)


def test_an_explicit_rate_is_neither_measured_nor_changed():
    change = train_round(RateController(), 1e10, 100, set_point=0)
    assert (change.measurement_count, change.rms) == (0, pytest.approx(5 * INITIAL_RATE))


def test_a_change_that_no_scale_brings_under_the_limit_becomes_negligible():
    controller, change = RateController(), RandomWalk(1)
    change.rms, change.measure_divergence = 1.0, lambda: 1.0
    controller.start_round(INITIAL_RATE, SET_POINT, gain=10)
    controller.finish_round(change, 1)
    assert 0 < change.rms < 0.01


@pytest.mark.parametrize(("gain", "expected_ratio"), [(1, 1.5), (6, 1), (12, 0.5)])
def test_the_limit_of_the_first_change_falls_with_the_gain(gain, expected_ratio):
    controller, change = RateController(), RandomWalk(1)
    change.rms = 1.0
    controller.start_round(INITIAL_RATE, SET_POINT, gain=gain)
    controller.finish_round(change, 1)
    assert change.measure_divergence() == pytest.approx(expected_ratio * SET_POINT)


def test_a_change_that_is_not_finite_is_an_error():
    with pytest.raises(SparsemergeError, match="NaN or infinity"):
        train_round(RateController(), 1, 1, step_per_rate=math.nan)
