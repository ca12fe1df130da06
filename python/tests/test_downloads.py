"""What the trainer requests from a model hub, and how it shows the agent's downloads."""

import contextlib
import hashlib
import http.server
import io
import json
import os
import select
import shutil
import socket
import subprocess
import sys
import threading
import types

import torch
from consortium import TIMEOUT_SECONDS, wait_until
from tiny_models import VOCABULARY_SIZE, create_model
from transformers import AutoModelForCausalLM, AutoTokenizer

import sparsemerge
from sparsemerge.agent.progress import format_wait, show_downloads

LOAD_SCRIPT = """
from sparsemerge.training.models import create_lora_config, load_model
load_model("example/base", create_lora_config(4, "CAUSAL_LM"))
"""

OUTAGE_SCRIPT = """
import sys
from sparsemerge import SparsemergeError
from sparsemerge.training.models import create_lora_config, load_model, load_tokenizer
print(len(load_tokenizer("example/base", "1" * 40)))
load_model("example/base", create_lora_config(4, "CAUSAL_LM"), revision="1" * 40)
try:
    load_tokenizer("example/absent", "1" * 40)
except SparsemergeError as error:
    print(error)
"""


def test_cached_model_loads_while_the_proxy_cannot_reach_the_hub(base_directory, tmp_path):
    shutil.copytree(base_directory, tmp_path / "models--example--base" / "snapshots" / ("1" * 40))

    class Proxy(http.server.BaseHTTPRequestHandler):
        def do_CONNECT(self):
            self.send_error(502)

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        address = f"127.0.0.1:{server.server_port}"
        variables = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
        variables |= {"HF_ENDPOINT": f"https://{address}", "https_proxy": f"http://{address}"}
        variables |= {"HF_HUB_CACHE": str(tmp_path), "HF_HUB_OFFLINE": "0"}
        output = subprocess.check_output([sys.executable, "-c", OUTAGE_SCRIPT], env=variables, text=True)
        server.shutdown()

    assert output.startswith(f"{VOCABULARY_SIZE}\ncannot load the base model 'example/absent'")
    assert "--base-model" in output


def test_model_with_only_bin_files_needs_no_conversion_service(base_directory, tmp_path):
    weights, paths = io.BytesIO(), []
    torch.save(AutoModelForCausalLM.from_pretrained(base_directory).state_dict(), weights)
    files = {"config.json": (base_directory / "config.json").read_bytes(), "pytorch_model.bin": weights.getvalue()}

    class Hub(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            paths.append(self.path)
            content = files.get(self.path.rpartition("/")[2], b"")
            self.send_response(200 if content else 404)
            headers = {"ETag": hashlib.sha256(content).hexdigest()} if content else {"X-Error-Code": "EntryNotFound"}
            for header in {**headers, "X-Repo-Commit": "1" * 40, "Content-Length": len(content)}.items():
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(content if self.command == "GET" else b"")

        do_HEAD = do_GET

    files["base"] = files["main"] = json.dumps({"id": "example/base", "sha": "1" * 40, "private": False}).encode()
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Hub) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        endpoint = f"http://127.0.0.1:{server.server_port}"
        variables = {"HF_ENDPOINT": endpoint, "HF_HOME": str(tmp_path), "HF_HUB_OFFLINE": "0", "no_proxy": "127.0.0.1"}
        subprocess.run([sys.executable, "-c", LOAD_SCRIPT], env={**os.environ, **variables}, check=True)
        server.shutdown()

    assert any(path.endswith("pytorch_model.bin") for path in paths)
    # A conversion starts by looking for an earlier one among these.
    assert [path for path in paths if "/commits" in path or "/discussions" in path] == []


def test_download_is_a_bar_on_a_terminal_and_a_line_in_the_log(monkeypatch):
    status = {"download": {"name": "version 0", "received_bytes": 35e6, "total_bytes": 140e6}, "last_error": ""}
    terminal = io.StringIO()
    terminal.isatty = lambda: True
    monkeypatch.setattr(sys, "stderr", terminal)
    with show_downloads(types.SimpleNamespace(get_status=lambda: status)):
        wait_until(terminal.getvalue)
    assert "downloading version 0:  25%" in terminal.getvalue()
    assert format_wait(status) == "downloading version 0: 35.0 of 140.0 MB"


def test_base_model_is_requested_through_the_proxy_of_the_member(consortium, base_directory, contracts_directory):
    member_directory = consortium.enroll_member("firm")
    tokenizer, initial_directory = AutoTokenizer.from_pretrained(base_directory), consortium.directory / "initial"
    sparsemerge.save_initial_adapter(create_model(base_directory), tokenizer, initial_directory, calibrate=False)
    path = initial_directory / "adapter_config.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"base_model_name_or_path": "example/base"}))
    consortium.create_run(initial_directory, rounds=1)
    targets = []

    class Proxy(http.server.BaseHTTPRequestHandler):
        def do_CONNECT(self):
            targets.append(self.path)
            if self.path == hub_address:
                return self.send_error(403)
            with contextlib.suppress(OSError), socket.create_connection(tuple(self.path.split(":"))) as upstream:
                self.connection.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
                peers = {self.connection: upstream, upstream: self.connection}
                while data := (source := select.select(list(peers), [], [])[0][0]).recv(65536):
                    peers[source].sendall(data)

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as server, socket.socket() as closed_hub:
        closed_hub.bind(("127.0.0.1", 0))
        hub_address = f"127.0.0.1:{closed_hub.getsockname()[1]}"
        threading.Thread(target=server.serve_forever, daemon=True).start()
        path = member_directory / "member.toml"
        path.write_text(path.read_text().replace("proxy = ''", f"proxy = 'http://127.0.0.1:{server.server_port}'"))
        variables = {key: value for key, value in consortium.environment.items() if not key.lower().endswith("_proxy")}
        consortium.environment = variables | {"HF_ENDPOINT": f"https://{hub_address}", "HF_HUB_OFFLINE": "0"}
        trainer = consortium.start_trainer(member_directory.name, contracts_directory)
        wait_until(lambda: hub_address in targets or trainer.poll() is not None)
        trainer.terminate()
        trainer.wait(TIMEOUT_SECONDS)
        server.shutdown()

    assert hub_address in targets
