"""Pipelined rounds of the plain loop, against a real agent and a real cluster."""

import collections
import dataclasses
import itertools
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import numpy
import pytest
import torch
from consortium import wait_until
from member_runs import check_equal_logits, compute_loss, load_export, start_run
from tiny_models import create_model

import sparsemerge
from sparsemerge.agent.client import AgentClient
from sparsemerge.errors import ContractWithdrawnError
from sparsemerge.training.adapter_change import AdapterChange
from sparsemerge.training.layout import AdapterLayout
from sparsemerge.training.version_evaluation import choose_stride

STEP_CHANGE = 2**-13
SETTINGS = {
    "local_steps": 0,
    "overlap": "true",
    "training_seconds": 0.5,
    "learning.learning_rate": 1e-3,
}


@pytest.fixture(name="deltas")
def record_deltas(monkeypatch):
    """The step count and the delta of each accepted submission."""
    recorded, submit_delta = [], AgentClient.submit_delta

    def record_delta(client, task, step_count, scale, **fields):
        values = numpy.fromfile(task.result_path, numpy.int8 if scale else numpy.float32) * (scale or 1)
        submit_delta(client, task, step_count, scale=scale, **fields)
        recorded.append((step_count, values))

    monkeypatch.setattr(AgentClient, "submit_delta", record_delta)
    return recorded


def get_output_factor(model):
    return next(parameter for name, parameter in model.named_parameters() if "lora_B" in name)


def iterate_steps(member, model, **options):
    """Adds STEP_CHANGE to one tensor in each step, and yields the round and that tensor before the step."""
    parameter = get_output_factor(model)
    for current_round in member.iterate_rounds(model, evaluate=lambda: compute_loss(model), **options):
        for _ in current_round.iterate_steps():
            yield current_round, parameter
            parameter.data += STEP_CHANGE
            time.sleep(0.02)


def test_every_step_is_submitted_once_while_the_weights_follow_the_versions(consortium, base_directory, deltas):
    model = create_model(base_directory)
    with sparsemerge.Member(start_run(consortium, model, base_directory, rounds=5, **SETTINGS)) as member:
        steps = iterate_steps(member, model)
        weights = [parameter.detach().clone() for current_round, parameter in steps if current_round.number <= 5]

    assert sum(step_count for step_count, _ in deltas) == len(weights)
    for step_count, delta in deltas:
        assert delta[delta != 0] == pytest.approx(step_count * STEP_CHANGE, abs=3 * STEP_CHANGE, rel=0.2)
    total = sum(delta for _, delta in deltas)
    assert total[total != 0].tolist() == pytest.approx([len(weights) * STEP_CHANGE] * weights[0].numel(), rel=1e-3)
    assert not all(torch.allclose(after, before + STEP_CHANGE) for before, after in itertools.pairwise(weights))
    check_equal_logits(model, load_export(consortium, base_directory))
    assert {point["version"] for point in consortium.get_run()["losses"]} == member.losses.keys() >= {0, 5}


def test_agent_gets_the_weight_of_repeated_data_and_gives_the_progress(consortium, base_directory, monkeypatch):
    recorded, submit_delta = [], AgentClient.submit_delta

    def record_delta(client, task, step_count, data_weight, **fields):
        submit_delta(client, task, step_count, data_weight=data_weight, **fields)
        recorded.append((data_weight, task.progress))

    monkeypatch.setattr(AgentClient, "submit_delta", record_delta)
    model = create_model(base_directory)
    with sparsemerge.Member(start_run(consortium, model, base_directory, rounds=8, local_steps=1)) as member:
        for current_round in member.iterate_rounds(model):
            for _ in current_round.iterate_steps():
                get_output_factor(model).data += STEP_CHANGE
            current_round.epoch_count = current_round.number / 4

    data_weights, progresses = zip(*recorded, strict=True)
    assert data_weights == pytest.approx([1] * 4 + [1 / 3] * 4)
    assert progresses == pytest.approx([index / 8 for index in range(8)])


def read_scheduled_time():
    """Returns the monotonic time, less this thread's waits for a processor if the kernel reports them."""
    path = Path("/proc/thread-self/schedstat")
    return time.monotonic() - (int(path.read_text().split()[1]) / 1e9 if path.exists() else 0)


def test_training_outlasts_a_stopped_agent_for_a_bounded_time(consortium, base_directory, deltas):
    model = create_model(base_directory)
    directory = start_run(consortium, model, base_directory, rounds=3, **SETTINGS)
    agent = consortium.start_process("agent", consortium.binary, "member", "agent", "--directory", directory)
    wait_until((directory / "agent.address").exists)
    first_round_times, later_times, round_start_times = [], [], {}

    def resume_agent():
        """Returns the start times of the steps after round 1 that preceded the resumption."""
        try:
            wait_until(lambda: later_times)  # Round 2 must not wait for the agent.
            time.sleep(5.5)
            return later_times.copy()
        finally:
            agent.send_signal(signal.SIGCONT)

    with ThreadPoolExecutor() as executor, sparsemerge.Member(directory) as member:
        for current_round, _ in iterate_steps(member, model):
            if not first_round_times:
                agent.send_signal(signal.SIGSTOP)
                resumption = executor.submit(resume_agent)
            round_start_times.setdefault(current_round.number, read_scheduled_time())
            (first_round_times if current_round.number == 1 else later_times).append(time.monotonic())

    overlap_times = resumption.result()
    first_time, second_time, *_ = round_start_times.values()
    assert second_time - first_time < 4, "round 2 waited for the agent"
    # The process can be descheduled between the last check of the time and the start of the last step.
    assert all(step_time - overlap_times[0] < 3.5 for step_time in overlap_times[:-1])
    assert deltas[0][0] == len(first_round_times)
    assert sum(step_count for step_count, _ in deltas[1:]) >= len(overlap_times)


def test_discarded_delta_also_drops_the_training_after_it(consortium, base_directory, deltas):
    model = create_model(base_directory)
    with sparsemerge.Member(start_run(consortium, model, base_directory, rounds=2, **SETTINGS)) as member:
        marked_rounds = []
        for current_round, parameter in iterate_steps(member, model):
            if not marked_rounds:
                (member.directory / "discard-residual").touch()
            if len(marked_rounds) < 2 and current_round not in marked_rounds:
                marked_rounds.append(current_round)
                parameter.data -= 1

    assert len(deltas) == 2
    assert min(delta.min() for _, delta in deltas) > -0.1


@pytest.mark.parametrize("is_discarded", [False, True])
def test_next_delta_includes_a_standby_round_unless_that_was_discarded(
    consortium, base_directory, deltas, monkeypatch, is_discarded
):
    def get_standby_task(client, previous, *modes):
        if not previous or previous.round != 2:
            task = get_task(client, previous, *modes)
            return task and dataclasses.replace(task, standby=task.round == 2 and not standby_tasks)
        if standby_tasks:
            return get_task(client, previous, *modes)
        standby_tasks.append(previous)
        if is_discarded:
            (client.member_directory / "discard-residual").touch()
            return get_task(client, previous, *modes)
        return dataclasses.replace(previous, standby=False)  # A cluster would not close a round without this member.

    get_task, standby_tasks, step_counts = AgentClient.get_task, [], collections.Counter()
    monkeypatch.setattr(AgentClient, "get_task", get_standby_task)
    model = create_model(base_directory)
    directory = start_run(consortium, model, base_directory, rounds=3, deadline_seconds=10, **SETTINGS)
    with sparsemerge.Member(directory) as member:
        for current_round, parameter in iterate_steps(member, model, rewinds_data=True):
            step_counts[current_round] += 1
            if len(step_counts) == 2 and step_counts[current_round] == 1:
                parameter.data -= 1

    _, standby_count, next_count, *_ = step_counts.values()
    assert deltas[1][0] == next_count + (0 if is_discarded else standby_count)
    assert (deltas[1][1].min() < -0.9) != is_discarded


@pytest.mark.parametrize("stale_task_index", [0, 1])
def test_training_continues_if_a_task_names_a_deleted_map(consortium, base_directory, monkeypatch, stale_task_index):
    def get_stale_task(client, *arguments):
        if (task := get_task(client, *arguments)) and next(task_indices) == stale_task_index:
            return dataclasses.replace(task, coordinate_map_path=task.coordinate_map_path + ".deleted")
        return task

    get_task, task_indices, model = AgentClient.get_task, itertools.count(), create_model(base_directory)
    monkeypatch.setattr(AgentClient, "get_task", get_stale_task)
    with sparsemerge.Member(start_run(consortium, model, base_directory, rounds=3, **SETTINGS)) as member:
        list(iterate_steps(member, model))
    check_equal_logits(model, load_export(consortium, base_directory))


def test_leaving_a_plain_loop_after_a_standby_round_keeps_its_change(consortium, base_directory, deltas, monkeypatch):
    def get_standby_task(client, previous, *modes):
        task = get_task(client, previous, *modes)
        return task and dataclasses.replace(task, standby=True)

    get_task, model = AgentClient.get_task, create_model(base_directory)
    monkeypatch.setattr(AgentClient, "get_task", get_standby_task)
    with sparsemerge.Member(start_run(consortium, model, base_directory, rounds=3, **SETTINGS)) as member:
        for index, current_round in enumerate(member.iterate_rounds(model)):
            if index:
                break
            get_output_factor(model).data -= 1
            next(current_round.iterate_steps())
    assert [delta.min() < -0.5 for _, delta in deltas] == [True]


def test_training_continues_during_the_check_of_the_contracts_and_a_change_withholds_the_delta(
    consortium, base_directory, deltas
):
    def find_change():
        step_count = len(steps)
        wait_until(lambda: len(steps) > step_count)
        return True

    def train_model():
        for current_round in member.iterate_rounds(model, monitor=monitor):
            for index in current_round.iterate_steps():
                get_output_factor(model).data += STEP_CHANGE
                steps.append(index)
                time.sleep(0.02)

    model, steps = create_model(base_directory), []
    monitor = mock.Mock(find_change=find_change, **{"check_contracts.side_effect": [None, ContractWithdrawnError]})
    with (
        sparsemerge.Member(start_run(consortium, model, base_directory, rounds=9, **SETTINGS)) as member,
        pytest.raises(ContractWithdrawnError),
    ):
        train_model()
    assert len(deltas) == 1  # The first change withdrew nothing.


def test_levels_lose_nothing_over_several_submissions(base_directory):
    layout = AdapterLayout(create_model(base_directory))
    initial, unsubmitted, submitted = layout.get_values(), AdapterChange(layout.tensors), 0
    for outlier in (0, 1, 0):
        change = 1e-3 * torch.randn(layout.parameter_count)
        change[7] += outlier
        layout.load_values(layout.get_values() + change)
        level_value = unsubmitted.measure_level()
        submitted += level_value * torch.cat(unsubmitted.take_levels(level_value))
        torch.testing.assert_close(submitted, layout.get_values() - initial, rtol=0, atol=0.501 * level_value)


def test_evaluation_takes_a_small_share_of_a_long_run():
    versions = [version for version in range(2000) if version % choose_stride(version, 1, 15) == 0]
    assert versions[:10] == [0, 1, 2, 3, 4, 5, 6, 7, 8, 12]
    assert 0.01 < len(versions) / (15 * 2000) < 0.02
    assert choose_stride(1999, 0.1, 15) == 1
    assert choose_stride(1999, 0.15, 4) == 2
    assert choose_stride(1, 60, 15) == 64


def test_round_of_a_closed_iterator_is_refused(consortium, base_directory):
    model = create_model(base_directory)
    with sparsemerge.Member(start_run(consortium, model, base_directory, **SETTINGS)) as member:
        rounds = member.iterate_rounds(model)
        current_round = next(rounds)
        rounds.close()
        with pytest.raises(sparsemerge.SparsemergeError, match="iterate_rounds is closed"):
            list(current_round.iterate_steps())
