"""The simulator's modeled time, without a cluster."""

from pathlib import Path

import pytest
import torch
from tiny_models import VOCABULARY_SIZE, create_model

from sparsemerge.errors import SparsemergeError
from sparsemerge.simulation.clock import BaselineSchedule, MemberClock, RelativeCosts, RunClock
from sparsemerge.simulation.member_batching import Batch, BatchedTrainer
from sparsemerge.simulation.operation_counts import count_relative_costs
from sparsemerge.simulation.options import SimulationOptions
from sparsemerge.simulation.population import SimulatedMember
from sparsemerge.training.coordinate_map import CoordinateMap, TensorMap
from sparsemerge.training.kernels import pack_frozen_layers
from sparsemerge.training.layout import AdapterLayout
from sparsemerge.training.map_factors import compress_levels

# With this many parameters, the scaled link carries 1,000 bytes a second.
PARAMETER_COUNT = 64_000


def create_options(**values):
    return SimulationOptions(data=Path(), **values)


def test_untimed_round_with_two_bits_each_way_takes_93_seconds():
    clock = RunClock(create_options(), PARAMETER_COUNT, map_byte_count=50_000)
    clock.start_round(900, has_overlap=True)
    clock.finish_round(PARAMETER_COUNT // 4, PARAMETER_COUNT // 4)
    assert clock.elapsed_seconds == pytest.approx(93)


@pytest.mark.parametrize(
    ("has_overlap", "expected_times", "expected_seconds"),
    [(False, [(10, None)] * 3, 50 + 30 + 7 + 13 + 7), (True, [(10, 0), (10, 7), (13, 13)], 50 + 10 + 13 + 10)],
)
def test_run_is_charged_the_map_and_each_round(has_overlap, expected_times, expected_seconds):
    clock = RunClock(create_options(step_seconds=1), PARAMETER_COUNT, map_byte_count=50_000)
    for download_byte_count, expected in zip((5000, 11_000, 5000), expected_times, strict=True):
        assert clock.start_round(10, has_overlap) == expected
        clock.finish_round(1000, download_byte_count)
    assert clock.elapsed_seconds == pytest.approx(expected_seconds)


def test_preconditioner_delays_no_start_and_takes_half_of_the_link():
    clock = RunClock(create_options(step_seconds=1), PARAMETER_COUNT, 50_000, preconditioner_byte_count=15_000)
    times = []
    for _ in range(4):
        times.append((clock.elapsed_seconds, clock.preconditioner_seconds))
        clock.start_round(10, has_overlap=True)
        clock.finish_round(1000, 5000)
    assert times == [pytest.approx(pair) for pair in [(35, 15), (48, 8), (61, 1), (71, 0)]]


def test_member_spends_all_its_time_on_whole_steps_and_charges():
    clock, step_counts = MemberClock(12, RelativeCosts(map_multiplications=0.25, probe_pass=0.5, shrinkage=0.125)), []
    for _ in range(225):
        step_counts.append(clock.plan_steps(10, None).step_count)
        clock.charge_probes(step_counts[-1])
        if step_counts[-1]:
            clock.charge_shrinkage()
    assert set(step_counts) == {0, 1}
    assert (sum(step_counts), clock.map_multiplication_seconds, clock.probe_seconds) == (100, 300, 600)
    assert clock.shrinkage_seconds == 150


def test_member_moves_to_a_version_at_the_first_step_boundary_after_its_arrival():
    clock = MemberClock(4, RelativeCosts())
    # Steps end at 4, 8 | 12, 16, 20 | 24, 28 | 32, 36, 40, and versions arrive at 15, 29 and 35.
    schedules = [clock.plan_steps(10, arrival_seconds) for arrival_seconds in (0, 5, 9, 5)]
    assert [(item.step_count, item.overlap_step_count) for item in schedules] == [(2, 0), (3, 2), (2, 3), (3, 2)]
    assert [item.has_pending_start for item in schedules] == [False, False, False, True]


@pytest.mark.parametrize(
    ("has_overlap", "local_steps", "expected_round_count", "expected_step_count", "expected_overlap_share"),
    [(False, 16, 40, 192, 0), (True, 16, 61, 294, 32 / 60), (True, 1, 115, 294, 1)],
)
def test_baseline_fills_the_duration(
    has_overlap, local_steps, expected_round_count, expected_step_count, expected_overlap_share
):
    options = create_options(step_seconds=3.75, duration_seconds=3680, local_steps=local_steps)
    schedule, member = (
        BaselineSchedule.from_options(options, has_overlap),
        SimulatedMember(0, range(1), 1, 0.3, 1, False),
    )
    rounds = [schedule.plan_steps(member, number) for number in range(1, schedule.round_count + 1)]
    assert len(rounds) == expected_round_count
    assert sum(item.step_count for item in rounds) == expected_step_count
    overlap_share = sum(item.overlap_step_count for item in rounds) / expected_step_count
    assert overlap_share == pytest.approx(expected_overlap_share, abs=0.02)


def test_duration_below_one_baseline_round_is_refused():
    with pytest.raises(SparsemergeError, match="--duration-seconds is 39, but one round takes 40"):
        BaselineSchedule.from_options(create_options(step_seconds=1, duration_seconds=39), has_overlap=False)


def test_operation_counts_include_packed_layers_and_the_map(base_directory):
    model = create_model(base_directory)
    trainer = BatchedTrainer(model, layout := AdapterLayout(model))
    tokens = torch.randint(VOCABULARY_SIZE, (2, 33))
    arguments = trainer, Batch(tokens), tokens[:, 1:]
    plain = count_relative_costs(*arguments)
    assert plain.map_multiplications == 0
    assert 0.4 < plain.probe_pass < 0.55  # With frozen weights, the backward pass costs about one forward pass.
    pack_frozen_layers(model, torch.float32, 64)
    assert count_relative_costs(*arguments) == plain

    name, shape, costs = layout.names[0], layout.tensors[0].shape, []
    for vector_count in (4, 8):
        parts = torch.ones(shape[1]), torch.zeros(shape[1], vector_count), torch.zeros(vector_count)
        trainer.coordinate_map = CoordinateMap({name: TensorMap(name, shape, *parts)})
        costs.append(count_relative_costs(*arguments).map_multiplications)
    assert 0 < 2 * costs[0] == pytest.approx(costs[1])
    factors = compress_levels(torch.ones(8, shape[1], dtype=torch.int8))
    trainer.coordinate_map = CoordinateMap(trainer.coordinate_map.tensor_maps, {name: factors})
    assert count_relative_costs(*arguments).map_multiplications == pytest.approx(1.5 * costs[1])
