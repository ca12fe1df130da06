"""A trainer restarts its own agent if that has no socket."""

import itertools
from pathlib import Path
from unittest.mock import Mock

import pytest

from sparsemerge.agent import connection
from sparsemerge.agent.client import AgentUnavailableError


@pytest.mark.parametrize("has_socket", [False, True])
def test_agent_without_socket_is_restarted(tmp_path: Path, monkeypatch: pytest.MonkeyPatch, has_socket: bool) -> None:
    start_agent = Mock(return_value=Mock(poll=lambda: None))
    monkeypatch.setattr(connection, "start_agent", start_agent)
    monkeypatch.setattr(connection, "stop_process", Mock())
    monkeypatch.setattr(connection, "run_command", Mock(return_value={"findings": [], "agent_running": True}))
    monkeypatch.setattr(connection, "time", Mock(monotonic=Mock(side_effect=itertools.count())))
    (tmp_path / "agent.address").write_text(str(tmp_path / "agent.sock"))
    if has_socket:
        (tmp_path / "agent.sock").touch()
    agent_connection = connection.AgentConnection(tmp_path)
    agent_connection.repeat_request(Mock(side_effect=[*[AgentUnavailableError("unavailable")] * 20, None]))
    agent_connection.close()
    assert start_agent.call_count == 1 if has_socket else start_agent.call_count > 1
