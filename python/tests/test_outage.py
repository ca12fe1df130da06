"""The submission of a delta while the cluster is unreachable, which the agent answers with 503 after a long poll."""

import concurrent.futures
import contextlib
import signal
import threading
import types
from unittest import mock

import pytest
from consortium import TIMEOUT_SECONDS
from member_runs import start_run
from tiny_models import create_model

import sparsemerge
from sparsemerge.agent import connection
from sparsemerge.agent.client import AgentClient, AgentUnavailableError
from sparsemerge.simulation.agents import SimulatedAgent
from sparsemerge.training import pipeline

LONG_POLL_SECONDS = 20


@pytest.mark.parametrize(("request_seconds", "expected_delay"), [(LONG_POLL_SECONDS, 0), (0, LONG_POLL_SECONDS)])
def test_only_requests_that_fail_quickly_are_delayed(consortium, monkeypatch, request_seconds, expected_delay):
    durations, delays = [], []

    def send_request():
        durations.append(request_seconds)
        if len(durations) <= 30:
            raise AgentUnavailableError

    agent = connection.AgentConnection(consortium.enroll_member("firm"))
    clock = types.SimpleNamespace(monotonic=lambda: sum(durations + delays), sleep=delays.append)
    monkeypatch.setattr(connection, "time", clock)
    monkeypatch.setattr(agent, "_ensure_agent", lambda: None)
    agent.repeat_request(send_request)
    agent.close()
    assert max(delays) == pytest.approx(expected_delay)


def test_interrupt_does_not_wait_for_the_submission(consortium, base_directory, monkeypatch):
    outage_end, answered_rounds = threading.Event(), []

    def submit_delta(client, task, **fields):
        outage_end.wait(TIMEOUT_SECONDS)
        answered_rounds.append(task.round)

    monkeypatch.setattr(AgentClient, "submit_delta", submit_delta)
    monkeypatch.setattr(pipeline.Pipeline, "receive_task", mock.Mock(side_effect=KeyboardInterrupt))
    monkeypatch.setattr(pipeline, "CLOSE_TIMEOUT_SECONDS", None)
    model = create_model(base_directory)
    directory = start_run(consortium, model, base_directory, calibrate=False, rounds=2)
    with pytest.raises(KeyboardInterrupt), sparsemerge.Member(directory) as member:
        list(member.iterate_rounds(model))
    assert not answered_rounds
    outage_end.set()


@pytest.mark.parametrize("is_interrupted", [True, False])
def test_leaving_the_loop_body_waits_for_the_submission_unless_interrupted(
    consortium, base_directory, monkeypatch, request, is_interrupted
):
    outage_end = threading.Event()
    wait_for_futures = mock.Mock(wraps=concurrent.futures.wait)

    def leave_second_round(member):
        for index, _ in enumerate(member.iterate_rounds(model)):
            if index == 1:
                monkeypatch.setattr(concurrent.futures, "wait", wait_for_futures)
                if is_interrupted:
                    signal.raise_signal(signal.SIGINT)
                break

    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)  # A background job ignores it.
    request.addfinalizer(lambda: signal.signal(signal.SIGINT, previous_handler))
    monkeypatch.setattr(AgentClient, "submit_delta", lambda *arguments, **fields: outage_end.wait(TIMEOUT_SECONDS))
    monkeypatch.setattr(pipeline, "CLOSE_TIMEOUT_SECONDS", 0)
    model = create_model(base_directory)
    directory = start_run(consortium, model, base_directory, calibrate=False, rounds=3, local_steps=0)
    expectation = pytest.raises(KeyboardInterrupt) if is_interrupted else contextlib.nullcontext()
    with expectation, sparsemerge.Member(directory) as member:
        leave_second_round(member)
    outage_end.set()
    assert wait_for_futures.called != is_interrupted
    assert signal.getsignal(signal.SIGINT) is signal.default_int_handler


def test_simulated_member_repeats_an_unconfirmed_delta(consortium, tmp_path):
    (invitee,) = consortium.run_command("member", "invite", "firm", "--contracts=1000")
    agent = SimulatedAgent(types.SimpleNamespace(name="firm"), invitee["invitation"], tmp_path, tmp_path)
    consortium.processes.append(agent.process)
    agent.client.submit_delta = mock.Mock(side_effect=[AgentUnavailableError, AgentUnavailableError, None])
    task = types.SimpleNamespace(round=1)
    agent.submit_delta(task, 3, scale=0.5)
    assert agent.client.submit_delta.call_args_list == 3 * [mock.call(task, 3, scale=0.5)]
