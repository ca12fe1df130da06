"""A 404 from the agent is either a refusal, as for a restored run, or a route that its release lacks."""

import json
import tempfile
import threading
from http.server import BaseHTTPRequestHandler
from pathlib import Path
from socketserver import UnixStreamServer

import pytest

from sparsemerge.agent.client import AgentClient
from sparsemerge.errors import SparsemergeError

REFUSAL = json.dumps({"code": "not_found", "message": "run 1 does not exist"})


@pytest.mark.parametrize(
    ("content_type", "body", "expected"),
    [
        ("application/json", REFUSAL, "refused /v1/result: run 1 does not exist"),
        ("text/plain; charset=utf-8", "404 page not found", "is of an older release"),
    ],
)
def test_only_a_missing_route_is_reported_as_an_older_release(tmp_path, content_type, body, expected):
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response_only(404)
            self.send_header("Content-Type", content_type)
            self.end_headers()
            self.wfile.write(body.encode())

    with tempfile.TemporaryDirectory() as socket_directory:  # tmp_path can exceed the length limit of a socket's path.
        socket_path = str(Path(socket_directory) / "agent.sock")
        (tmp_path / "agent.address").write_text(socket_path)
        with UnixStreamServer(socket_path, Handler) as server:
            threading.Thread(target=server.handle_request, daemon=True).start()
            with pytest.raises(SparsemergeError, match=expected):
                AgentClient(tmp_path).get_result("1")
