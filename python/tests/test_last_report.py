"""The loss of the last version, which a restarted agent has lost, precedes each request for the result."""

import types
from unittest import mock

import pytest

from sparsemerge.agent.client import AgentClient, AgentUnavailableError
from sparsemerge.agent.connection import AgentConnection
from sparsemerge.errors import ContractWithdrawnError
from sparsemerge.training.shared_agent import SharedAgent


@pytest.fixture
def reported(consortium, monkeypatch):
    """An agent that has accepted the last loss, and then fails one request for the result."""
    requests = mock.Mock()
    requests.get_result.side_effect = [AgentUnavailableError, {}]
    monkeypatch.setattr(AgentClient, "get_result", requests.get_result)
    monkeypatch.setattr(AgentClient, "report_evaluation", requests.report_evaluation)
    monkeypatch.setattr(AgentConnection, "_ensure_agent", mock.Mock())
    monkeypatch.setattr(AgentConnection, "wait_for_task", mock.Mock())
    directory = consortium.enroll_member("firm")
    agent = SharedAgent(directory)
    agent.send_losses(mock.sentinel.task, 2.0, 3.0, is_awaited=True)
    requests.reset_mock()
    yield types.SimpleNamespace(agent=agent, directory=directory, requests=requests)
    agent.close()


def test_each_request_for_the_result_follows_the_last_loss(reported):
    reported.agent.wait_for_result("run")
    report = mock.call.report_evaluation(mock.sentinel.task, 2.0, 3.0, False, 0)
    assert reported.requests.mock_calls == 2 * [report, mock.call.get_result("run", False, None)]


@pytest.mark.parametrize("file_name", ["discard-residual", "exclusions.txt"])
def test_loss_is_not_repeated_after_a_restriction(reported, file_name):
    (reported.directory / file_name).write_text("pattern")
    reported.agent.wait_for_result("run")
    reported.requests.report_evaluation.assert_not_called()


def test_loss_is_not_repeated_after_the_monitor_has_found_a_withdrawal(reported):
    reported.agent.monitor = mock.Mock(**{"check_contracts.side_effect": ContractWithdrawnError})
    with pytest.raises(ContractWithdrawnError):
        reported.agent.wait_for_result("run")
    reported.agent.monitor = None
    reported.agent.wait_for_task()
    reported.agent.wait_for_result("run")
    reported.requests.report_evaluation.assert_not_called()


@pytest.mark.parametrize(("file_name", "expected_count"), [("exclusions.txt", 2), ("discard-residual", 0)])
def test_loss_is_repeated_only_after_a_restriction_that_the_monitor_has_checked(reported, file_name, expected_count):
    reported.agent.monitor = mock.Mock()
    (reported.directory / file_name).write_text("pattern")
    reported.agent.wait_for_result("run")
    assert reported.requests.report_evaluation.call_count == expected_count


def test_loss_is_not_repeated_after_a_pattern_that_follows_the_check(reported):
    reported.requests.get_result.side_effect = [{}]
    reported.agent.monitor = mock.Mock(check_contracts=(reported.directory / "exclusions.txt").touch)
    reported.agent.wait_for_result("run")
    reported.requests.report_evaluation.assert_not_called()
