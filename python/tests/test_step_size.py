import dataclasses
import math
import statistics

import pytest

from sparsemerge import SparsemergeError
from sparsemerge.agent.client import Task
from sparsemerge.training.singular_values import HALVING_RATIO
from sparsemerge.training.step_size import (
    LARGE_ROSTER_COUNT,
    LIMIT_RATIO,
    MEASUREMENT_INTERVAL,
    RateController,
    StepSizes,
)

INITIAL_RATE, DIVERGENCE_LIMIT, ROUND_CHANGE = 1e-3, 0.1, 2e-3
UNPLANNED = StepSizes(INITIAL_RATE, DIVERGENCE_LIMIT)
PLANNED = StepSizes(INITIAL_RATE, DIVERGENCE_LIMIT, ROUND_CHANGE)


class RandomWalk:
    """A change whose divergence is `curvature` times its mean square."""

    shrinkage_strength = 0

    def __init__(self, curvature):
        self.curvature, self.rms, self.measurement_count = curvature, 0.0, 0

    def compute_rms(self):
        return self.rms

    def measure_divergence(self):
        self.measurement_count += 1
        return self.curvature * self.rms**2

    def scale_values(self, factor):
        self.rms *= factor

    def shrink_singular_values(self, strength):
        self.shrinkage_strength = strength


def train_round(controller, curvature, step_count, step_per_rate=0.5):
    change = RandomWalk(curvature)
    for step in range(1, step_count + 1):
        change.rms = math.hypot(change.rms, step_per_rate * controller.learning_rate)
        controller.add_tokens(100)
        if step < step_count:
            controller.finish_step(change, step, step / step_count)
    controller.finish_round(change, step_count)
    return change


@pytest.mark.parametrize("curvature", [1e6, 1e10])
@pytest.mark.parametrize("step_count", [1, 40, 2000])
def test_a_sensitive_model_stays_near_the_divergence_limit(curvature, step_count):
    controller = RateController(PLANNED)
    divergences = [train_round(controller, curvature, step_count).measure_divergence() for _ in range(20)]
    assert divergences[0] <= 1.001 * DIVERGENCE_LIMIT
    assert max(divergences) <= 1.001 * LIMIT_RATIO**2 * DIVERGENCE_LIMIT
    assert divergences[-1] == pytest.approx(DIVERGENCE_LIMIT, rel=0.01)


@pytest.mark.parametrize("step_per_rate", [0.001, 0.5, 1000])
@pytest.mark.parametrize("step_count", [1, 40, 2000])
def test_any_optimizer_and_step_count_reach_the_planned_change(step_count, step_per_rate):
    controller = RateController(PLANNED)
    sizes = [train_round(controller, 100, step_count, step_per_rate).rms for _ in range(40)]
    assert max(sizes) <= 1.001 * LIMIT_RATIO * ROUND_CHANGE
    assert sizes[-1] == pytest.approx(ROUND_CHANGE, rel=0.01)


@pytest.mark.parametrize(("step_count", "expected_share"), [(1, 0.25), (15, math.sqrt(0.5)), (1500, 0.995)])
def test_few_tokens_get_a_smaller_change(step_count, expected_share):
    controller = RateController(StepSizes(INITIAL_RATE, DIVERGENCE_LIMIT, ROUND_CHANGE, noise_tokens=1500))
    changes = [train_round(controller, 100, step_count) for _ in range(20)]
    assert changes[-1].rms == pytest.approx(expected_share * ROUND_CHANGE, rel=0.01)


def test_without_a_plan_the_change_is_limited_when_public_text_does_not_show_it():
    controller = RateController(UNPLANNED)
    assert max(train_round(controller, 0, 100).rms for _ in range(20)) == pytest.approx(10 * INITIAL_RATE, rel=0.01)


@pytest.mark.parametrize("step_count", [1, 3, 640])
def test_the_divergence_is_measured_once_per_interval_however_short_the_rounds(step_count):
    controller, round_count = RateController(PLANNED), 30 * MEASUREMENT_INTERVAL // step_count
    assert 30 <= sum(train_round(controller, 100, step_count).measurement_count for _ in range(round_count)) <= 34


def test_a_first_step_far_above_the_plan_is_measured_once():
    change = train_round(RateController(PLANNED), 100, 1, step_per_rate=100)
    assert (change.measurement_count, change.rms) == (1, pytest.approx(ROUND_CHANGE))


def test_an_explicit_rate_is_neither_measured_nor_changed():
    change = train_round(RateController(StepSizes(INITIAL_RATE)), 1e10, 100)
    assert (change.measurement_count, change.rms) == (0, pytest.approx(5 * INITIAL_RATE))


@pytest.mark.parametrize("divergence", [1.0, math.nan])
def test_a_change_that_no_scale_brings_under_the_limit_becomes_negligible(divergence):
    controller, change = RateController(StepSizes(1, DIVERGENCE_LIMIT)), RandomWalk(1)
    change.rms, change.measure_divergence = 1.0, lambda: divergence
    controller.finish_round(change, 1)
    assert 0 < change.rms < 0.0101


def test_a_change_that_is_not_finite_is_an_error():
    with pytest.raises(SparsemergeError, match="NaN or infinity"):
        train_round(RateController(PLANNED), 1, 1, step_per_rate=math.nan)


def list_data_weights(epoch_count, roster_count=100, round_count=1000, task_type=None, sizes=PLANNED):
    """Returns the factor of each round's change, for a member that makes `epoch_count` passes in the run."""
    controller, data_weights = RateController(task_type=task_type, parameter_count=1_000_000), []
    for number in range(1, round_count + 1):
        change = RandomWalk(0)
        change.rms = INITIAL_RATE / 2
        controller.sizes = dataclasses.replace(
            sizes, round=number, remaining_rounds=round_count - number + 1, roster_count=roster_count
        )
        controller.add_tokens(100)
        controller.finish_round(change, 1, epoch_count * number / round_count)
        assert change.rms == pytest.approx(controller.data_weight * INITIAL_RATE / 2)
        data_weights.append(controller.data_weight)
    return data_weights


@pytest.mark.parametrize("sizes", [PLANNED, UNPLANNED])
@pytest.mark.parametrize("epoch_count", [4, 50, 200])
@pytest.mark.parametrize(
    ("roster_count", "task_type", "expected_total"),
    [(3, None, 1 / 3), (20, None, 0.9), (400, None, 1.5), (3, "SEQ_CLS", 2)],
)
def test_later_passes_share_a_fixed_weight_evenly(sizes, epoch_count, roster_count, task_type, expected_total):
    data_weights = list_data_weights(epoch_count, roster_count, task_type=task_type, sizes=sizes)
    epoch_length = 1000 // epoch_count
    later_weight = expected_total / (epoch_count - 1)
    assert data_weights == pytest.approx([1] * epoch_length + [later_weight] * (1000 - epoch_length))


@pytest.mark.parametrize("epoch_count", [0, 0.9, 2.4])
def test_a_few_passes_have_the_full_weight(epoch_count):
    assert set(list_data_weights(epoch_count)) == {1}


def test_a_member_with_almost_no_data_learns_in_the_first_rounds_and_never_submits_zero():
    assert list_data_weights(1e6, round_count=8000) == [1] * 4 + [0.001] * 7996


def test_an_explicit_rate_is_not_lowered_for_repeated_data():
    assert set(list_data_weights(50, sizes=StepSizes(INITIAL_RATE))) == {1}


@pytest.mark.parametrize(
    ("round_count", "remaining_count", "expected_number"),
    [(500, 497, 4), (0, 497, 300), (400, 497, 300), (5000, 497, 300)],
    ids=["after empty rounds", "new duration", "shortened", "extended"],
)
def test_round_number_omits_empty_rounds(round_count, remaining_count, expected_number):
    task = Task("", "train", "", 299, "", "", 300, 1, "", "", 1, 0, INITIAL_RATE)
    task = dataclasses.replace(task, rounds=round_count, remaining_rounds=remaining_count)
    sizes = StepSizes.from_task(task)
    assert (sizes.round, sizes.remaining_rounds) == (expected_number, remaining_count)


@pytest.mark.parametrize(("round_number", "expected_strength"), [(0, 0), (1, 1), (100_000, 1)])
def test_dominant_directions_are_damped_throughout_a_long_run(round_number, expected_strength):
    controller = RateController(dataclasses.replace(PLANNED, round=round_number))
    assert train_round(controller, 100, 1).shrinkage_strength == expected_strength


def test_damping_falls_with_the_progress():
    task = Task("", "train", "", 0, "", "", 1, 1, "", "", 1, 0, INITIAL_RATE, local_divergence=0.1, progress=0.5)
    assert 0 < train_round(RateController(StepSizes.from_task(task)), 100, 1).shrinkage_strength < 0.5


@pytest.mark.parametrize("progress", [0, 0.3, 0.6, 0.9, 1])
def test_a_large_roster_shrinks_fewer_changes_and_damps_their_mean_as_much(progress):
    def compute_mean_factor(strengths):
        return statistics.mean((HALVING_RATIO + item) / (HALVING_RATIO + item * HALVING_RATIO) for item in strengths)

    def list_strengths(roster_count):
        sizes = dataclasses.replace(PLANNED, round=1, progress=progress, roster_count=roster_count)
        return [
            train_round(RateController(sizes), 100, 1, 0.3 + index / 1e5).shrinkage_strength for index in range(4000)
        ]

    expected, actual = list_strengths(LARGE_ROSTER_COUNT - 1), list_strengths(LARGE_ROSTER_COUNT)
    assert set(expected) == {(1 - progress) ** 2}
    assert set(actual) <= {0, 1}
    assert compute_mean_factor(actual) == pytest.approx(compute_mean_factor(expected), abs=0.01)


@pytest.mark.parametrize(
    ("sizes", "curvature", "expected_steps"),
    [(PLANNED, 100, [1, 16, 256]), (PLANNED, 1e10, [1, 4, 16, 64, 128, 192, 256]), (UNPLANNED, 100, None)],
)
def test_a_large_roster_measures_less_only_while_the_planned_change_is_within_the_limit(
    sizes, curvature, expected_steps
):
    def list_measured_steps(roster_count):
        controller = RateController(dataclasses.replace(sizes, roster_count=roster_count))
        return [step for step in range(1, 300) if train_round(controller, curvature, 1).measurement_count]

    assert list_measured_steps(LARGE_ROSTER_COUNT) == (expected_steps or list_measured_steps(1))
